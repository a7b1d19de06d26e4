package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultLog;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The event logs of all hosts of one run, merged.
 *
 * @param endNanos the end of the measured period; in a truncated log, the time of its last event
 * @param hosts for each host, its events other than node and process samples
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

  /** The events of one host. */
  public record Host(int index, List<Event> events) {
    public <T extends Event> List<T> findEvents(Class<T> type) {
      return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  /** Reads {@code logs}, which are from distinct hosts of one run. */
  public static RunEvents readLogs(List<EventLog> logs) throws IOException {
    RunDescription run = logs.get(0).run();
    ClusterSamples samples = new ClusterSamples(run);
    FaultLog faultLog = new FaultLog();
    List<Host> hosts = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    long[] lastEventNanos = {0};
    for (EventLog log : logs) {
      Host host = new Host(log.hostIndex(), new ArrayList<>());
      hosts.add(host);
      try {
        log.readEvents(
            event -> {
              lastEventNanos[0] = Math.max(lastEventNanos[0], event.timeNanos());
              samples.addEvent(event);
              faultLog.addEvent(event);
              if (!(event instanceof Event.NodeSample || event instanceof Event.ProcessSample)) {
                host.events().add(event);
              }
            });
        if (host.findEvents(Event.RunEnded.class).isEmpty()) {
          problems.add(log.file() + " is truncated: it has no run_ended event");
        }
      } catch (HistoryFormatException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    if (logs.size() < run.hostCount()) {
      problems.add(
          "only %d of %d hosts' directories were given".formatted(logs.size(), run.hostCount()));
    }
    long endNanos =
        findEvents(hosts, Event.RunEnded.class).stream()
            .mapToLong(Event::timeNanos)
            .min()
            .orElse(lastEventNanos[0]);
    List<Action> actions =
        Action.mergeEvents(
            findEvents(hosts, Event.ActionStarted.class),
            findEvents(hosts, Event.ActionEnded.class));
    return new RunEvents(
        run, Math.max(0, endNanos), faultLog.getFaults(), actions, samples, hosts, problems);
  }

  /** Returns the events of one type from all hosts. */
  public <T extends Event> List<T> findEvents(Class<T> type) {
    return findEvents(hosts, type);
  }

  private static <T extends Event> List<T> findEvents(List<Host> hosts, Class<T> type) {
    return hosts.stream().flatMap(host -> host.findEvents(type).stream()).toList();
  }

  /** Returns the faults and the restarts by an operator, ordered by their start. */
  public List<Fault> listFaultsAndRestarts() {
    return Stream.concat(
            faults.stream(),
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

  /** Returns the time from the end of the recovery window to the end of the run. */
  public Interval getPeriodAfterRecoveryWindow() {
    return new Interval(Math.min(getRecoveryWindow().endNanos(), endNanos), endNanos);
  }

  public Interval getFinalPeriod() {
    return Interval.createEndingAt(endNanos, PERIOD_NANOS);
  }
}
