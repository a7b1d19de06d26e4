package dev.marisol.controls.routing;

import dev.marisol.controls.RequestContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the endpoint for each attempt of a call. Thread-safe if its candidates are.
 *
 * <p>A call has a home endpoint, which belongs to a cell of eight neighbours. The selector takes
 * the best endpoint of that cell, and looks further only if none there is healthy. From best to
 * worst: without a backlog; with one; tried once by this call; ejected; tried more often; without
 * headroom; suspect. So an ejection never removes capacity that the load needs, and when all
 * endpoints are silent, calls are still sent. An endpoint that is down is never chosen.
 */
public final class EndpointSelector {
  /** The result of {@link #selectEndpoint} when every endpoint is down. */
  public static final int NO_ENDPOINT = -1;

  public static final int MAX_CELL_SIZE = 8;
  private static final int BACKLOG_COST = 1;
  private static final int ATTEMPT_COST = 4;
  private static final int EJECTED_COST = 6;
  private static final int NO_HEADROOM_COST = 1 << 20;
  private static final int SUSPECT_COST = 1 << 21;
  private static final int DOWN_COST = Integer.MAX_VALUE;

  /** What the selector knows of one endpoint. */
  @FunctionalInterface
  public interface Candidate {
    /** Returns the endpoint's health, as from {@link FailureDetector#getHealth}. */
    Health getHealth();

    /** Returns whether work is queued there. */
    default boolean hasBacklog() {
      return false;
    }

    /** Returns false if the endpoint would shed a call with {@code context}. */
    default boolean hasHeadroom(RequestContext context) {
      return true;
    }
  }

  /** Which endpoint a call prefers among equally good ones. */
  public enum Balancing {
    /** Its home, so that all calls for a key meet on one endpoint. */
    AFFINITY,
    /** The endpoints of its home's cell in turn. */
    ROUND_ROBIN
  }

  private final Candidate[] candidates;
  private final Balancing balancing;
  private final @Nullable OutlierDetector outliers;
  private final int cellSize;
  private final AtomicLong selectionCount = new AtomicLong();

  /**
   * Creates a selector.
   *
   * @param outliers has the same indexes as {@code candidates}; null ejects nothing
   */
  public EndpointSelector(
      List<? extends Candidate> candidates,
      Balancing balancing,
      @Nullable OutlierDetector outliers) {
    if (candidates.isEmpty()) {
      throw new IllegalArgumentException("candidates must not be empty");
    }
    this.candidates = candidates.toArray(Candidate[]::new);
    this.balancing = balancing;
    this.outliers = outliers;
    this.cellSize = Math.min(MAX_CELL_SIZE, candidates.size());
  }

  /**
   * Returns the index of the endpoint for the next attempt and adds it to {@code route}, or returns
   * {@link #NO_ENDPOINT}.
   *
   * @param homeIndex the endpoint that the call's key hashes to
   * @param substituteHash a second, independent hash of the key. A key keeps one substitute, and a
   *     failed endpoint's keys spread evenly
   */
  public int selectEndpoint(
      int homeIndex, int substituteHash, RequestContext context, Route route) {
    int cellStart = Math.min(homeIndex - homeIndex % cellSize, candidates.length - cellSize);
    int firstIndex =
        balancing == Balancing.AFFINITY
            ? homeIndex
            : cellStart + (int) (selectionCount.getAndIncrement() % cellSize);
    int bestIndex = firstIndex;
    int bestCost = getCost(firstIndex, context, route);
    if (bestCost == EJECTED_COST && outliers != null && outliers.tryStartTrial(firstIndex)) {
      bestCost = 0;
    }
    int neighbourCount = cellSize - 1;
    for (int step = 0;
        step < candidates.length - 1 && bestCost >= (step < neighbourCount ? 1 : SUSPECT_COST);
        step++) {
      long offset = (long) substituteHash + step;
      int index =
          step < neighbourCount
              ? cellStart
                  + (firstIndex - cellStart + 1 + Math.floorMod(offset, neighbourCount)) % cellSize
              : (cellStart + cellSize + Math.floorMod(offset, candidates.length - cellSize))
                  % candidates.length;
      int cost = getCost(index, context, route);
      if (cost < bestCost) {
        bestIndex = index;
        bestCost = cost;
      }
    }
    if (bestCost == DOWN_COST) {
      return NO_ENDPOINT;
    }
    route.add(bestIndex);
    return bestIndex;
  }

  /**
   * Notes that the endpoint at {@code index} answered the call with {@code route}; only the first
   * answer counts. Only now do the endpoints tried before it count as having failed, so a failure
   * that no endpoint could avoid counts against none.
   */
  public void recordAnswer(int index, Route route) {
    if (outliers == null || route.isAnswered) {
      return;
    }
    route.isAnswered = true;
    outliers.recordSuccess(index);
    for (int attemptIndex = 0;
        !route.wasShed && attemptIndex < route.size() && route.get(attemptIndex) != index;
        attemptIndex++) {
      recordFailure(route.get(attemptIndex));
    }
  }

  /**
   * Counts a failure against the endpoint at {@code index}, for a call that gets no second attempt.
   */
  public void recordFailure(int index) {
    // A silent endpoint is avoided already, and must be usable as soon as it answers again.
    if (outliers != null && candidates[index].getHealth() == Health.HEALTHY) {
      outliers.recordFailure(index);
    }
  }

  private int getCost(int index, RequestContext context, Route route) {
    Candidate candidate = candidates[index];
    Health health = candidate.getHealth();
    if (health == Health.DOWN) {
      return DOWN_COST;
    }
    int cost = ATTEMPT_COST * route.countAttempts(index);
    if (health == Health.SUSPECT) {
      return cost + SUSPECT_COST;
    }
    if (candidate.hasBacklog()) {
      cost += candidate.hasHeadroom(context) ? BACKLOG_COST : NO_HEADROOM_COST;
    }
    return outliers != null && outliers.isEjected(index) ? cost + EJECTED_COST : cost;
  }
}
