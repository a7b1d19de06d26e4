package dev.marisol.services.tier;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.Tier;
import org.jspecify.annotations.Nullable;

/** The {@code admission} control for a stage with workers: an {@link AdmissionController}. */
public final class MeasuredAdmission implements AdmissionPolicy {

  /** Below the gateway, a read's wait counts twice: in its age, and in the rider's round trip. */
  private static final double INNER_STALENESS_SHARE = 0.5;

  /** The rest is left for the age of a cached entry. */
  private static final double GATEWAY_STALENESS_SHARE = 0.8;

  /** A cache node cannot see the store, which may still refuse a read that missed here. */
  private static final long MAX_CACHE_WAIT_NANOS = 60_000_000;

  private final AdmissionController controller;
  private final WorkerClock clock;
  private final Tier tier;
  private final long promptShedNanos;
  private final long maxStalenessNanos;

  /** The share of what is left of {@link #maxStalenessNanos} that a read may spend here. */
  private final double stalenessShare;

  private final long maxWaitNanos;

  /**
   * The deadline of a read at its start. Callers assume the rider's timeout, which may be longer.
   */
  private final Deadline newReadDeadline;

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
    this.stalenessShare = tier == Tier.GATEWAY ? GATEWAY_STALENESS_SHARE : INNER_STALENESS_SHARE;
    this.maxWaitNanos =
        tier == Tier.CACHE ? Math.min(queueTimeoutNanos, MAX_CACHE_WAIT_NANOS) : queueTimeoutNanos;
    this.newReadDeadline =
        Deadline.of(
            () -> 0,
            0,
            Math.min(
                limit.defaultTimeout().toNanos(), (long) (stalenessShare * maxStalenessNanos)));
    this.controller = new AdmissionController(limit, workerClock);
    controller.setMode(mode);
  }

  public void setMode(Mode mode) {
    controller.setMode(mode);
  }

  public long getBacklogNanos() {
    return controller.getBacklogNanos(newReadDeadline);
  }

  public long getQueueDelayNanos() {
    return controller.getQueueDelayNanos();
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    if (mayBeRefusedLate(context)) {
      return null;
    }
    Permit permit =
        controller.acquire(context.priority(), shortenDeadline(request, context.deadline()));
    if (tier == Tier.GATEWAY
        && context.isRetry()
        && context.priority().level() > Priority.NORMAL.level()
        && !permit.isGranted()) {
      // The excess already waits at the riders, and their last resends have little time left.
      controller.shortenQueue();
    }
    return permit.isGranted() ? new PermitTicket(permit) : null;
  }

  /**
   * A resent booking needs retry credit at a booking node, and the bookings queued ahead of it earn
   * almost none.
   */
  private boolean mayBeRefusedLate(RequestContext context) {
    return tier != Tier.STORE
        && context.isRetry()
        && context.priority().isCritical()
        && controller.getMode() == Mode.ENFORCE
        && controller.getCriticalQueueDelayNanos() > promptShedNanos;
  }

  private Deadline shortenDeadline(Message request, Deadline deadline) {
    long elapsedNanos = deadline.getElapsedNanos();
    long allowedNanos =
        elapsedNanos
            + Math.min(
                maxWaitNanos,
                request instanceof ReadAvailability
                    ? (long) (stalenessShare * (maxStalenessNanos - elapsedNanos))
                    : Long.MAX_VALUE);
    return allowedNanos < deadline.getTimeoutNanos()
        ? deadline.withExpiry(deadline.getStartNanos() + allowedNanos)
        : deadline;
  }

  @Override
  public boolean isDisplaceable(RequestContext context) {
    return controller.getMode() == Mode.ENFORCE
        && controller.isDisplaceable(context.priority(), context.deadline());
  }

  @Override
  public Responder trackDownstream(Responder responder) {
    if (controller.getMode() == Mode.OFF) {
      return responder;
    }
    long servedNanos = clock.nanoTime();
    return reply -> {
      controller.recordDownstreamCall(clock.nanoTime() - servedNanos, reply instanceof Refusal);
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
