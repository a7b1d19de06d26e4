package dev.marisol.node.assembly;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.CacheMessage;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the shares of requests that an {@code error} fault and a throttle select, before the
 * service sees them. Health checks are still answered, as by a process whose handler is broken.
 */
final class InjectedRefusals {
  private final Tier tier;
  private final RandomGenerator random;
  private final Metrics metrics;

  InjectedRefusals(Tier tier, RandomGenerator random, Metrics metrics) {
    this.tier = tier;
    this.random = random;
    this.metrics = metrics;
  }

  /** Returns the reply to {@code request}, or null if the service is to handle it. */
  @Nullable Refusal drawRefusal(Message request, NodeConditions conditions) {
    if (conditions.admittedShare() < 1
        && request instanceof RiderRequest
        && random.nextDouble() >= conditions.admittedShare()) {
      countRiderFailure();
      metrics.increment(Metric.SHED);
      return Refusal.SHED;
    }
    if (conditions.errorShare() > 0
        && canFail(request)
        && random.nextDouble() < conditions.errorShare()) {
      metrics.increment(Metric.ERRORS);
      if (tier == Tier.GATEWAY && request instanceof RiderRequest) {
        countRiderFailure();
      }
      return tier == Tier.STORE ? Refusal.UNAVAILABLE : Refusal.NOT_FORWARDED;
    }
    return null;
  }

  private void countRiderFailure() {
    metrics.increment(Metric.REQUESTS);
    metrics.increment(Metric.RIDER_FAILURES);
  }

  private static boolean canFail(Message request) {
    return request instanceof RiderRequest
        || request instanceof CacheMessage
        || request instanceof StoreMessage.MeasureReplica
        || request instanceof StoreMessage.PollChanges;
  }
}
