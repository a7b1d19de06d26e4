package dev.marisol.services.tier;

import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.settings.Tier;
import org.jspecify.annotations.Nullable;

/** The {@code admission} control for a stage with workers: an {@link AdmissionController}. */
public final class MeasuredAdmission implements AdmissionPolicy {

  /** Of what is left of {@code max_staleness}. The rest is for errors of the prediction. */
  private static final double STALENESS_SHARE = 0.95;

  /** How fast the highest age of an answer is forgotten, in seconds per second. */
  private static final double AGE_DECAY_RATE = 0.05;

  /** A cache node cannot see the store, which may still refuse a read that missed here. */
  private static final long MAX_CACHE_WAIT_NANOS = 60_000_000;

  private final AdmissionController controller;
  private final WorkerClock clock;
  private final Tier tier;
  private final long promptShedNanos;
  private final long maxStalenessNanos;

  private final long maxWaitNanos;
  private long peakAgeNanos;
  private long peakAgeAtNanos;

  /** Creates the policy of a stage of {@code tier}. */
  public MeasuredAdmission(
      WorkerClock workerClock,
      QueueDelayLimit limit,
      Mode mode,
      Tier tier,
      long maxStalenessNanos,
      long queueTimeoutNanos) {
    this.clock = workerClock;
    this.tier = tier;
    this.promptShedNanos = limit.promptShedTime().toNanos();
    this.maxStalenessNanos = maxStalenessNanos;
    this.maxWaitNanos =
        tier == Tier.CACHE ? Math.min(queueTimeoutNanos, MAX_CACHE_WAIT_NANOS) : queueTimeoutNanos;
    this.controller = new AdmissionController(limit, workerClock);
    controller.setMode(mode);
  }

  public void setMode(Mode mode) {
    controller.setMode(mode);
  }

  /** Returns the backlog for replies. A shard's is scaled for its callers' refill pacing. */
  public long getBacklogNanos() {
    return tier == Tier.STORE
        ? controller.getBacklogNanos(getMaxReadWaitNanos(0))
        : controller.getQueueDelayNanos();
  }

  public long getQueueDelayNanos() {
    return controller.getQueueDelayNanos();
  }

  /**
   * Returns whether admission is enforced, and a refusal after the queue would be late. A first
   * attempt that is already too old to refuse promptly is better served.
   */
  boolean shouldRefusePromptly(RequestContext context) {
    return controller.getMode() == Mode.ENFORCE
        && getQueueDelayNanos() > promptShedNanos
        && (context.isRetry() || context.deadline().getElapsedNanos() <= promptShedNanos);
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    long requestMaxWaitNanos =
        request instanceof ReadAvailability
            ? getMaxReadWaitNanos(context.deadline().getElapsedNanos())
            : maxWaitNanos;
    Permit permit = controller.acquire(context, requestMaxWaitNanos);
    return permit.isGranted() ? new PermitTicket(permit) : null;
  }

  /**
   * A rider refuses a read whose age and round trip exceed {@code max_staleness}. A cache node or
   * shard leaves room for the tiers above it, and for reads that are too old to refuse in time.
   */
  private long getMaxReadWaitNanos(long elapsedNanos) {
    long leftNanos = maxStalenessNanos - elapsedNanos;
    long waitNanos =
        tier == Tier.GATEWAY || tier == Tier.BOOKING
            ? leftNanos - getPeakAgeNanos()
            : leftNanos / (elapsedNanos > promptShedNanos ? 2 : 3);
    return Math.min(maxWaitNanos, (long) (STALENESS_SHARE * waitNanos));
  }

  private void recordAge(long ageNanos) {
    peakAgeNanos = Math.max(getPeakAgeNanos(), Math.min(ageNanos, maxStalenessNanos / 2));
    peakAgeAtNanos = clock.nanoTime();
  }

  private long getPeakAgeNanos() {
    return Math.max(
        0, peakAgeNanos - (long) (AGE_DECAY_RATE * (clock.nanoTime() - peakAgeAtNanos)));
  }

  @Override
  public Responder trackDownstream(RequestContext context, Responder responder) {
    if (controller.getMode() == Mode.OFF) {
      return responder;
    }
    long servedNanos = clock.nanoTime();
    return reply -> {
      controller.recordDownstreamCall(
          context, clock.nanoTime() - servedNanos, reply instanceof Refusal);
      if (reply instanceof SeatSnapshot snapshot) {
        recordAge(clock.getLoopNanos() - snapshot.currentAtNanos());
      }
      responder.reply(reply);
    };
  }

  private record PermitTicket(Permit permit) implements Ticket {
    @Override
    public boolean isProbe() {
      return permit.isProbe();
    }

    @Override
    public void onStart() {
      permit.start();
    }

    @Override
    public void onSuccess() {
      permit.close();
    }

    @Override
    public void onDrop() {
      permit.discard();
    }

    @Override
    public void onIgnore() {
      permit.discard();
    }
  }
}
