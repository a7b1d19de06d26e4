package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;

/**
 * The sold seats of one key, as a gateway answers a rider. Nodes exchange a {@link SeatSnapshot}.
 *
 * @param ageNanos an upper bound on the time since {@code sold} was current, as of a moment between
 *     the request and the reply. The rider adds its round trip
 */
public record Availability(SeatMap sold, long ageNanos) implements Message {}
