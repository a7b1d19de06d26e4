package dev.marisol.testbed.load;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.testbed.scenario.Journey;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The random choices of the riders of one population. Each is a hash of the seed and the journey's
 * id. So none is stored, and none depends on replies, on other riders or on the generator.
 */
final class PopulationDraws {
  /** A journey's request ids are its id, followed by this many bits. */
  private static final int SENT_COUNT_BITS = 14;

  /** A rider gives up after this many requests, which only a long wait or a loop can reach. */
  static final int MAX_SENT_COUNT = 1 << SENT_COUNT_BITS;

  /** The identities from which a bot that changes its identity draws. */
  private static final long ROTATING_ID_COUNT = 1L << 44;

  private static final long CLIENT_STREAM = 1L << 32;
  private static final long RIDER_STREAM = 2L << 32;
  private static final long SEAT_STREAM = 3L << 32;
  private static final long THINK_TIME_STREAM = 4L << 32;
  private static final long REFRESH_STREAM = 5L << 32;
  private static final long ATTEMPT_STREAM = 6L << 32;
  private static final long GATEWAY_STREAM = 7L << 32;

  private final Population population;
  private final long seed;
  private final int riderCount;
  private final int seatCount;
  private final int gatewayCount;
  private final List<Journey.Step> steps;

  /** For each request of the journey, the index of its step. */
  private final int[] stepIndexes;

  private final double timeFactor;
  private final long maxDurationNanos;

  /** Creates the draws of journeys whose think times are shortened to fit {@code maxDuration}. */
  PopulationDraws(Scenario scenario, Population population, long periodSeed, Duration maxDuration) {
    this.population = population;
    seed = LoadSeeds.getPopulationSeed(periodSeed, population);
    riderCount = scenario.workload().riders();
    gatewayCount = scenario.topology().gateways();
    seatCount = scenario.inventory().seats();
    Journey journey = population.journey();
    steps = journey == null ? List.of() : journey.steps();
    stepIndexes =
        IntStream.range(0, steps.size())
            .flatMap(index -> IntStream.generate(() -> index).limit(steps.get(index).repeat()))
            .toArray();
    timeFactor =
        journey == null || journey.getMaxDuration().compareTo(maxDuration) <= 0
            ? 1
            : (double) maxDuration.toNanos() / (double) journey.getMaxDuration().toNanos();
    maxDurationNanos =
        journey == null ? 0 : (long) (timeFactor * (double) journey.getMaxDuration().toNanos());
  }

  static int getPopulationIndex(long journeyId) {
    return (int) (journeyId % Population.MAX_COUNT);
  }

  Population getPopulation() {
    return population;
  }

  int countRequests() {
    return Math.max(1, stepIndexes.length);
  }

  /** Returns 0 in a population without a journey. */
  int getStepIndex(RiderState rider) {
    return steps.isEmpty() ? 0 : stepIndexes[rider.requestIndex];
  }

  Journey.@Nullable Step findStep(RiderState rider) {
    return steps.isEmpty() ? null : steps.get(getStepIndex(rider));
  }

  /** Returns the longest time from a journey's first request to its last, without any latency. */
  long getMaxDurationNanos() {
    return maxDurationNanos;
  }

  /** Returns this population's part of {@code load}, from {@code leadNanos} before time zero. */
  ArrivalStream createStarts(ArrivalSources sources, OfferedLoad load, long leadNanos) {
    return new ArrivalStream(sources, load.selectStarts(population), seed, -leadNanos);
  }

  RiderState createRider(Arrival start) {
    RiderState rider = new RiderState();
    rider.journeyId = start.requestId() * Population.MAX_COUNT + population.index();
    rider.dueNanos = start.timeNanos();
    rider.key = start.key();
    rider.gateway = start.gateway();
    rider.isSingleBooking = start.booking();
    return rider;
  }

  /**
   * Returns the next request of {@code rider}. A journey books any free seat. Half of the single
   * bookings name a seat, as they do without populations.
   */
  Arrival createRequest(RiderState rider) {
    Journey.Step step = findStep(rider);
    boolean isBooking = step == null ? rider.isSingleBooking : step.critical();
    int seat =
        isBooking && step == null
            ? (int) drawIndex(rider, SEAT_STREAM, 2L * seatCount)
            : BookSeat.ANY_SEAT;
    return new Arrival(
        rider.journeyId << SENT_COUNT_BITS | rider.sentCount,
        rider.dueNanos,
        rider.key,
        rider.gateway,
        isBooking,
        isBooking ? (int) drawIndex(rider, RIDER_STREAM, riderCount) : 0,
        seat < seatCount ? seat : BookSeat.ANY_SEAT);
  }

  /** A rider who waits to begin keeps no connection, so a load balancer gives it any gateway. */
  int drawGatewayAfterWait(RiderState rider) {
    return rider.requestIndex > 0
        ? rider.gateway
        : (int) drawIndex(rider, GATEWAY_STREAM + rider.sentCount, gatewayCount);
  }

  /** Returns the identity of a rider that keeps it. */
  long drawClientId(RiderState rider) {
    return population.getClientId(drawIndex(rider, CLIENT_STREAM, population.clientCount()));
  }

  /** Returns the identity in one attempt of a rider that changes it. */
  long drawRotatingClientId(long requestId, int attemptIndex) {
    long hash = LoadSeeds.deriveSeed(seed + requestId, ATTEMPT_STREAM + attemptIndex);
    return population.getClientId(Math.floorMod(hash, ROTATING_ID_COUNT));
  }

  /** Returns the time from the answer to the current request of {@code rider} to its next one. */
  long drawThinkTimeNanos(RiderState rider) {
    Journey.Step step = steps.get(getStepIndex(rider));
    long minNanos = step.minThinkTime().toNanos();
    long rangeNanos = step.maxThinkTime().toNanos() - minNanos;
    long nanos =
        minNanos + drawIndex(rider, THINK_TIME_STREAM + rider.requestIndex, rangeNanos + 1);
    return (long) (timeFactor * (double) nanos);
  }

  /** Advances {@code rider} as if its current request were answered at once. */
  void skipRequest(RiderState rider) {
    rider.dueNanos += drawThinkTimeNanos(rider);
    rider.requestIndex++;
  }

  /** Returns 0.5 to 1.5 times {@code refresh_delay}. */
  long drawRefreshDelayNanos(RiderState rider) {
    long meanNanos = population.refreshDelay().toNanos();
    return meanNanos / 2 + drawIndex(rider, REFRESH_STREAM + rider.sentCount, meanNanos + 1);
  }

  private long drawIndex(RiderState rider, long streamId, long count) {
    return Math.floorMod(LoadSeeds.deriveSeed(seed + rider.journeyId, streamId), count);
  }
}
