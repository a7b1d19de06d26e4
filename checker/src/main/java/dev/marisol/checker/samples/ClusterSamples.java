package dev.marisol.checker.samples;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The samples of all nodes of a run. Not thread-safe. A ratio with no data is NaN. */
public final class ClusterSamples {
  private final RunDescription run;
  private final Map<Tier, List<Integer>> nodesByTier = new EnumMap<>(Tier.class);
  private final Map<SampledMetric, Column> columns = new EnumMap<>(SampledMetric.class);
  private final List<List<Integer>> replicasByShard;
  private final List<Series> cpuNanos;
  private final List<Series> residentBytes;
  private final NodePresence presence;

  /** One metric of every node; {@code valueIndex} is -1 if the run did not record it. */
  private record Column(int valueIndex, List<Series> seriesByNode) {}

  public ClusterSamples(RunDescription run) {
    this(run, new NodePresence(run));
  }

  private ClusterSamples(RunDescription run, NodePresence presence) {
    this.run = run;
    for (Tier tier : Tier.values()) {
      nodesByTier.put(tier, run.findNodes(tier));
    }
    List<PackedLongs> timesByNode = run.nodes().stream().map(node -> new PackedLongs()).toList();
    for (SampledMetric metric : SampledMetric.values()) {
      int valueIndex = run.metricNames().indexOf(metric.name());
      List<Series> seriesByNode =
          valueIndex < 0
              ? createSeries(run, metric.isCounter())
              : timesByNode.stream().map(times -> new Series(metric.isCounter(), times)).toList();
      columns.put(metric, new Column(valueIndex, seriesByNode));
    }
    replicasByShard =
        IntStream.range(0, run.countGroups(Tier.STORE)).mapToObj(run::findReplicas).toList();
    cpuNanos = createSeries(run, true);
    residentBytes = createSeries(run, false);
    this.presence = presence;
  }

  private static List<Series> createSeries(RunDescription run, boolean counter) {
    return run.nodes().stream().map(node -> new Series(counter)).toList();
  }

  /** Adds {@code event} if it is a node sample, a process sample or a change of presence. */
  public void addEvent(Event event) {
    long time = event.timeNanos();
    if (event instanceof Event.NodeSample sample) {
      for (Column column : columns.values()) {
        if (column.valueIndex() >= 0) {
          long value = sample.values()[column.valueIndex()];
          column.seriesByNode().get(sample.node()).addSample(time, sample.incarnation(), value);
        }
      }
    } else if (event instanceof Event.ProcessSample sample) {
      cpuNanos.get(sample.node()).addSample(time, sample.incarnation(), sample.cpuNanos());
      residentBytes.get(sample.node()).addSample(time, 0, sample.residentBytes());
    } else if (event instanceof Event.PresenceChanged change) {
      presence.addEvent(change);
    }
  }

  /** Frees the samples that no query from {@code timeNanos} onward needs. */
  public void discardBefore(long timeNanos) {
    Stream.concat(
            columns.values().stream().map(Column::seriesByNode), Stream.of(cpuNanos, residentBytes))
        .flatMap(List::stream)
        .forEach(series -> series.discardBefore(timeNanos));
  }

  /** Returns the presence of the nodes alone, which the runner records and no node reports. */
  public ClusterSamples withoutMetrics() {
    return new ClusterSamples(run, presence);
  }

  public NodePresence getPresence() {
    return presence;
  }

  /** Returns the indexes of the nodes of {@code tier}, present or not. */
  public List<Integer> getNodes(Tier tier) {
    return requireNonNull(nodesByTier.get(tier));
  }

  /** Returns the replicas of {@code shard}; none in a run without a store. */
  public List<Integer> getReplicas(int shard) {
    return replicasByShard.isEmpty() ? List.of() : replicasByShard.get(shard);
  }

  public Series getSeries(int node, SampledMetric metric) {
    return requireNonNull(columns.get(metric)).seriesByNode().get(node);
  }

  /** Returns the increase of {@code counter}, summed over {@code nodes}. */
  public double sumIncreases(List<Integer> nodes, SampledMetric counter, Interval interval) {
    double sum = 0;
    for (int node : nodes) {
      sum += getSeries(node, counter).getIncrease(interval);
    }
    return sum;
  }

  /** Returns the level of {@code gauge}, summed over {@code nodes}. */
  public long sumLevels(List<Integer> nodes, SampledMetric gauge, long timeNanos) {
    return nodes.stream().mapToLong(node -> getSeries(node, gauge).getLevel(timeNanos)).sum();
  }

  /** Returns the increase of {@code counter} per second, summed over {@code tier}. */
  public double getRate(Tier tier, SampledMetric counter, Interval interval) {
    return sumIncreases(getNodes(tier), counter, interval) / interval.getLengthSeconds();
  }

  /** Returns the share of reads that were answered from a cache. */
  public double getHitRatio(Interval interval) {
    double hits = getReadHitRate(interval);
    return hits / (hits + getRate(Tier.BOOKING, SampledMetric.READ_MISSES, interval));
  }

  /** Returns the reads per second that were answered from a cache. */
  public double getReadHitRate(Interval interval) {
    return getRate(Tier.GATEWAY, SampledMetric.READ_HITS, interval)
        + getRate(Tier.BOOKING, SampledMetric.READ_HITS, interval);
  }

  /** Returns the share of lookups that the given cache nodes could not answer. */
  public double getMissRatio(List<Integer> cacheNodes, Interval interval) {
    double misses = sumIncreases(cacheNodes, SampledMetric.CACHE_MISSES, interval);
    return misses / (misses + sumIncreases(cacheNodes, SampledMetric.CACHE_HITS, interval));
  }

  /** Returns the busy share of a tier's running nodes, or of the store's running shards. */
  public double getUtilization(Tier tier, Interval interval) {
    return getUtilization(getNodes(tier), interval);
  }

  /** Returns the highest busy share of any running shard. */
  public double getBusiestShardUtilization(Interval interval) {
    return replicasByShard.stream()
        .mapToDouble(replicas -> getUtilization(replicas, interval))
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }

  private double getUtilization(List<Integer> nodes, Interval interval) {
    long groupCount =
        nodes.stream()
            .filter(
                node -> getSeries(node, SampledMetric.BUSY_NANOS).isSampledAt(interval.endNanos()))
            .map(node -> run.nodes().get(node).group())
            .distinct()
            .count();
    double busySeconds = Nanos.toSeconds(sumIncreases(nodes, SampledMetric.BUSY_NANOS, interval));
    return groupCount == 0
        ? Double.NaN
        : Math.min(1, busySeconds / interval.getLengthSeconds() / groupCount);
  }

  /** Returns how many Raft terms began in {@code interval}, over all shards. */
  public long countElections(Interval interval) {
    return replicasByShard.stream()
        .mapToLong(
            replicas ->
                findTerm(replicas, interval.endNanos()) - findTerm(replicas, interval.startNanos()))
        .sum();
  }

  private long findTerm(List<Integer> replicas, long timeNanos) {
    return replicas.stream()
        .mapToLong(node -> getSeries(node, SampledMetric.STORE_TERM).getMaximumUntil(timeNanos))
        .max()
        .orElse(0);
  }

  /** Returns the CPU time of all node processes, or NaN if none was sampled. */
  public double sumCpuNanos(Interval interval) {
    double sum = cpuNanos.stream().mapToDouble(series -> series.getIncrease(interval)).sum();
    return sum == 0 ? Double.NaN : sum;
  }

  /** Returns the CPU that the processes of {@code tier} used together, or NaN without samples. */
  public double getCores(Tier tier, Interval interval) {
    double sum = getNodes(tier).stream().mapToDouble(node -> getCores(node, interval)).sum();
    return sum == 0 ? Double.NaN : sum;
  }

  /** Returns the CPU that the process of {@code node} used. */
  public double getCores(int node, Interval interval) {
    return Nanos.toSeconds(cpuNanos.get(node).getIncrease(interval)) / interval.getLengthSeconds();
  }

  /** Returns the resident memory of all node processes, or NaN if none was sampled. */
  public double sumResidentBytes(long timeNanos) {
    long sum = residentBytes.stream().mapToLong(series -> series.getLevel(timeNanos)).sum();
    return sum == 0 ? Double.NaN : (double) sum;
  }
}
