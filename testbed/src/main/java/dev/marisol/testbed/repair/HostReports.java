package dev.marisol.testbed.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.repair.RepairReport.MemberSilence;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The latest {@link RepairReport} of each host. Confined to the runner's event loop. */
final class HostReports {
  /** A host without a report for this long takes no replica, and its silences no longer count. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record ReceivedReport(RepairReport report, long arrivalNanos) {}

  private final Topology topology;
  private final EventLoop loop;
  private final Map<Integer, ReceivedReport> reportsByHost = new TreeMap<>();

  HostReports(Topology topology, EventLoop loop) {
    this.topology = topology;
    this.loop = loop;
  }

  void recordReport(int host, RepairReport report) {
    reportsByHost.put(host, new ReceivedReport(report, loop.nanoTime()));
  }

  Map<Integer, RepairReport> listRecentReports() {
    Map<Integer, RepairReport> reports = new TreeMap<>();
    reportsByHost.forEach(
        (host, received) -> {
          if (loop.nanoTime() - received.arrivalNanos() < TIMEOUT_NANOS) {
            reports.put(host, received.report());
          }
        });
    return reports;
  }

  /** Returns the hosts with room, except those with a learner that {@code isExcluded} accepts. */
  List<Integer> listHostsWithRoom(Predicate<Integer> isExcluded) {
    return listRecentReports().entrySet().stream()
        .filter(entry -> entry.getValue().hasRoom())
        .filter(
            entry ->
                entry.getValue().learnerGenerationsByNode().keySet().stream().noneMatch(isExcluded))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the longest silence that a leader of the shard of {@code node} has lately reported. */
  Optional<MemberSilence> findSilence(int node) {
    return listRecentReports().values().stream()
        .flatMap(report -> report.silences().stream())
        .filter(silence -> topology.getShard(silence.node()) == topology.getShard(node))
        .findFirst();
  }
}
