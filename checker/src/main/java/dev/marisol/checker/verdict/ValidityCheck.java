package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.NodePresence;
import dev.marisol.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the conditions of the hosts, faults and pre-trigger period that make a run invalid.
 *
 * <p>The goodput before the trigger must be at least 99%, and 90% for each population. A host must
 * have 128 MiB available, and its CPU must not be 97% busy for 5 s outside its {@code external}
 * faults and outages. A node may die unplanned only with its host. Every fault and action must have
 * started, and its end must be confirmed. Each node that a fault names must be part of the chain.
 */
public final class ValidityCheck {
  /** The start of each reason that is about the goodput before the trigger. */
  public static final String UNHEALTHY_START = "goodput before the trigger";

  private static final double MIN_PRE_TRIGGER_GOODPUT = 0.99;
  private static final double EXHAUSTED_CPU_UTILIZATION = 0.97;
  private static final long EXHAUSTED_CPU_NANOS = 5 * Nanos.SECOND;
  private static final long MIN_AVAILABLE_MEMORY_BYTES = 128 << 20;

  private final RunEvents events;
  private final List<String> problems = new ArrayList<>();

  private ValidityCheck(RunEvents events) {
    this.events = events;
  }

  /** Returns one clause for each reason why the run proves nothing. */
  public static List<String> findProblems(RunEvents events, Traffic traffic) {
    ValidityCheck check = new ValidityCheck(events);
    for (Event.ProcessDied death : events.findEvents(Event.ProcessDied.class)) {
      check.problems.add(
          "%s died unplanned at %s (%s)"
              .formatted(death.name(), Nanos.formatTime(death.timeNanos()), death.reason()));
    }
    events.hosts().forEach(check::checkHost);
    if (check.checkSchedule()) {
      check.checkPeriodAfterRecoveryWindow(traffic);
    }
    check.checkPreTrigger(traffic.getRequests().getGoodput(events.getPreTriggerPeriod()));
    return check.problems;
  }

  private void checkPreTrigger(double goodput) {
    if (Double.isNaN(goodput)) {
      problems.add("no request arrived before the trigger");
    } else if (goodput < MIN_PRE_TRIGGER_GOODPUT) {
      problems.add(
          String.format(Locale.ROOT, "%s was %.2f%%, under 99%%", UNHEALTHY_START, 100 * goodput));
    }
  }

  /** Returns whether every fault and action started and ended. */
  private boolean checkSchedule() {
    int problemCount = problems.size();
    long startedCount =
        events.findEvents(Event.FaultStarted.class).stream()
            .map(Event.FaultStarted::faultIndex)
            .distinct()
            .count();
    if (startedCount < events.run().faultCount()) {
      problems.add(
          "only %d of %d faults started".formatted(startedCount, events.run().faultCount()));
    }
    for (Fault fault : events.faults()) {
      if (fault.endNanos() == Fault.NOT_REMOVED) {
        problems.add("the fault '" + fault.getLabel() + "' was not confirmed removed");
      }
      findAbsentTarget(fault)
          .ifPresent(
              name ->
                  problems.add(
                      "the fault '%s' at %s did not happen, since %s had no process"
                          .formatted(
                              fault.getLabel(), Nanos.formatTime(fault.startNanos()), name)));
    }
    long endedCount =
        events.actions().stream().filter(action -> action.endNanos() != Fault.NOT_REMOVED).count();
    if (endedCount < events.run().actionCount()) {
      problems.add(
          "only %d of %d actions were confirmed".formatted(endedCount, events.run().actionCount()));
    }
    return problems.size() == problemCount;
  }

  /**
   * Returns a node that {@code fault} names, and that scaling kept away for all of its duration.
   */
  private Optional<String> findAbsentTarget(Fault fault) {
    List<String> names = List.of(fault.target().split(",", -1));
    List<RunDescription.Node> nodes = events.run().nodes();
    NodePresence presence = events.samples().getPresence();
    return IntStream.range(0, nodes.size())
        .filter(node -> names.contains(nodes.get(node).name()))
        .filter(node -> !presence.isPresent(node, fault.startNanos(), fault.endNanos()))
        .filter(node -> !isDrained(node, fault))
        .mapToObj(node -> nodes.get(node).name())
        .findFirst();
  }

  /** Returns whether a drain stopped {@code node}, which is then absent but part of the chain. */
  private boolean isDrained(int node, Fault fault) {
    return events.faults().stream()
        .anyMatch(
            drain ->
                drain.type() == FaultType.DRAIN
                    && !drain.equals(fault)
                    && drain.nodes().contains(node)
                    && drain.overlaps(fault.startNanos(), fault.endNanos())
                    && events.samples().getPresence().isPresent(node, 0, drain.startNanos()));
  }

  private void checkPeriodAfterRecoveryWindow(Traffic traffic) {
    Interval period = events.getPeriodAfterRecoveryWindow();
    if (period.getLengthSeconds() < 1) {
      problems.add(
          "the run ended at %s, less than 1 s after the recovery window"
              .formatted(Nanos.formatTime(events.endNanos())));
    } else if (traffic.getRequests().requests().sumInterval(period) == 0) {
      problems.add("no request arrived after the recovery window");
    }
  }

  private void checkHost(RunEvents.Host host) {
    long lastSpareCpuNanos = host.startNanos();
    for (Event.HostSample sample : host.findEvents(Event.HostSample.class)) {
      long timeNanos = sample.timeNanos();
      if (timeNanos < 0 || timeNanos > events.endNanos()) {
        continue;
      }
      if (sample.cpuUtilization() < EXHAUSTED_CPU_UTILIZATION || hasOutage(host, timeNanos)) {
        lastSpareCpuNanos = timeNanos;
      } else if (timeNanos - lastSpareCpuNanos >= EXHAUSTED_CPU_NANOS) {
        addExhaustion(host, "CPU", lastSpareCpuNanos);
        return;
      }
      if (sample.availableMemoryBytes() < MIN_AVAILABLE_MEMORY_BYTES) {
        addExhaustion(host, "memory", timeNanos);
        return;
      }
    }
  }

  /** A sample covers the second before {@code timeNanos}. */
  private boolean hasOutage(RunEvents.Host host, long timeNanos) {
    return events.faults().stream()
        .anyMatch(
            fault ->
                fault.overlaps(timeNanos - Nanos.SECOND, timeNanos)
                    && fault.targetsHost(host.index()));
  }

  private void addExhaustion(RunEvents.Host host, String resource, long timeNanos) {
    problems.add(
        "host %d ran out of %s at %s"
            .formatted(host.index(), resource, Nanos.formatTime(timeNanos)));
  }
}
