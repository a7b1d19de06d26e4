package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultLog;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.Repairs;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event logs of all hosts of one run, merged.
 *
 * @param endNanos the end of the measured period; in a truncated log, the time of its last event
 * @param faults those of the schedule, and the outages of lost hosts
 * @param hosts for each runner, its events other than node and process samples
 * @param logProblems which logs are missing or damaged
 */
public record RunEvents(
    RunDescription run,
    long endNanos,
    List<Fault> faults,
    List<Action> actions,
    ClusterSamples samples,
    List<Host> hosts,
    List<String> logProblems) {

  /** The length of the pre-trigger period and of the final period. */
  public static final long PERIOD_NANOS = 10 * Nanos.SECOND;

  /**
   * The events of one runner.
   *
   * @param startNanos when it rejoined the run, or 0
   * @param logProblem why its log is incomplete, if it is
   */
  public record Host(int index, long startNanos, List<Event> events, @Nullable String logProblem) {
    public <T extends Event> List<T> findEvents(Class<T> type) {
      return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  /** Reads {@code logs}, which are from distinct runners of one run, in {@link EventLog#ORDER}. */
  public static RunEvents readLogs(List<EventLog> logs) throws IOException {
    RunDescription run = logs.get(0).run();
    ClusterSamples loggedSamples = new ClusterSamples(run);
    List<Host> recordedHosts = new ArrayList<>();
    long[] lastEventNanos = {0};
    for (EventLog log : logs) {
      recordedHosts.add(
          readHost(
              log,
              event -> {
                lastEventNanos[0] = Math.max(lastEventNanos[0], event.timeNanos());
                loggedSamples.addEvent(event);
              }));
    }
    HostOutages outages = new HostOutages(recordedHosts);
    Set<Integer> replicas =
        run.hostCount() > 1 ? findMovedOrLostReplicas(run, recordedHosts) : Set.of();
    ClusterSamples samples =
        replicas.isEmpty() ? loggedSamples : readSamplesInOrder(logs, replicas);
    List<Host> hosts = recordedHosts.stream().map(outages::filterEvents).toList();
    long endNanos =
        findEvents(hosts, Event.RunEnded.class).stream()
            .mapToLong(Event::timeNanos)
            .min()
            .orElse(lastEventNanos[0]);
    List<Action> actions =
        Action.mergeEvents(
            findEvents(hosts, Event.ActionStarted.class),
            findEvents(hosts, Event.ActionEnded.class));
    FaultLog faultLog = new FaultLog();
    hosts.forEach(host -> host.events().forEach(faultLog::addEvent));
    List<Fault> faults =
        Stream.concat(faultLog.getFaults().stream(), outages.listFaults(endNanos).stream())
            .sorted(Comparator.comparingLong(Fault::startNanos))
            .toList();
    return new RunEvents(
        run,
        Math.max(0, endNanos),
        faults,
        actions,
        samples,
        hosts,
        outages.findLogProblems(run.hostCount()));
  }

  private static Set<Integer> findMovedOrLostReplicas(RunDescription run, List<Host> hosts) {
    return Stream.concat(
            findEvents(hosts, Event.ReplicaMoved.class).stream().map(Event.ReplicaMoved::node),
            findEvents(hosts, Event.HostLost.class).stream().flatMap(lost -> lost.nodes().stream()))
        .filter(node -> run.nodes().get(node).tier() == RunDescription.Tier.STORE)
        .collect(Collectors.toSet());
  }

  /** Reads the logs again, and holds only the samples of {@code replicas} in memory meanwhile. */
  private static ClusterSamples readSamplesInOrder(List<EventLog> logs, Set<Integer> replicas)
      throws IOException {
    ClusterSamples samples = new ClusterSamples(logs.get(0).run());
    ReplicaSamples replicaSamples = new ReplicaSamples(replicas);
    for (EventLog log : logs) {
      readHost(
          log,
          event -> {
            if (!replicaSamples.keepSample(log.hostIndex(), event)) {
              samples.addEvent(event);
            }
          });
    }
    replicaSamples.addSamplesTo(samples);
    return samples;
  }

  private static Host readHost(EventLog log, Consumer<Event> listener) throws IOException {
    List<Event> events = new ArrayList<>();
    String problem = null;
    try {
      log.readEvents(
          listener.andThen(
              event -> {
                if (!(event instanceof Event.NodeSample
                    || event instanceof Event.SampleCopied
                    || event instanceof Event.ProcessSample)) {
                  events.add(event);
                }
              }));
      if (events.stream().noneMatch(Event.RunEnded.class::isInstance)) {
        problem = log.file() + " is truncated: it has no run_ended event";
      }
    } catch (HistoryFormatException e) {
      problem = String.valueOf(e.getMessage());
    }
    return new Host(log.hostIndex(), log.startNanos(), events, problem);
  }

  /** Returns the events of one type from all hosts. */
  public <T extends Event> List<T> findEvents(Class<T> type) {
    return findEvents(hosts, type);
  }

  private static <T extends Event> List<T> findEvents(List<Host> hosts, Class<T> type) {
    return hosts.stream().flatMap(host -> host.findEvents(type).stream()).toList();
  }

  /**
   * Returns whether the load went on after {@link #endNanos}. The requests and journeys that
   * started in this tail count only for the safety promises.
   */
  public boolean hasLoadTail() {
    return !findEvents(Event.LoadStopped.class).isEmpty();
  }

  /** Returns the time from which arrivals belong to the tail of the load. */
  public long getTailStartNanos() {
    return hasLoadTail() ? endNanos : Long.MAX_VALUE;
  }

  public Repairs findRepairs() {
    return new Repairs(findEvents(Event.ReplicaMoved.class));
  }

  /**
   * Returns the faults, as far as no repair has ended them, and the restarts by an operator,
   * ordered by their start.
   */
  public List<Fault> listFaultsAndRestarts() {
    Repairs repairs = findRepairs();
    return Stream.concat(
            faults.stream().flatMap(fault -> repairs.splitFault(fault).stream()),
            actions.stream()
                .filter(action -> !action.restartedNodes().isEmpty())
                .map(Action::toRestart))
        .sorted(Comparator.comparingLong(Fault::startNanos))
        .toList();
  }

  /** Returns the stated trigger, or else the span of the faults and the rate profile's changes. */
  public Interval getTrigger() {
    RunDescription.ScheduledTrigger scheduled = run.scheduledTrigger();
    List<Interval> parts = new ArrayList<>();
    if (scheduled != null) {
      parts.add(new Interval(scheduled.startNanos(), scheduled.endNanos()));
    }
    if (scheduled == null || !scheduled.explicit()) {
      faults.forEach(fault -> parts.add(new Interval(fault.startNanos(), fault.endNanos())));
    }
    long startNanos =
        Math.max(0, parts.stream().mapToLong(Interval::startNanos).min().orElse(PERIOD_NANOS));
    long lastEndNanos = parts.stream().mapToLong(Interval::endNanos).max().orElse(PERIOD_NANOS);
    return new Interval(startNanos, Math.max(startNanos, Math.min(lastEndNanos, endNanos)));
  }

  /** Returns the recovery window, which starts when the trigger and the last action have ended. */
  public Interval getRecoveryWindow() {
    long startNanos =
        actions.stream().mapToLong(Action::endNanos).reduce(getTrigger().endNanos(), Math::max);
    return new Interval(startNanos, startNanos + run.recoveryWindowNanos());
  }

  public Interval getPreTriggerPeriod() {
    return Interval.createEndingAt(getTrigger().startNanos(), PERIOD_NANOS);
  }

  /** Returns the pre-trigger period, or the end of a run that stopped before its trigger. */
  public Interval getUntriggeredPeriod() {
    boolean isTriggerKnown =
        !faults.isEmpty() || run.scheduledTrigger() != null || run.faultCount() == 0;
    return Interval.createEndingAt(
        isTriggerKnown ? Math.min(endNanos, getTrigger().startNanos()) : endNanos, PERIOD_NANOS);
  }

  /** Returns the time from the end of the recovery window to the end of the run. */
  public Interval getPeriodAfterRecoveryWindow() {
    return new Interval(Math.min(getRecoveryWindow().endNanos(), endNanos), endNanos);
  }

  public Interval getFinalPeriod() {
    return Interval.createEndingAt(endNanos, PERIOD_NANOS);
  }
}
