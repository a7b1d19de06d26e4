package dev.marisol.testbed.fault;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.tier.Metric;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The latest metrics of each node of this host. Confined to the runner's event loop. */
public final class LatestSamples {
  /** Store replicas report every 100 ms, so an older sample is from one that has stopped. */
  private static final long MAX_REPLICA_SAMPLE_AGE_NANOS = 1_000_000_000L;

  private final EventLoop loop;
  private final Map<Integer, Sample> samplesByNode = new TreeMap<>();
  private final Map<Integer, Sample> recoveredSamplesByNode = new HashMap<>();
  private final Map<Integer, Long> firstSampleNanosByNode = new HashMap<>();

  /**
   * One reading of a node's metrics.
   *
   * @param nanoTime when the values were read, on the clock of the runner's event loop
   * @param incarnation any number that changes when the node restarts
   * @param values in the order of {@link Metric#values()}
   */
  @SuppressWarnings("ArrayRecordComponent") // Samples are never compared, and boxing is costly.
  public record Sample(int node, long incarnation, long nanoTime, long[] values) {
    @SuppressWarnings("EnumOrdinal") // The order of values is defined by the ordinals.
    public long getValue(Metric metric) {
      return values[metric.ordinal()];
    }
  }

  public LatestSamples(EventLoop loop) {
    this.loop = loop;
  }

  public void addSample(Sample sample) {
    samplesByNode.put(sample.node(), sample);
    firstSampleNanosByNode.putIfAbsent(sample.node(), sample.nanoTime());
    Sample recovered = recoveredSamplesByNode.get(sample.node());
    if (sample.getValue(Metric.STORE_DIRECTORY_CONFLICT) != 0) {
      recoveredSamplesByNode.remove(sample.node());
    } else if (sample.getValue(Metric.STORE_RECOVERING) == 0) {
      recoveredSamplesByNode.put(sample.node(), sample);
    } else if (recovered != null && hasOlderFiles(sample, recovered)) {
      recoveredSamplesByNode.remove(sample.node());
    }
  }

  /**
   * An older copy can be larger, since each snapshot shortens the log. The same files can show
   * fewer bookings, since a commit is recorded only with the next write.
   */
  private static boolean hasOlderFiles(Sample sample, Sample recovered) {
    long addedBytes =
        sample.getValue(Metric.STORE_DISK_BYTES) - recovered.getValue(Metric.STORE_DISK_BYTES);
    return addedBytes < 0
        || (addedBytes > 0
            && sample.getValue(Metric.STORE_BOOKINGS) < recovered.getValue(Metric.STORE_BOOKINGS));
  }

  /**
   * Returns whether a replica was caught up at some time after {@code nanoTime}, and has not since
   * started on older or foreign files.
   */
  boolean hasRecoveredAfter(int node, long nanoTime) {
    Sample recovered = recoveredSamplesByNode.get(node);
    return recovered != null && recovered.nanoTime() > nanoTime;
  }

  /** Returns whether a node had reported by {@code nanoTime}, even if it has ended since. */
  public boolean hasReportedBy(int node, long nanoTime) {
    Long firstNanos = firstSampleNanosByNode.get(node);
    return firstNanos != null && firstNanos <= nanoTime;
  }

  /** Forgets a node whose process has ended. */
  public void removeSample(int node) {
    samplesByNode.remove(node);
  }

  /** Returns one sample for each node that has reported, in node order. */
  public Collection<Sample> getSamples() {
    return Collections.unmodifiableCollection(samplesByNode.values());
  }

  /** Returns the latest sample of a store replica, unless it has stopped reporting. */
  public Optional<Sample> findRecentSample(int node) {
    return Optional.ofNullable(samplesByNode.get(node))
        .filter(sample -> loop.nanoTime() - sample.nanoTime() <= MAX_REPLICA_SAMPLE_AGE_NANOS);
  }
}
