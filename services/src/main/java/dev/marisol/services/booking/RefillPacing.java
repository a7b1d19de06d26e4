package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@code refill-pacing} control: withholds a fill for which its shard reports no headroom. */
public record RefillPacing(ShardClient shard, Metrics metrics) implements AdmissionPolicy {
  private static final double TTL_JITTER = 0.15;

  /**
   * Returns TTLs spread evenly around {@code ttlNanos}, so that a refill does not echo one TTL
   * later.
   */
  public static LongSupplier createJitteredTtl(long ttlNanos, RandomGenerator random) {
    return () -> (long) (ttlNanos * random.nextDouble(1 - TTL_JITTER, 1 + TTL_JITTER));
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    Endpoint leader = shard.findLeader();
    if (request instanceof ReadAvailability && leader != null && !leader.hasHeadroom(context)) {
      metrics.increment(Metric.FILLS_PACED);
      return null;
    }
    return Ticket.UNTRACKED;
  }
}
