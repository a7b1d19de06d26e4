package dev.marisol.controls.fairness;

/**
 * What a {@link WaitingRoom} remembers about a client, who keeps it. Times are epoch milliseconds.
 *
 * @param arrivalMillis when the client was first told to wait, which orders the queue
 * @param admissionMillis when the issuer expected to admit the client
 */
record Ticket(long arrivalMillis, long admissionMillis) {}
