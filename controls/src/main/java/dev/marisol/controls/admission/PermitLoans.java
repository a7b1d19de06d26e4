package dev.marisol.controls.admission;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets one task at a time run in the slot of its submitter, who may be waiting for it. An adaptive
 * limit always allows that, to a depth of two. At {@link ConcurrencyLimit#max}, the submitter must
 * have left its scope or called {@link CurrentPermit#lend}. Otherwise a slot is lent only to end a
 * deadlock: when nothing has started for 1 s, or half of the task's timeout. The gate's lock guards
 * it.
 */
final class PermitLoans {
  private static final long DEADLOCK_NANOS = 1_000_000_000;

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

  /**
   * Returns whether {@code task} has a running submitter, for which no other task waits or runs.
   */
  boolean isFirstTask(GatePermit task) {
    GatePermit lender = task.findSubmitterPermit();
    return lender != null
        && lender.borrower == null
        && waitingTasks.stream().noneMatch(other -> other.findSubmitterPermit() == lender);
  }

  /** Gives {@code task} the slot of its submitter, if that is free and may be lent. */
  boolean tryBorrow(GatePermit task, boolean canExceedLimit, boolean isStalled) {
    GatePermit lender = task.findSubmitterPermit();
    if (lender == null || lender.borrower != null) {
      return false;
    }
    CurrentPermit.Task holder = lender.holder;
    boolean isShallow = lender.lender == null || lender.lender.lender == null;
    if (lender.lendCount == 0
        && !(holder != null && holder.hasEnded)
        && !(canExceedLimit && isShallow)) {
      if (!isStalled) {
        return false;
      }
      lender.lendCount++; // Its further tasks need not wait for another stall.
    }
    lender.borrower = task;
    task.lender = lender;
    loanCount++;
    return true;
  }

  /** Returns a waiting task that has borrowed a slot now, or null. */
  @Nullable GatePermit findBorrower(boolean canExceedLimit, long lastStartNanos, long nowNanos) {
    for (GatePermit task : waitingTasks) {
      long stallNanos = Math.min(nowNanos - lastStartNanos, nowNanos - task.arrivalNanos);
      long timeoutNanos = task.getContext().deadline().getTimeoutNanos();
      if (tryBorrow(
          task, canExceedLimit, stallNanos >= Math.min(DEADLOCK_NANOS, timeoutNanos / 2))) {
        return task;
      }
    }
    return null;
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
