package dev.marisol.checker.traffic;

import dev.marisol.checker.exemption.ShedExemptions;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.LossCause;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** Counts lost requests by cause. */
public final class LossCounts {
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final long[] lostRequestsByOutcome = new long[OUTCOMES.length];
  private final long[] lostBookingsByOutcome = new long[OUTCOMES.length];
  private long slowLossCount;

  /** Counts the lost request that {@code deciding} decided. */
  @SuppressWarnings("EnumOrdinal") // An EnumMap would box each count.
  public void addLoss(Attempt deciding, boolean booking) {
    lostRequestsByOutcome[deciding.outcome().ordinal()]++;
    lostBookingsByOutcome[deciding.outcome().ordinal()] += booking ? 1 : 0;
  }

  /** Also times a welcome rider's lost request, whose last attempt is {@code last}. */
  public void addWelcomeLoss(Attempt last) {
    slowLossCount += last.endNanos() - last.arrivalNanos() > ShedExemptions.BOUND_NANOS ? 1 : 0;
  }

  public void mergeSummary(SummaryMerger merger) {
    merger.addCounts(lostRequestsByOutcome);
    merger.addCounts(lostBookingsByOutcome);
    slowLossCount = merger.addCount(slowLossCount);
  }

  public RunResult.Loss createFigures(
      Traffic traffic,
      ShardTraffic shards,
      RunResult.LossShare leastPopularKeys,
      boolean complete) {
    return new RunResult.Loss(
        complete,
        traffic.getRequests().requests().sumAll(),
        traffic.getBookings().requests().sumAll(),
        traffic.getAttempts().sumAll(),
        Arrays.stream(lostRequestsByOutcome).sum(),
        Arrays.stream(lostBookingsByOutcome).sum(),
        slowLossCount,
        groupByCause(lostRequestsByOutcome),
        groupByCause(lostBookingsByOutcome),
        shards.listLossShares(),
        leastPopularKeys);
  }

  private static Map<LossCause, Long> groupByCause(long[] countsByOutcome) {
    Map<LossCause, Long> counts = new EnumMap<>(LossCause.class);
    for (int index = 0; index < OUTCOMES.length; index++) {
      counts.merge(getCause(OUTCOMES[index]), countsByOutcome[index], Long::sum);
    }
    return counts;
  }

  static LossCause getCause(Outcome outcome) {
    return switch (outcome) {
      case AVAILABILITY, BOOKED, SEAT_TAKEN, SOLD_OUT -> LossCause.LATE;
      case SHED -> LossCause.SHED;
      case STALE, REFUSED_BY_CLIENT -> LossCause.STALE;
      case UNAVAILABLE -> LossCause.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> LossCause.OUTCOME_UNKNOWN;
      case TIMED_OUT, ABANDONED -> LossCause.TIMED_OUT;
      case SERVER_ERROR, CONNECTION_ERROR, LOCAL_SOCKET_ERROR, WRONG_REPLY -> LossCause.ERROR;
    };
  }
}
