package dev.marisol.checker.verdict;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Detects generators that fell behind their schedule or ran out of sockets. */
public final class GeneratorHealth {
  private static final long MAX_LAG_NANOS = 250 * Nanos.MILLISECOND;
  private static final long COMMON_LAG_NANOS = 50 * Nanos.MILLISECOND;
  private static final double MAX_LAGGING_SHARE = 0.01;

  private long firstAttemptCount;
  private long laggingCount;
  private long maxLagNanos;
  private long maxLagTimeNanos;
  private long socketErrorCount;

  public void addAttempt(Attempt attempt) {
    socketErrorCount += attempt.outcome() == Outcome.LOCAL_SOCKET_ERROR ? 1 : 0;
    if (attempt.attemptIndex() == 0) {
      long lagNanos = attempt.sendNanos() - attempt.arrivalNanos();
      firstAttemptCount++;
      laggingCount += lagNanos > COMMON_LAG_NANOS ? 1 : 0;
      updateMaxLag(lagNanos, attempt.arrivalNanos());
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    firstAttemptCount = merger.addCount(firstAttemptCount);
    laggingCount = merger.addCount(laggingCount);
    socketErrorCount = merger.addCount(socketErrorCount);
    long[] lags =
        merger.exchangeRows(
            new long[] {maxLagNanos, maxLagTimeNanos},
            RiderHistoryFormat.MAX_TIME_NANOS,
            RiderHistoryFormat.MAX_TIME_NANOS);
    if (lags.length > 0) {
      updateMaxLag(lags[0], lags[1]);
    }
  }

  private void updateMaxLag(long lagNanos, long timeNanos) {
    if (lagNanos > maxLagNanos) {
      maxLagNanos = lagNanos;
      maxLagTimeNanos = timeNanos;
    }
  }

  public long getFirstAttemptCount() {
    return firstAttemptCount;
  }

  public double getMaxLagMillis() {
    return Nanos.toMillis((double) maxLagNanos);
  }

  /** Returns the reasons for which the generators make the run invalid. */
  public List<String> findProblems() {
    List<String> problems = new ArrayList<>();
    if (maxLagNanos > MAX_LAG_NANOS || laggingCount > MAX_LAGGING_SHARE * firstAttemptCount) {
      problems.add(
          String.format(
              Locale.ROOT,
              "a generator fell behind by %s at %s; %,d requests were sent over 50 ms late",
              Nanos.formatDuration(maxLagNanos),
              Nanos.formatTime(maxLagTimeNanos),
              laggingCount));
    }
    if (socketErrorCount > 0) {
      problems.add("a generator's host ran out of sockets for " + socketErrorCount + " attempts");
    }
    return problems;
  }
}
