package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.checker.history.Nanos;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One loop's share of the load of a live chain. It has no end and keeps no history, and reports a
 * {@link RiderSample} each second. Each rate is a {@link LoadPeriod} of its own, whose open
 * requests finish after the next has begun. Confined to the loop.
 */
final class LiveRiders {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final EventLoop loop;
  private final LoadGenerator generator;
  private final Consumer<RiderSample> sampleSink;
  private final Histogram answerMicros = new Histogram(SIGNIFICANT_DIGITS);

  /** The periods whose arrivals have ended, and that may still have open requests. */
  private final List<LoadPeriod> endedPeriods = new ArrayList<>();

  private final List<LoadPeriod> openPeriods = new ArrayList<>();
  private @Nullable LoadPeriod currentPeriod;
  private LoadCounts idleCounts = LoadCounts.NONE;
  private LoadCounts reportedCounts = LoadCounts.NONE;
  private boolean isReporting;

  LiveRiders(EventLoop loop, LoadGenerator generator, Consumer<RiderSample> sampleSink) {
    this.loop = loop;
    this.generator = generator;
    this.sampleSink = sampleSink;
  }

  void setRate(GeneratorCommand.SetRate command) {
    LoadPeriod previous = currentPeriod;
    if (previous != null) {
      previous.stopAt(loop.nanoTime(), () -> endedPeriods.add(previous));
      currentPeriod = null;
    }
    if (command.requestsPerSecond() > 0) {
      currentPeriod =
          generator.startLivePeriod(
              command.requestsPerSecond(),
              command.seed(),
              nanos -> answerMicros.recordValue(NANOSECONDS.toMicros(nanos)));
      openPeriods.add(currentPeriod);
    }
    if (!isReporting) {
      isReporting = true;
      scheduleReport(command.originNanos());
    }
  }

  private void scheduleReport(long originNanos) {
    long elapsedNanos = loop.nanoTime() - originNanos;
    long second = elapsedNanos / Nanos.SECOND;
    loop.schedule(
        (second + 1) * Nanos.SECOND - elapsedNanos,
        () -> {
          reportSecond(second);
          scheduleReport(originNanos);
        });
  }

  private void reportSecond(long second) {
    for (LoadPeriod period : endedPeriods.stream().filter(LoadPeriod::isIdle).toList()) {
      idleCounts = idleCounts.add(period.getCounts());
      endedPeriods.remove(period);
      openPeriods.remove(period);
    }
    LoadCounts counts =
        openPeriods.stream().map(LoadPeriod::getCounts).reduce(idleCounts, LoadCounts::add);
    Map<Long, Long> answerCounts = new HashMap<>();
    answerMicros
        .recordedValues()
        .forEach(
            bucket ->
                answerCounts.put(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo()));
    answerMicros.reset();
    sampleSink.accept(
        new RiderSample(
            second,
            counts.requestCount() - reportedCounts.requestCount(),
            counts.lostCount() - reportedCounts.lostCount(),
            answerCounts));
    reportedCounts = counts;
  }
}
