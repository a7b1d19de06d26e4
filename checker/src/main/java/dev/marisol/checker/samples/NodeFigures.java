package dev.marisol.checker.samples;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import java.util.Arrays;
import java.util.List;

/** Computes the figures that come from node samples alone. */
public final class NodeFigures {
  private static final double BYTES_PER_MIB = 1 << 20;

  private final ClusterSamples samples;
  private final List<Integer> emptiedCaches;

  public NodeFigures(ClusterSamples samples, List<Fault> faults) {
    this.samples = samples;
    emptiedCaches =
        faults.stream()
            .flatMap(fault -> findEmptiedCaches(samples, fault).stream())
            .distinct()
            .toList();
  }

  /** Returns the cache nodes that lose their entries through {@code fault} and then serve again. */
  public static List<Integer> findEmptiedCaches(ClusterSamples samples, Fault fault) {
    boolean empties = fault.type() == FaultType.RESTART || fault.type() == FaultType.FLUSH;
    return empties
        ? fault.nodes().stream().filter(samples.getNodes(Tier.CACHE)::contains).toList()
        : List.of();
  }

  /** Returns the figures of {@code interval}; gauges are read at its end. */
  public Figures measureInterval(Interval interval) {
    Figures figures = new Figures();
    if (samples.getNodes(Tier.STORE).isEmpty()) {
      // A user's own service sends no samples.
      return figures;
    }
    figures.put(
        Figure.GATEWAY_RATE, samples.getRate(Tier.GATEWAY, SampledMetric.REQUESTS, interval));
    figures.put(
        Figure.NODE_SHED_RATE,
        Arrays.stream(Tier.values())
            .mapToDouble(tier -> samples.getRate(tier, SampledMetric.SHED, interval))
            .sum());
    figures.put(Figure.GATEWAY_UTILIZATION, samples.getUtilization(Tier.GATEWAY, interval));
    figures.put(Figure.BOOKING_UTILIZATION, samples.getUtilization(Tier.BOOKING, interval));
    figures.put(Figure.CACHE_UTILIZATION, samples.getUtilization(Tier.CACHE, interval));
    figures.put(
        Figure.CPU_CORES,
        Nanos.toSeconds(samples.sumCpuNanos(interval)) / interval.getLengthSeconds());
    figures.put(Figure.GATEWAY_CPU_CORES, samples.getCores(Tier.GATEWAY, interval));
    figures.put(Figure.BOOKING_CPU_CORES, samples.getCores(Tier.BOOKING, interval));
    figures.put(Figure.CACHE_CPU_CORES, samples.getCores(Tier.CACHE, interval));
    figures.put(Figure.STORE_CPU_CORES, samples.getCores(Tier.STORE, interval));
    figures.put(Figure.RESIDENT_MIB, samples.sumResidentBytes(interval.endNanos()) / BYTES_PER_MIB);
    addNodeCount(figures, Figure.GATEWAY_NODE_COUNT, Tier.GATEWAY, interval);
    addNodeCount(figures, Figure.BOOKING_NODE_COUNT, Tier.BOOKING, interval);
    addNodeCount(figures, Figure.CACHE_NODE_COUNT, Tier.CACHE, interval);
    addGatewayFigures(figures, interval);
    addCacheFigures(figures, interval);
    addStoreFigures(figures, interval);
    return figures;
  }

  private void addNodeCount(Figures figures, Figure figure, Tier tier, Interval interval) {
    List<Integer> nodes = samples.getNodes(tier);
    if (samples.getPresence().hasAbsence(nodes)) {
      figures.put(figure, samples.getPresence().filterPresent(nodes, interval.endNanos()).size());
    }
  }

  private void addGatewayFigures(Figures figures, Interval interval) {
    if (samples.getNodes(Tier.GATEWAY).stream()
        .noneMatch(
            node ->
                samples
                    .getSeries(node, SampledMetric.RIDER_ANSWERS)
                    .isSampledAt(interval.endNanos()))) {
      return;
    }
    double answers = samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_ANSWERS, interval);
    double answerNanos = samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_ANSWER_NANOS, interval);
    double failures = samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_FAILURES, interval);
    double failureNanos =
        samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_FAILURE_NANOS, interval);
    figures.put(Figure.GATEWAY_ANSWER_RATE, answers);
    figures.put(Figure.GATEWAY_FAILURE_RATE, failures);
    double lateAnswers = samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_LATE_ANSWERS, interval);
    figures.put(Figure.GATEWAY_TIMELY_ANSWER_RATE, answers - lateAnswers);
    figures.put(Figure.GATEWAY_LOSS_RATE, failures + lateAnswers);
    figures.put(
        Figure.GATEWAY_INVALID_RATE,
        samples.getRate(Tier.GATEWAY, SampledMetric.RIDER_INVALID_REQUESTS, interval));
    figures.put(Figure.GATEWAY_ANSWER_LATENCY_MS, Nanos.toMillis(answerNanos) / answers);
    figures.put(Figure.GATEWAY_FAILURE_LATENCY_MS, Nanos.toMillis(failureNanos) / failures);
  }

  private double sumFinalLevels(SampledMetric gauge, Interval interval, Tier... tiers) {
    return Arrays.stream(tiers)
        .mapToDouble(
            tier -> (double) samples.sumLevels(samples.getNodes(tier), gauge, interval.endNanos()))
        .sum();
  }

  private void addCacheFigures(Figures figures, Interval interval) {
    figures.put(Figure.HIT_RATIO, samples.getHitRatio(interval));
    figures.put(
        Figure.CACHE_ENTRIES, sumFinalLevels(SampledMetric.CACHE_ENTRIES, interval, Tier.CACHE));
    figures.put(
        Figure.EDGE_CACHE_ENTRIES,
        sumFinalLevels(SampledMetric.CACHE_ENTRIES, interval, Tier.GATEWAY)
            / samples.getNodes(Tier.GATEWAY).size());
    figures.put(
        Figure.NEAR_CACHE_ENTRIES,
        sumFinalLevels(SampledMetric.NEAR_CACHE_ENTRIES, interval, Tier.GATEWAY, Tier.BOOKING));
    figures.put(Figure.FILL_RATE, samples.getRate(Tier.CACHE, SampledMetric.CACHE_FILLS, interval));
    figures.put(
        Figure.FEED_POLL_RATE,
        Arrays.stream(Tier.values())
            .mapToDouble(tier -> samples.getRate(tier, SampledMetric.FEED_POLLS, interval))
            .sum());
    if (!emptiedCaches.isEmpty()) {
      figures.put(Figure.EMPTIED_CACHE_MISS_RATIO, samples.getMissRatio(emptiedCaches, interval));
      long entryCount =
          samples.sumLevels(emptiedCaches, SampledMetric.CACHE_ENTRIES, interval.endNanos());
      figures.put(Figure.EMPTIED_CACHE_ENTRIES, (double) entryCount);
    }
  }

  private void addStoreFigures(Figures figures, Interval interval) {
    double attempts = samples.getRate(Tier.STORE, SampledMetric.STORE_ARRIVALS, interval);
    double firstAttempts =
        samples.getRate(Tier.STORE, SampledMetric.STORE_FIRST_ARRIVALS, interval);
    double served = samples.getRate(Tier.STORE, SampledMetric.SERVED, interval);
    double wasted = samples.getRate(Tier.STORE, SampledMetric.WASTED, interval);
    double queueDelay = samples.getRate(Tier.STORE, SampledMetric.QUEUE_DELAY_NANOS, interval);
    figures.put(Figure.STORE_UTILIZATION, samples.getUtilization(Tier.STORE, interval));
    figures.put(Figure.BUSIEST_SHARD_UTILIZATION, samples.getBusiestShardUtilization(interval));
    figures.put(Figure.STORE_ATTEMPT_RATE, attempts);
    figures.put(Figure.STORE_ATTEMPTS_PER_FIRST_ATTEMPT, attempts / firstAttempts);
    figures.put(Figure.STORE_USEFUL_RATE, served - wasted);
    figures.put(Figure.STORE_WASTED_RATE, wasted);
    figures.put(Figure.STORE_WASTED_SHARE, wasted / served);
    figures.put(Figure.STORE_QUEUE_DELAY_MS, Nanos.toMillis(queueDelay) / served);

    List<Integer> replicas = samples.getNodes(Tier.STORE);
    long end = interval.endNanos();
    figures.put(
        Figure.STORE_DISK_MIB,
        samples.sumLevels(replicas, SampledMetric.STORE_DISK_BYTES, end) / BYTES_PER_MIB);
    List<Integer> leaders =
        replicas.stream()
            .filter(node -> samples.getSeries(node, SampledMetric.STORE_LEADER).getLevel(end) > 0)
            .toList();
    double capacity = (double) samples.sumLevels(leaders, SampledMetric.MEASURED_CAPACITY, end);
    if (capacity > 0) {
      double otherQueries = Math.max(0, served - figures.get(Figure.FILL_RATE));
      figures.put(Figure.STORE_MEASURED_CAPACITY, capacity);
      figures.put(Figure.FILL_HEADROOM, Math.max(0, capacity - otherQueries));
    }
  }
}
