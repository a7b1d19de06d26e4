package dev.marisol.checker;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.NodeFigures;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.samples.Series;
import dev.marisol.checker.verdict.RunEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Computes the figures that describe a run and decide no verdict. */
final class RunFigures {
  private final RunEvents events;
  private final ClusterSamples samples;
  private final HistoryAnalysis history;
  private final NodeFigures nodeFigures;

  RunFigures(RunEvents events, HistoryAnalysis history) {
    this.events = events;
    this.history = history;
    samples = events.samples();
    nodeFigures = new NodeFigures(samples, events.faults());
  }

  List<Figures> measureTimeline() {
    return LongStream.range(0, events.endNanos() / Nanos.SECOND)
        .mapToObj(Interval::createSecond)
        .map(interval -> measureInterval(interval, interval))
        .toList();
  }

  RunResult.Periods measurePeriods() {
    Interval preTrigger = events.getPreTriggerPeriod();
    return new RunResult.Periods(
        measureInterval(preTrigger, preTrigger.trimLastSample()),
        measureInterval(events.getTrigger(), events.getTrigger()),
        measureInterval(events.getFinalPeriod(), events.getFinalPeriod().trimLastSample()));
  }

  private Figures measureInterval(Interval riderInterval, Interval nodeInterval) {
    Figures figures = nodeFigures.measureInterval(nodeInterval);
    history.traffic.addFigures(figures, riderInterval);
    if (events.run().hasUnwelcomeRiders()) {
      history.welcome.total().addGoodputAndLatency(figures, riderInterval);
    }
    history.populations.addFigures(figures, riderInterval);
    double requestRate = figures.get(Figure.REQUEST_RATE);
    figures.put(Figure.CPU_US_PER_REQUEST, 1e6 * figures.get(Figure.CPU_CORES) / requestRate);
    figures.put(
        Figure.STORE_ATTEMPTS_PER_REQUEST, figures.get(Figure.STORE_ATTEMPT_RATE) / requestRate);
    return figures;
  }

  RunResult.Chain measureChain(List<Figures> timeline) {
    Interval measured = new Interval(0, events.endNanos());
    return new RunResult.Chain(
        samples.countElections(measured),
        history.bookingGaps.measureLongestGapsMillis(events.endNanos()),
        timeline.stream()
            .mapToDouble(row -> row.get(Figure.STORE_ATTEMPT_RATE))
            .max()
            .orElse(Double.NaN),
        measureDriftPerMinute(selectLongestPhase(timeline), Figure.STORE_QUEUE_DELAY_MS),
        measureDriftPerMinute(timeline, Figure.RESIDENT_MIB),
        measureCacheRefills(),
        history.generators.getMaxLagMillis(),
        events.findEvents(Event.HostSample.class).stream()
            .filter(sample -> measured.contains(sample.timeNanos()))
            .mapToDouble(Event.HostSample::cpuUtilization)
            .max()
            .orElse(Double.NaN),
        events.findEvents(Event.HostStall.class).stream()
            .filter(stall -> measured.contains(stall.timeNanos()))
            .mapToDouble(stall -> Nanos.toMillis((double) stall.durationNanos()))
            .max()
            .orElse(0));
  }

  /** Returns the rows during the trigger or those after it, whichever are more. */
  private List<Figures> selectLongestPhase(List<Figures> timeline) {
    Interval trigger = events.getTrigger();
    int start = (int) Math.min(trigger.startNanos() / Nanos.SECOND, timeline.size());
    int end = (int) Math.min(trigger.endNanos() / Nanos.SECOND, timeline.size());
    return end - start > timeline.size() - end
        ? timeline.subList(start, end)
        : timeline.subList(end, timeline.size());
  }

  /** Returns the least-squares slope of {@code figure} over the second half of {@code timeline}. */
  private static double measureDriftPerMinute(List<Figures> timeline, Figure figure) {
    int[] seconds =
        IntStream.range(timeline.size() / 2, timeline.size())
            .filter(second -> !Double.isNaN(timeline.get(second).get(figure)))
            .toArray();
    double meanSecond = IntStream.of(seconds).average().orElse(0);
    double covariance = 0;
    double variance = 0;
    for (int second : seconds) {
      covariance += (second - meanSecond) * timeline.get(second).get(figure);
      variance += (second - meanSecond) * (second - meanSecond);
    }
    return 60 * covariance / variance;
  }

  private List<RunResult.CacheRefill> measureCacheRefills() {
    List<RunResult.CacheRefill> refills = new ArrayList<>();
    Interval last = events.getFinalPeriod();
    for (Fault fault : events.faults()) {
      Interval before =
          Interval.createEndingAt(fault.startNanos(), RunEvents.PERIOD_NANOS).trimLastSample();
      Interval after = new Interval(fault.endNanos(), fault.endNanos() + 2 * Nanos.SECOND);
      for (int node : NodeFigures.findEmptiedCaches(samples, fault)) {
        Series entries = samples.getSeries(node, SampledMetric.CACHE_ENTRIES);
        refills.add(
            new RunResult.CacheRefill(
                events.run().nodes().get(node).name(),
                samples.getMissRatio(List.of(node), before),
                samples.getMissRatio(List.of(node), after),
                samples.getMissRatio(List.of(node), last),
                entries.getLevel(before.endNanos()),
                entries.getLevel(last.endNanos())));
      }
    }
    return refills;
  }
}
