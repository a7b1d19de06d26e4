package dev.marisol.checker.events;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a host's event log. Times are nanoseconds from the start of the measured period, and
 * are negative during warm-up. A {@code node} is an index into {@link RunDescription#nodes}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Event.FaultStarted.class, name = "fault_started"),
  @JsonSubTypes.Type(value = Event.FaultEnded.class, name = "fault_ended"),
  @JsonSubTypes.Type(value = Event.ActionStarted.class, name = "action_started"),
  @JsonSubTypes.Type(value = Event.ActionEnded.class, name = "action_ended"),
  @JsonSubTypes.Type(value = Event.ReplicaMoved.class, name = "replica_moved"),
  @JsonSubTypes.Type(value = Event.PresenceChanged.class, name = "presence_changed"),
  @JsonSubTypes.Type(value = Event.NodeSample.class, name = "node_sample"),
  @JsonSubTypes.Type(value = Event.SampleCopied.class, name = "sample_copied"),
  @JsonSubTypes.Type(value = Event.ProcessSample.class, name = "process_sample"),
  @JsonSubTypes.Type(value = Event.HostSample.class, name = "host_sample"),
  @JsonSubTypes.Type(value = Event.StealSample.class, name = "steal_sample"),
  @JsonSubTypes.Type(value = Event.NetworkSample.class, name = "network_sample"),
  @JsonSubTypes.Type(value = Event.HostStall.class, name = "host_stall"),
  @JsonSubTypes.Type(value = Event.HostLost.class, name = "host_lost"),
  @JsonSubTypes.Type(value = Event.HostReturned.class, name = "host_returned"),
  @JsonSubTypes.Type(value = Event.ProcessDied.class, name = "process_died"),
  @JsonSubTypes.Type(value = Event.ChainDescribed.class, name = "chain_described"),
  @JsonSubTypes.Type(value = Event.ScenarioDescribed.class, name = "scenario_described"),
  @JsonSubTypes.Type(value = Event.WorkloadDescribed.class, name = "workload_described"),
  @JsonSubTypes.Type(value = Event.CpuCostsVaried.class, name = "cpu_costs_varied"),
  @JsonSubTypes.Type(value = Event.Verified.class, name = "verified"),
  @JsonSubTypes.Type(value = Event.RunFailed.class, name = "run_failed"),
  @JsonSubTypes.Type(value = Event.LoadStopped.class, name = "load_stopped"),
  @JsonSubTypes.Type(value = Event.RunEnded.class, name = "run_ended"),
  @JsonSubTypes.Type(value = Event.HistoryClosed.class, name = "history_closed")
})
public sealed interface Event {

  /** Returns when the event happened or began. */
  long timeNanos();

  /**
   * A fault began. Several hosts may each record their share of one fault.
   *
   * @param faultIndex the fault's index in the schedule
   * @param target the target as the scenario states it, for display; empty for a surge
   * @param nodes the resolved target nodes
   * @param fromNodes the resolved {@code from} of a partition or delay; empty if it has none
   * @param factor the factor of a slowdown, surge or release, the share of an error, otherwise 1
   * @param latencyNanos the latency of a delay or slow disk, otherwise 0
   * @param damagedDisk whether a restarted replica returns with a disk other than {@code keep}
   */
  record FaultStarted(
      long timeNanos,
      int faultIndex,
      FaultType type,
      String target,
      List<Integer> nodes,
      List<Integer> fromNodes,
      double factor,
      long latencyNanos,
      boolean damagedDisk)
      implements Event {
    public FaultStarted {
      nodes = List.copyOf(nodes);
      fromNodes = List.copyOf(fromNodes);
      requireNonNull(type, "type");
      requireNonNull(target, "target");
    }
  }

  /** This host confirmed the removal of a fault that it started. Optional for kill and flush. */
  record FaultEnded(long timeNanos, int faultIndex) implements Event {}

  /**
   * An operator's action began. Several hosts may each record their share of one action.
   *
   * @param label a description for display, such as {@code restart booking}
   * @param controls the control set that the action switches to, if it does
   * @param restartedNodes the nodes whose process the action restarts
   */
  record ActionStarted(
      long timeNanos,
      int actionIndex,
      String label,
      @Nullable String controls,
      List<Integer> restartedNodes)
      implements Event {
    public ActionStarted {
      restartedNodes = List.copyOf(restartedNodes);
      requireNonNull(label, "label");
    }
  }

  /** This host confirmed an action that it started, and the action's duration is over. */
  record ActionEnded(long timeNanos, int actionIndex) implements Event {}

  /**
   * Scaling or a drain is about to launch a node of this host, or has stopped it. Absent before
   * version 5 of the format.
   */
  record PresenceChanged(long timeNanos, int node, boolean present) implements Event {}

  /**
   * A repair has made {@code generation} the replica {@code node}, which ends the kills, restarts
   * and pauses of its previous machine. Every host records it. Absent before version 5 of the
   * format.
   */
  record ReplicaMoved(long timeNanos, int node, int generation) implements Event {}

  /**
   * A node's cumulative counters and its gauges. Record one shortly before time 0 as the baseline.
   *
   * @param incarnation any number that changes when the node restarts and its counters reset
   * @param values in the order of {@link RunDescription#metricNames}
   */
  @SuppressWarnings("ArrayRecordComponent") // Samples are never compared, and boxing is costly.
  record NodeSample(long timeNanos, int node, long incarnation, long[] values) implements Event {
    public NodeSample {
      requireNonNull(values, "values");
    }
  }

  /**
   * The first generator host's copy of a replica's sample on {@code host}, in case that host's log
   * is lost.
   */
  record SampleCopied(long timeNanos, int host, NodeSample sample) implements Event {
    public SampleCopied {
      requireNonNull(sample, "sample");
    }
  }

  /**
   * The operating system's view of a node's process, about once a second. Absent in a simulation.
   *
   * @param incarnation any number that changes when the node restarts, such as its pid
   * @param cpuNanos user plus system time since the process started
   */
  record ProcessSample(
      long timeNanos, int node, long incarnation, long cpuNanos, long residentBytes)
      implements Event {}

  /**
   * The load of this host, about once a second. Absent in a simulation.
   *
   * @param cpuUtilization the busy share of the usable cores since the previous sample, in [0, 1]
   */
  record HostSample(long timeNanos, double cpuUtilization, long availableMemoryBytes)
      implements Event {}

  /**
   * Follows a {@link HostSample} of a virtual machine whose hypervisor withheld much of its CPU.
   *
   * @param stolenShare the steal time's share of the usable cores since the previous sample
   */
  record StealSample(long timeNanos, double stolenShare) implements Event {}

  /**
   * The traffic of this host since the previous sample, about once a second. Absent in a
   * simulation, and before version 5 of the format.
   *
   * @param packetsByInterface sent and received together, for each interface that had any
   * @param sentSegments the TCP segments of all interfaces, without the retransmitted ones
   */
  record NetworkSample(
      long timeNanos,
      Map<String, Long> packetsByInterface,
      long sentSegments,
      long retransmittedSegments)
      implements Event {
    public NetworkSample {
      packetsByInterface = Map.copyOf(packetsByInterface);
    }
  }

  /** The idle process of this host should have woken at {@code timeNanos}, and woke later. */
  record HostStall(long timeNanos, long durationNanos) implements Event {}

  /**
   * Another host's runner has stopped replying, or was replaced by a new one.
   *
   * @param timeNanos when its last message arrived
   * @param nodes the nodes of that host
   */
  record HostLost(long timeNanos, int host, List<Integer> nodes) implements Event {
    public HostLost {
      nodes = List.copyOf(nodes);
    }
  }

  /**
   * A lost host replies again, and its nodes run.
   *
   * @param restarted whether its runner and nodes are new processes
   * @param emptyDisks whether its replicas started without their data
   */
  record HostReturned(long timeNanos, int host, boolean restarted, boolean emptyDisks)
      implements Event {}

  /**
   * Recorded once in a run of the chain, or before version 5 of the format by each host. Absent
   * before version 3.
   */
  record ChainDescribed(long timeNanos, ChainModel model) implements Event {
    public ChainDescribed {
      requireNonNull(model, "model");
    }
  }

  /**
   * Recorded by each host at the start, and again whenever the run shows a longer delay. Absent
   * before version 4 of the format.
   *
   * @param relapseDelayNanos how long after the start of the recovery window the expiry of refilled
   *     entries can still cause a relapse, or 0
   * @param riderRetryCount the attempts that a request may make after its first
   * @param ridersHedge whether riders send a further attempt while one is open
   */
  record ScenarioDescribed(
      long timeNanos, long relapseDelayNanos, int riderRetryCount, boolean ridersHedge)
      implements Event {}

  /**
   * What the riders who are not unwelcome send in a healthy run, and so needs a sample after the
   * trigger. Recorded once by each host. Absent before version 6 of the format.
   *
   * @param kinds the names of a service's requests, or {@code reads} and {@code bookings}
   * @param populations the names of those populations
   */
  record WorkloadDescribed(long timeNanos, List<String> kinds, List<String> populations)
      implements Event {
    public WorkloadDescribed {
      kinds = List.copyOf(kinds);
      populations = List.copyOf(populations);
    }
  }

  /**
   * A simulation was repeated with other CPU costs. Its time is not recorded, and is 0. Absent
   * before version 5 of the format.
   *
   * @param costFactor multiplied every cost in the repeat
   * @param verdict that of the repeat
   * @param nodeName the node that came closest to its CPU in this run
   */
  record CpuCostsVaried(long timeNanos, double costFactor, Verdict verdict, String nodeName)
      implements Event {
    public CpuCostsVaried {
      requireNonNull(verdict, "verdict");
      requireNonNull(nodeName, "nodeName");
    }
  }

  /** A node or generator ended although no fault stopped it. */
  record ProcessDied(long timeNanos, String name, String reason) implements Event {}

  /** The {@code verify} command of a user's service has exited. */
  record Verified(long timeNanos, int exitStatus) implements Event {}

  /** The run could not be completed. For a user's service, its time is not recorded, and is 0. */
  record RunFailed(long timeNanos, String reason) implements Event {
    public RunFailed {
      requireNonNull(reason, "reason");
    }
  }

  /**
   * The arrivals have stopped. They went on after the measured period, until all of its requests
   * and journeys were decided. Absent before version 6 of the format, where they stopped with it.
   */
  record LoadStopped(long timeNanos) implements Event {}

  /**
   * The run is complete.
   *
   * @param timeNanos the end of the measured period
   */
  record RunEnded(long timeNanos) implements Event {}

  /** Identifies the history that one generator of this host wrote, by the file's CRC-32C. */
  record HistoryClosed(long timeNanos, int generator, long checksum) implements Event {}
}
