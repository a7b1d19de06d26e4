package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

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
  private final Interval preTrigger;
  private int generator;

  /** The longest lag in {@link #preTrigger}, which is that of {@link #generator}. */
  private long preTriggerLagNanos;

  public GeneratorHealth(Interval preTrigger) {
    this.preTrigger = preTrigger;
  }

  /** Names the generator whose attempts are added. */
  public void setGenerator(int index) {
    generator = index;
  }

  public void addAttempt(Attempt attempt) {
    socketErrorCount += attempt.outcome() == Outcome.LOCAL_SOCKET_ERROR ? 1 : 0;
    if (attempt.attemptIndex() == 0) {
      long lagNanos = attempt.sendNanos() - attempt.arrivalNanos();
      firstAttemptCount++;
      laggingCount += lagNanos > COMMON_LAG_NANOS ? 1 : 0;
      updateMaxLag(lagNanos, attempt.arrivalNanos());
      if (lagNanos > preTriggerLagNanos
          && attempt.arrivalNanos() < preTrigger.endNanos()
          && attempt.sendNanos() >= preTrigger.startNanos()) {
        preTriggerLagNanos = lagNanos;
      }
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
    long[] worst =
        merger.exchangeRows(
            new long[] {preTriggerLagNanos, generator},
            RiderHistoryFormat.MAX_TIME_NANOS,
            RunDescription.MAX_PROCESS_COUNT);
    if (worst.length > 0 && worst[0] > preTriggerLagNanos) {
      preTriggerLagNanos = worst[0];
      generator = (int) worst[1];
    }
  }

  /** Names the generator that fell furthest behind before the trigger, if any did. */
  public Optional<String> describeLagBeforeTrigger(RunEvents events) {
    if (preTriggerLagNanos <= MAX_LAG_NANOS) {
      return Optional.empty();
    }
    String hostName =
        events.hosts().stream()
            .filter(
                host ->
                    host.findEvents(Event.HistoryClosed.class).stream()
                        .anyMatch(closed -> closed.generator() == generator))
            .findFirst()
            .map(host -> " on host " + host.index())
            .orElse("");
    return Optional.of(
        "the speed of generator-%d%s (%s behind)"
            .formatted(generator, hostName, Nanos.formatDuration(preTriggerLagNanos)));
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
  public List<String> findProblems(RunEvents events) {
    List<String> problems = new ArrayList<>();
    if (maxLagNanos > MAX_LAG_NANOS || laggingCount > MAX_LAGGING_SHARE * firstAttemptCount) {
      problems.add(
          String.format(
              Locale.ROOT,
              "a generator fell behind by %s at %s; %,d requests were sent over 50 ms late%s",
              Nanos.formatDuration(maxLagNanos),
              Nanos.formatTime(maxLagTimeNanos),
              laggingCount,
              describeStealTime(events)));
    }
    if (socketErrorCount > 0) {
      problems.add("a generator's host ran out of sockets for " + socketErrorCount + " attempts");
    }
    return problems;
  }

  /** Names the generator host with the most steal time around the longest lag, if any had some. */
  private String describeStealTime(RunEvents events) {
    String description = "";
    double maxShare = 0;
    for (RunEvents.Host host : events.hosts()) {
      for (Event.StealSample sample : host.findEvents(Event.StealSample.class)) {
        long offsetNanos = sample.timeNanos() - maxLagTimeNanos;
        if (sample.stolenShare() > maxShare
            && offsetNanos >= 0
            && offsetNanos <= maxLagNanos + Nanos.SECOND
            && !host.findEvents(Event.HistoryClosed.class).isEmpty()) {
          maxShare = sample.stolenShare();
          description =
              String.format(
                  Locale.ROOT,
                  "; the hypervisor took %.0f%% of the CPU of host %d then",
                  100 * maxShare,
                  host.index());
        }
      }
    }
    return description;
  }
}
