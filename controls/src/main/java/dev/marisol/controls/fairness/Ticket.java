package dev.marisol.controls.fairness;

/**
 * What a {@link WaitingRoom} remembers about a client, who keeps it. Times are epoch milliseconds.
 *
 * @param arrivalMillis when the client was first told to wait, which orders the queue
 * @param admissionMillis when the issuer expected to admit the client
 * @param isCounted false for a client's first ticket, which counts toward the estimates of others
 *     only when it returns
 */
record Ticket(long arrivalMillis, long admissionMillis, boolean isCounted) {}
