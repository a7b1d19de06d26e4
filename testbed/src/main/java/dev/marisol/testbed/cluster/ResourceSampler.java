package dev.marisol.testbed.cluster;

import dev.marisol.checker.events.Event;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Records the CPU and memory of each node and of the host, and the host's packets, once a second.
 * The host has no more to spare than this process's control groups.
 */
final class ResourceSampler {
  private static final long INTERVAL_MILLIS = 1000;
  private static final double MIN_STOLEN_SHARE = 0.1;

  private final ProcessGroup group;
  private final Supplier<Map<Integer, Long>> pidsByNode;

  ResourceSampler(ProcessGroup group, Supplier<Map<Integer, Long>> pidsByNode) {
    this.group = group;
    this.pidsByNode = pidsByNode;
  }

  /** Samples until the thread is interrupted. */
  void runSampling() throws IOException, InterruptedException {
    ProcFiles.CpuTimes previous = ProcFiles.readCpuTimes();
    ProcFiles.NetworkCounts network = ProcFiles.readNetworkCounts();
    ControlGroups controlGroups = ControlGroups.findOwnGroups();
    while (true) {
      pidsByNode.get().forEach(this::sampleProcess);
      Thread.sleep(INTERVAL_MILLIS);
      ProcFiles.CpuTimes current = ProcFiles.readCpuTimes();
      double totalNanos = (double) Math.max(1, current.totalNanos() - previous.totalNanos());
      double utilization =
          Math.max(
              (double) (current.busyNanos() - previous.busyNanos()) / totalNanos,
              controlGroups.measureThrottledShare());
      double stolenShare = (double) (current.stolenNanos() - previous.stolenNanos()) / totalNanos;
      long availableBytes =
          Math.min(ProcFiles.readAvailableMemoryBytes(), controlGroups.readAvailableMemoryBytes());
      recordEvent(time -> new Event.HostSample(time, Math.min(1, utilization), availableBytes));
      if (stolenShare >= MIN_STOLEN_SHARE) {
        recordEvent(time -> new Event.StealSample(time, stolenShare));
      }
      previous = current;
      network = sampleNetwork(network);
    }
  }

  /** Records the increase since {@code previous}, and returns the new counts. */
  private ProcFiles.NetworkCounts sampleNetwork(ProcFiles.NetworkCounts previous)
      throws IOException {
    ProcFiles.NetworkCounts current = ProcFiles.readNetworkCounts();
    Map<String, Long> packetsByInterface = new TreeMap<>(current.packetsByInterface());
    packetsByInterface.replaceAll(
        (name, count) -> count - previous.packetsByInterface().getOrDefault(name, count));
    packetsByInterface.values().removeIf(count -> count <= 0);
    recordEvent(
        time ->
            new Event.NetworkSample(
                time,
                packetsByInterface,
                current.sentSegments() - previous.sentSegments(),
                current.retransmittedSegments() - previous.retransmittedSegments()));
    return current;
  }

  private void sampleProcess(int node, long pid) {
    try {
      long residentBytes = ProcFiles.readResidentBytes(pid);
      long cpuNanos = ProcFiles.readCpuNanos(pid);
      recordEvent(time -> new Event.ProcessSample(time, node, pid, cpuNanos, residentBytes));
    } catch (IOException exited) {
      // A node that is down has no sample.
    }
  }

  private void recordEvent(LongFunction<Event> factory) {
    long nowNanos = System.nanoTime();
    group.getLoop().execute(() -> group.getRecorder().recordEventAt(nowNanos, factory));
  }
}
