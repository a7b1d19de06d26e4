package dev.marisol.services.tier;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import org.jspecify.annotations.Nullable;

/** The {@code admission} control for a stage with workers: an {@link AdmissionController}. */
public final class MeasuredAdmission implements AdmissionPolicy {

  private final AdmissionController controller;
  private final WorkerClock clock;
  private final long maxStalenessNanos;
  private final double stalenessShare;
  private final long maxWaitNanos;

  /**
   * Creates the policy of a stage.
   *
   * @param stalenessShare the share of what is left of {@code maxStalenessNanos} that a read may
   *     spend here
   * @param maxWaitNanos the longest that any request may spend here
   */
  public MeasuredAdmission(
      WorkerClock workerClock,
      QueueDelayLimit limit,
      Mode mode,
      long maxStalenessNanos,
      double stalenessShare,
      long maxWaitNanos) {
    this.stalenessShare = stalenessShare;
    this.clock = workerClock;
    this.maxStalenessNanos = maxStalenessNanos;
    this.maxWaitNanos = maxWaitNanos;

    this.controller = new AdmissionController(limit, workerClock);
    controller.setMode(mode);
  }

  public void setMode(Mode mode) {
    controller.setMode(mode);
  }

  public long getBacklogNanos() {
    return controller.getBacklogNanos();
  }

  public long getQueueDelayNanos() {
    return controller.getQueueDelayNanos();
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    Permit permit =
        controller.acquire(context.priority(), shortenDeadline(request, context.deadline()));
    return permit.isGranted() ? new PermitTicket(permit) : null;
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
