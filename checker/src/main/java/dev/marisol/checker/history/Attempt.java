package dev.marisol.checker.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One finished attempt of a rider request. A hedge overlaps an earlier attempt. Times are
 * nanoseconds from the start of the measured period, on the generator's monotonic clock.
 *
 * @param requestId unique in the run; for a booking it also identifies the booking id
 * @param attemptIndex 0 for the original attempt, 1 for the first retry or hedge, and so on
 * @param last whether no other attempt of this request is open or will be sent
 * @param arrivalNanos the request's scheduled arrival, at least 0
 * @param sendNanos when this attempt was sent
 * @param endNanos when its reply arrived, or it timed out or failed
 * @param shard the store shard that owns (train, day)
 * @param cache the index of the cache node that holds (train, day), or {@link #UNKNOWN_NODE}
 * @param homeBookingNode the index of the booking node to which gateways send (train, day) unless
 *     it is busy or has failed, or {@link #UNKNOWN_NODE}
 * @param gateway the gateway's index within its tier: 2 for {@code gateway-2}
 * @param route the indexes of the booking nodes that the gateway sent this attempt to, or null if
 *     its reply did not name them. Only a slow refusal does
 */
public record Attempt(
    long requestId,
    int attemptIndex,
    boolean last,
    long arrivalNanos,
    long sendNanos,
    long endNanos,
    int train,
    int day,
    int shard,
    int cache,
    int homeBookingNode,
    int gateway,
    Outcome outcome,
    @Nullable List<Integer> route) {

  /** The value of a seat parameter when a request or a reply names no seat. */
  public static final int NO_SEAT = -1;

  /** A node that an older history did not record, or that does not depend on the key. */
  public static final int UNKNOWN_NODE = -1;

  /** Creates an attempt whose reply named no route. */
  public Attempt(
      long requestId,
      int attemptIndex,
      boolean last,
      long arrivalNanos,
      long sendNanos,
      long endNanos,
      int train,
      int day,
      int shard,
      int cache,
      int homeBookingNode,
      int gateway,
      Outcome outcome) {
    this(
        requestId,
        attemptIndex,
        last,
        arrivalNanos,
        sendNanos,
        endNanos,
        train,
        day,
        shard,
        cache,
        homeBookingNode,
        gateway,
        outcome,
        null);
  }

  /** Returns the time from sending this attempt to its end. */
  public long getRoundTripNanos() {
    return endNanos - sendNanos;
  }
}
