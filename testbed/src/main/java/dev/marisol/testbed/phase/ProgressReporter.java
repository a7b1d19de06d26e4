package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Reports the live figures of the whole chain once per second of the measured period. */
final class ProgressReporter {
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  /** Every running node has reported up to this long ago. */
  private static final long SAMPLE_DELAY_NANOS = 550_000_000L;

  /** The figures of a second have then arrived from every other host. */
  private static final long SHARING_DELAY_NANOS = 500_000_000L;

  private final int shardCount;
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
    shardCount = scenario.service() == null ? scenario.topology().storeShards() : 0;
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
    HostProgress own = measureProgress();
    List<String> activeFaults = system.listActiveFaults();
    if (context.hosts().equals(HostGroup.SINGLE_HOST)) {
      publishProgress(own, activeFaults);
    } else {
      context.hosts().shareProgress(own);
      context.loop().schedule(SHARING_DELAY_NANOS, () -> publishProgress(own, activeFaults));
    }
    scheduleReport();
  }

  private HostProgress measureProgress() {
    long sampledNanos = reportNanos - SAMPLE_DELAY_NANOS;
    Interval sampled = new Interval(Math.max(0, sampledNanos - INTERVAL_NANOS), sampledNanos);
    LoadCounts counts = context.load().getCounts();
    HostProgress progress =
        new HostProgress(
            reportNanos / INTERVAL_NANOS,
            counts,
            counts.subtract(previousCounts),
            samples.getReadHitRate(sampled),
            samples.getRate(Tier.BOOKING, SampledMetric.READ_MISSES, sampled),
            samples.getRate(Tier.STORE, SampledMetric.BUSY_NANOS, sampled) / INTERVAL_NANOS);
    previousCounts = counts;
    samples.discardBefore(sampled.startNanos());
    return progress;
  }

  private void publishProgress(HostProgress own, List<String> activeFaults) {
    List<HostProgress> others = context.hosts().listOtherProgress();
    HostProgress chain = others.stream().reduce(own, HostProgress::add);
    long silentCount = others.stream().filter(other -> !other.isRecentAt(own.second())).count();
    List<String> faults = new ArrayList<>(activeFaults);
    if (silentCount > 0) {
      faults.add(silentCount + (silentCount == 1 ? " host is silent" : " hosts are silent"));
    }
    LoadCounts counts = chain.counts();
    listener.onProgress(
        new RunProgress(
            Duration.ofSeconds(chain.second()),
            (double) counts.requestCount(),
            (double) counts.answeredCount()
                / (double) (counts.answeredCount() + counts.lostCount()),
            chain.hitCount() / (chain.hitCount() + chain.missCount()),
            Math.min(1, chain.storeBusySeconds() / shardCount),
            chain.totals().lostCount(),
            faults));
  }
}
