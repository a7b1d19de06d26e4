package dev.marisol.peers;

import com.netflix.concurrency.limits.Limit;
import com.netflix.concurrency.limits.Limiter;
import com.netflix.concurrency.limits.limit.AIMDLimit;
import com.netflix.concurrency.limits.limit.FixedLimit;
import com.netflix.concurrency.limits.limit.Gradient2Limit;
import com.netflix.concurrency.limits.limit.GradientLimit;
import com.netflix.concurrency.limits.limit.VegasLimit;
import com.netflix.concurrency.limits.limit.WindowedLimit;
import com.netflix.concurrency.limits.limiter.AbstractPartitionedLimiter;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.tier.AdmissionPolicy;
import java.util.concurrent.TimeUnit;

/** Netflix concurrency-limits: an adaptive limit, partitioned between bookings and reads. */
final class NetflixLibrary implements PeerLibrary {
  /** Vegas and Gradient draw from {@code ThreadLocalRandom}, so their runs do not replay. */
  private enum Algorithm {
    AIMD,
    VEGAS,
    GRADIENT,
    GRADIENT2,
    FIXED
  }

  private static final long WINDOW_MILLIS = 100;

  private final Algorithm algorithm;
  private final double minQueueMillis;
  private final QueueLimit maxQueue;
  private final double targetQueueMillis;
  private final double backoffRatio;
  private final double rttTolerance;
  private final double bookingShare;
  private final boolean isWindowed;
  private final boolean hasClientLimit;

  NetflixLibrary(PresetParameters parameters, double defaultQueueMillis) {
    algorithm = parameters.getEnum("algorithm", Algorithm.FIXED);
    maxQueue = QueueLimit.parse(parameters, "max_queue_ms", defaultQueueMillis);
    minQueueMillis =
        parameters.getMillis(
            "min_queue_ms", Math.min(parameters.scaleQueue(20), maxQueue.delayMillis()), 0);
    targetQueueMillis = parameters.getMillis("target_queue_ms", 150, 1);
    backoffRatio = parameters.getNumber("backoff_ratio", 0.9, 0.5, 0.999);
    rttTolerance = parameters.getNumber("rtt_tolerance", 2, 1, 1000);
    bookingShare = parameters.getNumber("booking_share", 1, 0, 1);
    isWindowed = parameters.getBoolean("windowed", false);
    hasClientLimit = parameters.getBoolean("client_limit", false);
    if (minQueueMillis > maxQueue.delayMillis()) {
      throw new IllegalArgumentException(
          "netflix.min_queue_ms must be at most netflix.max_queue_ms (%s), got %s"
              .formatted(maxQueue.delayMillis(), minQueueMillis));
    }
  }

  @Override
  public AdmissionPolicy createServerPolicy(Capacity capacity, EventLoop loop) {
    Limiter<RequestClass> limiter =
        new PartitionedBuilder()
            .limit(isWindowed ? addWindow(createLimit(capacity)) : createLimit(capacity))
            .nanoClock(new IncreasingClock(loop))
            .partitionResolver(RequestClass::name)
            .partition(RequestClass.BOOKING.name(), bookingShare)
            .partition(RequestClass.READ.name(), 1 - bookingShare)
            .build();
    return (request, context) ->
        limiter
            .acquire(RequestClass.of(request))
            .map(call -> new ReleasingTicket(call::onSuccess, call::onDropped, call::onIgnore))
            .orElse(null);
  }

  @Override
  public AdmissionPolicy createClientPolicy(Capacity capacity, EventLoop loop) {
    return hasClientLimit ? createServerPolicy(capacity, loop) : AdmissionPolicy.UNLIMITED;
  }

  private Limit createLimit(Capacity capacity) {
    int minLimit = capacity.toConcurrency(minQueueMillis);
    int maxLimit = maxQueue.toConcurrency(capacity);
    int queueSize = (int) Math.ceil(capacity.requestsPerSecond() * targetQueueMillis / 1e3);
    return switch (algorithm) {
      case FIXED -> FixedLimit.of(maxLimit);
      case AIMD ->
          AIMDLimit.newBuilder()
              .minLimit(minLimit)
              .initialLimit(maxLimit)
              .maxLimit(maxLimit)
              .backoffRatio(backoffRatio)
              .timeout(
                  capacity.serviceTimeNanos() + (long) (targetQueueMillis * 1e6),
                  TimeUnit.NANOSECONDS)
              .build();
      case VEGAS ->
          VegasLimit.newBuilder()
              .initialLimit(maxLimit)
              .maxConcurrency(maxLimit)
              .alpha(queueSize / 2)
              .beta(queueSize)
              .build();
      case GRADIENT ->
          GradientLimit.newBuilder()
              .minLimit(minLimit)
              .initialLimit(maxLimit)
              .maxConcurrency(maxLimit)
              // GradientLimit applies queueSize as a floor after it applies maxConcurrency.
              .queueSize(Math.min(queueSize, maxLimit))
              .backoffRatio(backoffRatio)
              .rttTolerance(rttTolerance)
              .build();
      case GRADIENT2 ->
          Gradient2Limit.newBuilder()
              .minLimit(minLimit)
              .initialLimit(maxLimit)
              .maxConcurrency(maxLimit)
              .queueSize(queueSize)
              .rttTolerance(rttTolerance)
              .build();
    };
  }

  private static Limit addWindow(Limit limit) {
    return WindowedLimit.newBuilder()
        .minWindowTime(WINDOW_MILLIS, TimeUnit.MILLISECONDS)
        .maxWindowTime(WINDOW_MILLIS, TimeUnit.MILLISECONDS)
        .build(limit);
  }

  /** The library ships concrete builders only in its servlet and gRPC modules. */
  private static final class PartitionedBuilder
      extends AbstractPartitionedLimiter.Builder<PartitionedBuilder, RequestClass> {
    @Override
    protected PartitionedBuilder self() {
      return this;
    }
  }
}
