package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;

/** Reports the live figures of this host once per second of the measured period. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  /** Every running node has reported up to this long ago. */
  private static final long SAMPLE_DELAY_NANOS = 550_000_000L;

  private final RunContext context;
  private final SystemUnderTest system;
  private final ProgressListener listener;
  private final ClusterSamples samples;
  private LoadCounts previousCounts = LoadCounts.NONE;
  private long reportNanos;
  private long endNanos = Long.MAX_VALUE;

  ProgressReporter(
      Scenario scenario, RunContext context, SystemUnderTest system, ProgressListener listener) {
    this.context = context;
    this.system = system;
    this.listener = listener;
    samples =
        new ClusterSamples(RunDescriptions.describeRun(scenario, ControlSet.OFF, false, 1, 1));
  }

  /** Must precede the start of the recording, whose first samples are the baseline. */
  void start() {
    context.recorder().addListener(samples::addEvent);
    context.recorder().runAtStart(this::scheduleReport);
  }

  private void scheduleReport() {
    // A runner that rejoins skips the seconds that it missed.
    reportNanos =
        Math.max(
                reportNanos, context.recorder().getElapsedNanos() / INTERVAL_NANOS * INTERVAL_NANOS)
            + INTERVAL_NANOS;
    long delayNanos = reportNanos - context.recorder().getElapsedNanos();
    context.loop().schedule(Math.max(0, delayNanos), this::reportProgress);
  }

  /** Ends the reports at {@code endNanos} on the loop's clock. */
  void stopAt(long endNanos) {
    this.endNanos = endNanos;
  }

  private void reportProgress() {
    if (context.loop().nanoTime() > endNanos) {
      return;
    }
    long sampledNanos = reportNanos - SAMPLE_DELAY_NANOS;
    Interval sampled = new Interval(Math.max(0, sampledNanos - INTERVAL_NANOS), sampledNanos);
    LoadCounts counts = context.load().getCounts();
    double answered = (double) (counts.answeredCount() - previousCounts.answeredCount());
    listener.onProgress(
        new RunProgress(
            Duration.ofNanos(reportNanos),
            (double) (counts.requestCount() - previousCounts.requestCount()),
            answered / (answered + (double) (counts.lostCount() - previousCounts.lostCount())),
            samples.getHitRatio(sampled),
            samples.getUtilization(Tier.STORE, sampled),
            counts.lostCount(),
            system.listActiveFaults()));
    previousCounts = counts;
    samples.discardBefore(sampled.startNanos());
    scheduleReport();
  }
}
