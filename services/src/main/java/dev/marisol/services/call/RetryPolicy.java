package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/** Whether a tier may repeat a call that is still within its retry count. */
public interface RetryPolicy {
  /** Without {@code retry-budget}: any error or timeout is retried. */
  RetryPolicy ALWAYS =
      new RetryPolicy() {
        @Override
        public void recordRequest(RequestContext context) {}

        @Override
        public boolean tryRetry(Refusal cause) {
          return true;
        }
      };

  /** Notes a request that has arrived at this node. */
  void recordRequest(RequestContext context);

  boolean tryRetry(Refusal cause);

  /**
   * The {@code retry-budget} control. Only original requests earn credit, and a prompt shed is
   * final.
   */
  record Budgeted(RetryBudget budget, Metrics metrics) implements RetryPolicy {
    @Override
    public void recordRequest(RequestContext context) {
      if (!context.isRetry()) {
        budget.recordRequest();
      }
    }

    @Override
    public boolean tryRetry(Refusal cause) {
      if (cause == Refusal.SHED) {
        return false;
      }
      boolean isGranted = budget.tryAcquireRetry();
      if (!isGranted) {
        metrics.increment(Metric.RETRIES_DENIED);
      }
      return isGranted;
    }
  }
}
