package dev.marisol.testbed.load;

/**
 * One original rider request.
 *
 * @param requestId unique among the arrivals of all generators, but not consecutive
 * @param timeNanos its scheduled time, from the start of the stream
 * @param gateway the index, within its tier, of the gateway that gets the first attempt
 * @param rider applies to a booking
 * @param seat applies to a booking: a seat number or {@code BookSeat.ANY_SEAT}
 */
record Arrival(
    long requestId, long timeNanos, int key, int gateway, boolean booking, int rider, int seat) {}
