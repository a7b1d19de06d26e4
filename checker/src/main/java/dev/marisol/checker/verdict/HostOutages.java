package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Event.HostReturned;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.verdict.RunEvents.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that a run lost, as the first generator host with a complete log saw them, or else the
 * first other one. Both sides of a partition lose each other, and riders are on the side of the
 * generators.
 */
final class HostOutages {
  /** The nodes of a host can end this long before its runner's last message. */
  private static final long SHUTDOWN_NANOS = Nanos.SECOND;

  private record Outage(Event.HostLost start, @Nullable HostReturned end) {}

  private final List<Host> hosts;
  private final List<Outage> outages = new ArrayList<>();

  HostOutages(List<Host> hosts) {
    this.hosts = hosts;
    hosts.stream()
        .filter(host -> host.logProblem() == null && host.startNanos() == 0)
        .min(
            Comparator.comparing(
                    (Host host) -> host.findEvents(Event.HistoryClosed.class).isEmpty())
                .thenComparingInt(Host::index))
        .ifPresent(observer -> observer.events().forEach(this::addEvent));
  }

  private void addEvent(Event event) {
    if (event instanceof Event.HostLost lost) {
      outages.add(new Outage(lost, null));
    } else if (event instanceof HostReturned returned) {
      outages.replaceAll(
          outage ->
              outage.start().host() == returned.host() && outage.end() == null
                  ? new Outage(outage.start(), returned)
                  : outage);
    }
  }

  /** Returns a fault for each outage that began before {@code endNanos}. */
  List<Fault> listFaults(long endNanos) {
    return outages.stream()
        .filter(outage -> outage.start().timeNanos() < endNanos)
        .map(outage -> createFault(outage, endNanos))
        .toList();
  }

  /** A return prolongs the run, unless it comes too late for that. It is then disregarded. */
  private static Fault createFault(Outage outage, long endNanos) {
    Event.HostLost start = outage.start();
    HostReturned end = outage.end();
    FaultType type = FaultType.KILL;
    long removalNanos = start.timeNanos();
    boolean damagedDisk = false;
    if (end != null && end.timeNanos() < endNanos - RunEvents.PERIOD_NANOS) {
      type = end.restarted() ? FaultType.RESTART : FaultType.EXTERNAL;
      removalNanos = Math.max(removalNanos, end.timeNanos());
      damagedDisk = end.emptyDisks();
    }
    return new Fault(
        type,
        Fault.formatHost(start.host()),
        start.nodes(),
        List.of(),
        start.timeNanos(),
        removalNanos,
        1,
        0,
        damagedDisk);
  }

  /**
   * Drops a lost host's partial record of the schedule, which every other host has whole, and the
   * deaths that were part of its loss.
   */
  Host filterEvents(Host host) {
    if (!hasOutage(host.index(), outage -> true)) {
      return host;
    }
    List<Event> events =
        host.events().stream()
            .filter(
                event ->
                    event instanceof Event.ProcessDied
                        ? !isPartOfLoss(host, event.timeNanos())
                        : !isScheduleEvent(event))
            .toList();
    return new Host(host.index(), host.startNanos(), events, host.logProblem());
  }

  private boolean isPartOfLoss(Host host, long timeNanos) {
    return hasOutage(
        host.index(), outage -> Math.abs(outage.start().timeNanos() - timeNanos) <= SHUTDOWN_NANOS);
  }

  private static boolean isScheduleEvent(Event event) {
    return event instanceof Event.FaultStarted
        || event instanceof Event.FaultEnded
        || event instanceof Event.ActionStarted
        || event instanceof Event.ActionEnded;
  }

  /** Returns why logs are missing or incomplete although their runners were not lost. */
  List<String> findLogProblems(int hostCount) {
    List<String> problems = new ArrayList<>();
    int missingCount = 0;
    for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
      int index = hostIndex;
      if (hasOutage(index, outage -> outage.end() == null)) {
        continue;
      }
      Optional<Host> lastRunner =
          hosts.stream().filter(host -> host.index() == index).reduce((earlier, later) -> later);
      lastRunner.map(Host::logProblem).ifPresent(problems::add);
      missingCount += lastRunner.isEmpty() ? 1 : 0;
    }
    if (missingCount > 0) {
      problems.add(
          "only %d of %d hosts' directories were given"
              .formatted(hosts.stream().map(Host::index).distinct().count(), hostCount));
    }
    return problems;
  }

  private boolean hasOutage(int hostIndex, Predicate<Outage> condition) {
    return outages.stream()
        .anyMatch(outage -> outage.start().host() == hostIndex && condition.test(outage));
  }
}
