package dev.marisol.controls.admission;

import dev.marisol.controls.Mode;

/** What a {@link WorkerGate} or an {@link AdmissionController} reports. */
public interface AdmissionStatistics {
  /** Returns the number of permits granted so far. */
  long getAdmittedCount();

  /** Returns the number of sheds decided for {@code reason}, observed ones included. */
  long getShedCount(ShedReason reason);

  /** Returns the number of requests in the queue. */
  int getWaitingCount();

  /** Returns the number of requests that have started and are not released. */
  int getRunningCount();

  /** Returns the queue delay that a request arriving now would see. */
  long getQueueDelayNanos();

  /** Returns the measured mean service time, or 0 before the first sample. */
  long getServiceTimeNanos();

  /** Returns the current mode. */
  Mode getMode();
}
