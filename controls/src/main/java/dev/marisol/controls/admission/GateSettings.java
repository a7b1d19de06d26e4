package dev.marisol.controls.admission;

import java.util.OptionalDouble;

/** The values of a {@link WorkerGate.Builder}, which describes them. Immutable. */
record GateSettings(
    ConcurrencyLimit bounds,
    int maxWaitingCount,
    QueueDelayLimit delayLimit,
    OptionalDouble healthyTimeoutShare,
    long longQueueNanos) {}
