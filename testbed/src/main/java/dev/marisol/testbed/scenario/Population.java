package dev.marisol.testbed.scenario;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Riders that behave alike, after scaling.
 *
 * @param index the position in {@link Workload#populations}
 * @param share of the workload's rate in a healthy run; the shares add up to 1
 * @param journey null if each arrival is a single request
 * @param bookingShare the share of this population's requests that are bookings, or critical
 * @param clientCount the number of identities that the gateways see, unless {@code identity} is
 *     {@link Identity#PER_REQUEST}
 * @param refreshCount how often a rider sends a failed request again before giving up
 * @param maxWait the longest time in the waiting room; with zero, a ticket is discarded and its
 *     reply is an ordinary shed
 * @param unwelcome whether its requests are left out of the verdict
 */
public record Population(
    int index,
    String name,
    double share,
    @Nullable Journey journey,
    double bookingShare,
    int clientCount,
    Identity identity,
    Scenario.Rider rider,
    int refreshCount,
    Duration refreshDelay,
    Duration maxWait,
    boolean unwelcome) {
  public static final int MAX_COUNT = 16;

  /** What a rider presents as its client id. */
  public enum Identity {
    /** One of {@code clientCount} ids, for the whole journey. */
    STABLE,
    /** A new id in each attempt. */
    PER_REQUEST
  }

  /** Returns the mean number of journeys in progress at {@code startRate}, by Little's law. */
  public double countOpenJourneys(double startRate) {
    return journey == null ? 0 : startRate * journey.getMeanDuration().toNanos() / 1e9;
  }

  /**
   * Returns the longest time from a rider's start to its last answer, if it uses every refresh,
   * each request takes its whole timeout, and it never enters a waiting room.
   */
  public Duration getMaxTimelyDuration() {
    Duration timeout = rider.calls().timeout();
    Duration maxRefreshDelay = refreshDelay.multipliedBy(3).dividedBy(2);
    return timeout
        .plus(maxRefreshDelay.plus(timeout).multipliedBy(refreshCount))
        .multipliedBy(countRequestsPerStart())
        .plus(journey == null ? Duration.ZERO : journey.getMaxDuration());
  }

  /** Returns the identity of a client, which is positive and belongs to no other population. */
  public long getClientId(long clientIndex) {
    return 1 + clientIndex * MAX_COUNT + index;
  }

  /** The inverse of {@link #getClientId}. */
  public static long getClientIndex(long clientId) {
    return (clientId - 1) / MAX_COUNT;
  }

  /** Returns the number of requests that one start causes in a healthy run. */
  public int countRequestsPerStart() {
    return journey == null ? 1 : journey.countRequests();
  }
}
