package dev.marisol.testbed.load;

import dev.marisol.controls.Mode;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.settings.Tier;
import java.util.random.RandomGenerator;

/** The retry state that one generator's riders share. Only riders with failover have a budget. */
record RiderRetries(
    RetryExecutor executor, RetryBudget budget, RandomGenerator random, ResendScheduler resends) {
  static RiderRetries create(RiderPolicy policy, Scheduler scheduler, RandomGenerator random) {
    RetryBudget budget =
        new RetryBudget(CallStacks.FUTILE_RETRY_RATIO, CallStacks.CREDIT_LIFETIME, scheduler);
    RetryExecutor.Builder executor =
        RetryExecutor.builder(budget, scheduler)
            .maxRetries(policy.retries())
            .backoff(policy.backoff())
            .random(random);
    FailoverTimes failover = policy.failover();
    if (failover == null) {
      budget.setMode(Mode.OFF);
    } else {
      executor.hedgeAfter(failover.getMinHedgeDelay(Tier.GATEWAY)).refundOnSuccess();
    }
    return new RiderRetries(
        executor.build(),
        budget,
        random,
        new ResendScheduler(policy.timeoutNanos(), scheduler, random));
  }
}
