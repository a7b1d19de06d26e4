package dev.marisol.controls.grpc;

import dev.marisol.controls.Mode;
import dev.marisol.controls.retry.RetryBudget;
import java.util.HashSet;
import java.util.Set;

/**
 * Credit set aside for failed calls that gRPC may retry. It is spent only if the retry is sent, so
 * a status that the policy does not retry costs nothing. Thread-safe.
 */
final class RetryReservations {
  private final RetryBudget budget;
  private final Set<BudgetedAttempts> holders = new HashSet<>();

  RetryReservations(RetryBudget budget) {
    this.budget = budget;
  }

  /** Returns whether {@code call} may be retried. */
  synchronized boolean tryReserveRetry(BudgetedAttempts call) {
    holders.add(call);
    if (budget.getMode() == Mode.ENFORCE && budget.getCredit() < holders.size()) {
      holders.remove(call);
    }
    return holders.contains(call);
  }

  /** Pays for a retry that gRPC is about to send, and returns whether there was credit. */
  synchronized boolean spendReservation(BudgetedAttempts call) {
    holders.remove(call);
    return budget.tryAcquireRetry();
  }

  synchronized void cancelReservation(BudgetedAttempts call) {
    holders.remove(call);
  }
}
