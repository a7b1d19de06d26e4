package dev.marisol.controls.routing;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Chooses the endpoint for each attempt of a call. Thread-safe if its candidates are.
 *
 * <p>An endpoint has one cost, its expected time to an answer: {@code backlog + round trip + span *
 * (expected failures + 2 * attempts that this call has made there)}, where {@code span = scale + 4
 * round trips}. A call leaves its home for a cheaper endpoint with the probability {@code
 * (difference - scale / 5) / span}. So traffic moves in proportion, the more gently the older the
 * reports are, and a partly failing endpoint keeps what the others have no room for. A round trip
 * does not depend on the traffic, so its difference counts against {@code scale} instead.
 *
 * <p>The home belongs to a cell of eight neighbours, and a call leaves that only if none there is
 * healthy. Cells and round-robin groups never span two {@linkplain #setPartitions partitions}. A
 * suspect endpoint is the last resort, and one that is down is never chosen. See
 * journal/client-stack.md.
 */
public final class EndpointSelector {
  /** The result of {@link #selectEndpoint} when every endpoint is down. */
  public static final int NO_ENDPOINT = -1;

  /** The number of neighbours that share their calls. */
  public static final int MAX_CELL_SIZE = 8;

  private static final double IGNORED_SHARE = 0.2;
  private static final double ROUND_TRIP_COUNT = 4;
  private static final double CHANCE_FACTOR = 4;
  private static final double ATTEMPT_COST = 2;
  private static final double SUSPECT_NANOS = 1e14;

  /** What the selector knows of one endpoint. */
  @FunctionalInterface
  public interface Candidate {
    /** Returns the endpoint's health, as from {@link FailureDetector#getHealth}. */
    Health getHealth();

    /** Returns the round trip of its link, or 0 if none is measured. */
    default long getRoundTripNanos() {
      return 0;
    }

    /** Returns the queue delay that a call sent now would meet there. */
    default long getBacklogNanos() {
      return 0;
    }
  }

  /** Which endpoint a call prefers among equally good ones. */
  public enum Balancing {
    /** Its home, so that all calls for a key meet on one endpoint. */
    AFFINITY,
    /** The endpoints of its home's {@linkplain #getRoundRobinGroup group} in turn. */
    ROUND_ROBIN
  }

  private final Candidate[] candidates;
  private final FailureOdds[] failureOdds;
  private final Balancing balancing;
  private final double scaleNanos;
  private final RandomGenerator random;
  private final AtomicLong selectionCount = new AtomicLong();
  private volatile boolean countsFailures = true;

  /** By endpoint index, its partition. */
  private volatile List<Partition> partitions;

  /** Creates a selector with a scale of 50 ms, on the system clock. */
  public EndpointSelector(List<? extends Candidate> candidates, Balancing balancing) {
    this(candidates, balancing, Duration.ofMillis(50), NanoClock.SYSTEM, new SplittableRandom());
  }

  /**
   * Creates a selector.
   *
   * @param scale the difference in cost that moves about all calls; a twentieth of the timeout
   *     suits
   * @param random never called concurrently
   */
  public EndpointSelector(
      List<? extends Candidate> candidates,
      Balancing balancing,
      Duration scale,
      NanoClock clock,
      RandomGenerator random) {
    if (candidates.isEmpty()) {
      throw new IllegalArgumentException("candidates must not be empty");
    }
    if (scale.isNegative() || scale.isZero()) {
      throw new IllegalArgumentException("scale must be positive, got " + scale);
    }
    this.candidates = candidates.toArray(Candidate[]::new);
    this.failureOdds = new FailureOdds[candidates.size()];
    Arrays.setAll(failureOdds, index -> new FailureOdds(clock));
    this.balancing = balancing;
    this.scaleNanos = (double) scale.toNanos();
    this.random = random;
    this.partitions = Partition.createAll(List.of(0), candidates.size());
  }

  /**
   * Divides the endpoints into partitions of consecutive indexes, of which there is one by default.
   * A call then stays in its home's partition while that has a healthy endpoint, so a caller whose
   * keys all have their home in one partition needs no connection to the others.
   *
   * @param firstIndexes the first index of each partition, in ascending order from 0
   */
  public void setPartitions(List<Integer> firstIndexes) {
    partitions = Partition.createAll(firstIndexes, candidates.length);
  }

  /**
   * Makes all endpoints one cell, until {@link #setPartitions} is called. A call then avoids a
   * whole run of busy or failing neighbours, at the price of connections to every endpoint.
   */
  public void mergeCells() {
    int count = candidates.length;
    partitions = Collections.nCopies(count, new Partition(0, count, count));
  }

  /** Sets whether failures add to an endpoint's cost, as they do by default. */
  public void setCountsFailures(boolean countsFailures) {
    this.countsFailures = countsFailures;
  }

  /**
   * Returns the index of the endpoint for the next attempt and adds it to {@code route}, or returns
   * {@link #NO_ENDPOINT}.
   *
   * @param homeIndex the endpoint that the call's key hashes to
   * @param substituteHash a second, independent hash of the key. A key keeps one substitute, and a
   *     failed endpoint's keys spread evenly
   */
  public int selectEndpoint(int homeIndex, int substituteHash, Route route) {
    return selectEndpoint(homeIndex, substituteHash, route, /* isRetry= */ false);
  }

  /**
   * As {@link #selectEndpoint(int, int, Route)}. With {@code isRetry}, an upstream caller may have
   * failed at the same home already. So if that has failed recently, the call always leaves it for
   * a cheaper endpoint, and not just in proportion.
   */
  public int selectEndpoint(int homeIndex, int substituteHash, Route route, boolean isRetry) {
    int firstIndex = balancing == Balancing.AFFINITY ? homeIndex : selectNextInGroup(homeIndex);
    Partition partition = partitions.get(firstIndex);
    int cellSize = partition.getCellSize();
    int cellStart = partition.getCellStart(firstIndex);

    int bestIndex = firstIndex;
    double bestCost = getCostNanos(firstIndex, route);
    double ignoredNanos = IGNORED_SHARE * scaleNanos;
    double draw = bestCost > ignoredNanos ? drawShare() : 0;
    if (isRetry && failureOdds[firstIndex].getOdds() > 0) {
      draw = 0;
    }
    int neighbourCount = cellSize - 1;
    for (int step = 0;
        step < candidates.length - 1
            && bestCost > (step < neighbourCount ? ignoredNanos : SUSPECT_NANOS / 2);
        step++) {
      long offset = (long) substituteHash + step;
      int index =
          step < neighbourCount
              ? cellStart
                  + (firstIndex - cellStart + 1 + Math.floorMod(offset, neighbourCount)) % cellSize
              : (cellStart + cellSize + Math.floorMod(offset, candidates.length - cellSize))
                  % candidates.length;
      double cost = getCostNanos(index, route);
      // Odds from a few calls differ by chance, so those of the substitute count several times.
      double doubt =
          route.countAttempts(bestIndex) > 0 ? 0 : CHANCE_FACTOR * failureOdds[index].getOdds();
      double spanNanos = getSpanNanos(index);
      long savedNanos =
          candidates[bestIndex].getRoundTripNanos() - candidates[index].getRoundTripNanos();
      double gainNanos = bestCost - cost + (double) savedNanos * (spanNanos / scaleNanos - 1);
      if (gainNanos > ignoredNanos + (draw + doubt) * spanNanos) {
        bestIndex = index;
        bestCost = cost;
      }
    }
    if (bestCost == Double.POSITIVE_INFINITY) {
      return NO_ENDPOINT;
    }
    route.add(bestIndex);
    return bestIndex;
  }

  /**
   * Returns the index of the group of neighbours that takes turns with the endpoint at {@code
   * index}. Unlike cells, groups do not overlap: the last also has the endpoints that remain.
   */
  public static int getRoundRobinGroup(int index, int endpointCount) {
    return Math.min(index / MAX_CELL_SIZE, Math.max(1, endpointCount / MAX_CELL_SIZE) - 1);
  }

  /** Returns whether a selection depends on its {@code homeIndex}. */
  public boolean usesHome() {
    return balancing == Balancing.AFFINITY
        || candidates.length >= 2 * MAX_CELL_SIZE
        || partitions.get(0).size() < candidates.length;
  }

  /** Notes that the endpoint at {@code index} answered a call. */
  public void recordAnswer(int index) {
    failureOdds[index].recordAnswer();
  }

  /**
   * Notes that the endpoint at {@code index} failed a call. A shed counts only if {@link
   * #hasShorterQueue}.
   */
  public void recordFailure(int index) {
    // A silent endpoint is avoided already, and must be usable as soon as it answers again.
    if (countsFailures && candidates[index].getHealth() == Health.HEALTHY) {
      failureOdds[index].recordFailure();
    }
  }

  /**
   * Returns whether a healthy neighbour has less than half the backlog of the endpoint at {@code
   * index}.
   */
  public boolean hasShorterQueue(int index) {
    double maxNanos = candidates[index].getBacklogNanos() / 2.0 - IGNORED_SHARE * scaleNanos / 2;
    Partition partition = partitions.get(index);
    int cellStart = partition.getCellStart(index);
    int cellEnd = cellStart + partition.getCellSize();
    for (int other = cellStart; maxNanos > 0 && other < cellEnd; other++) {
      if (candidates[other].getHealth() == Health.HEALTHY
          && candidates[other].getBacklogNanos() < maxNanos) {
        return true;
      }
    }
    return false;
  }

  private double getSpanNanos(int index) {
    return scaleNanos + ROUND_TRIP_COUNT * candidates[index].getRoundTripNanos();
  }

  private int selectNextInGroup(int homeIndex) {
    Partition partition = partitions.get(homeIndex);
    int groupStart =
        partition.start()
            + getRoundRobinGroup(homeIndex - partition.start(), partition.size()) * MAX_CELL_SIZE;
    int remainingCount = partition.start() + partition.size() - groupStart;
    int groupSize = remainingCount < 2 * MAX_CELL_SIZE ? remainingCount : MAX_CELL_SIZE;
    return groupStart + (int) (selectionCount.getAndIncrement() % groupSize);
  }

  private synchronized double drawShare() {
    return random.nextDouble();
  }

  private double getCostNanos(int index, Route route) {
    Candidate candidate = candidates[index];
    Health health = candidate.getHealth();
    if (health == Health.DOWN) {
      return Double.POSITIVE_INFINITY;
    }
    return candidate.getBacklogNanos()
        + candidate.getRoundTripNanos()
        + getSpanNanos(index)
            * (failureOdds[index].getOdds() + ATTEMPT_COST * route.countAttempts(index))
        + (health == Health.SUSPECT ? SUSPECT_NANOS : 0);
  }
}
