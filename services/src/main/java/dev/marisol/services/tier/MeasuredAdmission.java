package dev.marisol.services.tier;

import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Message;
import org.jspecify.annotations.Nullable;

/** The {@code admission} control for a stage with workers: an {@link AdmissionController}. */
public final class MeasuredAdmission implements AdmissionPolicy {

  private final AdmissionController controller;

  public MeasuredAdmission(WorkerClock workerClock, QueueDelayLimit limit, Mode mode) {

    this.controller = new AdmissionController(limit, workerClock);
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
    Permit permit = controller.acquire(context.priority(), context.deadline());
    return permit.isGranted() ? new PermitTicket(permit) : null;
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
