package dev.marisol.controls.admission;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a task run in the slot of its submitter while {@link ConcurrencyLimit#max} is reached. The
 * submitter declares that with {@link CurrentPermit#lend}. Without the declaration, a slot is lent
 * only to end a deadlock: when every running request has had a waiting task for 100 ms. The gate's
 * lock guards it.
 */
final class PermitLoans {
  private static final long DEADLOCK_NANOS = 100_000_000;

  private final Set<GatePermit> waitingTasks = new LinkedHashSet<>();
  private int loanCount;

  /** Returns the number of running tasks that occupy no slot of their own. */
  int getLoanCount() {
    return loanCount;
  }

  boolean hasWaiters() {
    return !waitingTasks.isEmpty();
  }

  void addWaiter(GatePermit permit) {
    if (permit.submitter != null) {
      waitingTasks.add(permit);
    }
  }

  void removeWaiter(GatePermit permit) {
    if (permit.submitter != null) {
      waitingTasks.remove(permit);
    }
  }

  /** Gives {@code task} the slot of a submitter that has declared a loan, if one is free. */
  boolean tryBorrow(GatePermit task) {
    GatePermit lender = findFreeSubmitter(task);
    if (lender == null || lender.lendCount == 0) {
      return false;
    }
    beginLoan(lender, task);
    return true;
  }

  /** Returns a waiting task that may now start, in a free slot or its submitter's, or null. */
  @Nullable GatePermit findBorrower(int runningCount, int maxLimit, long nowNanos) {
    if (waitingTasks.isEmpty()) {
      return null;
    }
    Set<GatePermit> blockedPermits = new HashSet<>();
    GatePermit oldest = null;
    for (GatePermit task : waitingTasks) {
      List<GatePermit> submitters = task.listSubmitterPermits();
      if (!submitters.isEmpty() && (runningCount - loanCount < maxLimit || tryBorrow(task))) {
        return task;
      }
      if (nowNanos - task.arrivalNanos >= DEADLOCK_NANOS) {
        oldest = oldest == null && findFreeSubmitter(task) != null ? task : oldest;
        blockedPermits.addAll(submitters);
      }
    }
    GatePermit lender = oldest == null ? null : findFreeSubmitter(oldest);
    if (oldest == null || lender == null || blockedPermits.size() < runningCount) {
      return null;
    }
    beginLoan(lender, oldest);
    return oldest;
  }

  /** Returns the nearest running submitter of {@code task}, unless its slot is already lent. */
  private static @Nullable GatePermit findFreeSubmitter(GatePermit task) {
    List<GatePermit> submitters = task.listSubmitterPermits();
    return !submitters.isEmpty() && submitters.get(0).borrower == null ? submitters.get(0) : null;
  }

  private void beginLoan(GatePermit lender, GatePermit task) {
    lender.borrower = task;
    task.lender = lender;
    loanCount++;
  }

  /** Removes {@code permit} from the chain of requests that share its slot. */
  void endLoans(GatePermit permit) {
    GatePermit lender = permit.lender;
    GatePermit borrower = permit.borrower;
    if (lender != null) {
      lender.borrower = borrower;
    }
    if (borrower != null) {
      borrower.lender = lender;
    }
    loanCount -= lender != null || borrower != null ? 1 : 0;
    permit.lender = null;
    permit.borrower = null;
  }
}
