package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.samples.ClusterSamples;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Orders the samples of the replicas that are in several logs. A repair moves a replica to another
 * host, and the first generator host has copies in case a log is lost or cut short.
 */
final class ReplicaSamples {
  private record ReplicaProcess(int host, long incarnation) {}

  private record Sample(ReplicaProcess process, Event event) {}

  private record SeriesKey(int node, Class<?> type) {}

  private final Set<Integer> nodes;
  private final Map<SeriesKey, List<Sample>> samplesBySeries = new HashMap<>();

  ReplicaSamples(Set<Integer> nodes) {
    this.nodes = nodes;
  }

  /** Keeps {@code event} from the log of {@code host}, if it is a sample of one of the nodes. */
  boolean keepSample(int host, Event event) {
    if (event instanceof Event.SampleCopied copy) {
      return keepSample(copy.host(), copy.sample());
    }
    if (event instanceof Event.NodeSample sample) {
      return keepSample(sample.node(), new ReplicaProcess(host, sample.incarnation()), event);
    }
    return event instanceof Event.ProcessSample sample
        && keepSample(sample.node(), new ReplicaProcess(host, sample.incarnation()), event);
  }

  private boolean keepSample(int node, ReplicaProcess process, Event event) {
    return nodes.contains(node)
        && samplesBySeries
            .computeIfAbsent(new SeriesKey(node, event.getClass()), unused -> new ArrayList<>())
            .add(new Sample(process, event));
  }

  /**
   * Adds the samples in time order. A replica that was cut off runs on after its repair, and its
   * samples end where those of its successor begin.
   */
  void addSamplesTo(ClusterSamples target) {
    for (List<Sample> samples : samplesBySeries.values()) {
      samples.sort(Comparator.comparingLong(sample -> sample.event().timeNanos()));
      Map<ReplicaProcess, Integer> ordinalsByProcess = new HashMap<>();
      for (Sample sample : samples) {
        ordinalsByProcess.putIfAbsent(sample.process(), ordinalsByProcess.size());
        int latestOrdinal = ordinalsByProcess.size() - 1;
        if (ordinalsByProcess.getOrDefault(sample.process(), 0) == latestOrdinal) {
          target.addEvent(withIncarnation(sample.event(), latestOrdinal));
        }
      }
    }
  }

  /** Processes on different hosts can have the same incarnation. */
  private static Event withIncarnation(Event event, long incarnation) {
    if (event instanceof Event.ProcessSample sample) {
      return new Event.ProcessSample(
          sample.timeNanos(),
          sample.node(),
          incarnation,
          sample.cpuNanos(),
          sample.residentBytes());
    }
    Event.NodeSample sample = (Event.NodeSample) event;
    return new Event.NodeSample(sample.timeNanos(), sample.node(), incarnation, sample.values());
  }
}
