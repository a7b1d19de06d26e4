package dev.marisol.checker.bound;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.Event.FaultStarted;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.Repairs;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.samples.NodePresence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * When each fault is certain to be in effect: from shortly after its start event to its scheduled
 * end. The confirmed end can be later, and depends on the controls. Immutable.
 */
final class FaultTimeline {
  /** Stands for the riders where a node index is expected. */
  static final int RIDERS = -1;

  /** The {@code factor} of one fault on one node, as in {@link FaultStarted}. */
  record Effect(Interval period, double factor) {}

  private record Entry(
      FaultStarted start,
      ChainModel.ScheduledFault schedule,
      Set<Integer> nodes,
      Set<Integer> fromNodes,
      Interval period) {
    boolean dropsMessages(int sender, int receiver) {
      return receiver != RIDERS
          && ((schedule.dropsOutbound() && isCrossing(sender, receiver))
              || (schedule.dropsInbound() && isCrossing(receiver, sender)));
    }

    boolean delaysMessages(int sender, int receiver) {
      return nodes.contains(sender) && (fromNodes.isEmpty() || fromNodes.contains(receiver));
    }

    private boolean isCrossing(int target, int other) {
      return nodes.contains(target)
          && (fromNodes.isEmpty() ? !nodes.contains(other) : fromNodes.contains(other));
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final RunDescription run;
  private final Repairs repairs;
  private final long lagNanos;
  private final long startupNanos;
  private final NodePresence presence;

  FaultTimeline(
      RunDescription run,
      List<FaultStarted> starts,
      Repairs repairs,
      ChainModel model,
      NodePresence presence) {
    this.presence = presence;
    startupNanos = model.startupNanos();
    this.run = run;
    this.repairs = repairs;
    lagNanos = model.faultLagNanos();
    var startsByIndex =
        starts.stream()
            .collect(
                Collectors.groupingBy(FaultStarted::faultIndex, TreeMap::new, Collectors.toList()));
    for (List<FaultStarted> shares : startsByIndex.values()) {
      FaultStarted start = shares.get(0);
      ChainModel.ScheduledFault schedule = model.faults().get(start.faultIndex());
      var times = shares.stream().mapToLong(FaultStarted::timeNanos).summaryStatistics();
      long endNanos =
          switch (start.type()) {
            case KILL -> Fault.NOT_REMOVED;
            case RESTART -> times.getMin() + schedule.durationNanos() + model.startupNanos();
            default -> times.getMin() + schedule.durationNanos();
          };
      // A factor under 1 is a speedup, so its longest possible period is the safe one.
      boolean isSpeedup = start.type() == FaultType.SLOWDOWN && start.factor() < 1;
      entries.add(
          new Entry(
              start,
              schedule,
              Set.copyOf(start.nodes()),
              Set.copyOf(start.fromNodes()),
              isSpeedup
                  ? new Interval(Long.MIN_VALUE / 2, Fault.NOT_REMOVED)
                  : new Interval(times.getMax() + lagNanos, endNanos)));
    }
  }

  /**
   * Returns the periods in which {@code node} is down, paused or in its start-up gate, ordered by
   * start.
   */
  List<Interval> listStops(int node) {
    return sortPeriods(
        Stream.concat(
            listProcessStops(node).stream(),
            listPeriods(node, FaultType.RESTART).stream()
                .map(restart -> new Interval(restart.endNanos(), findRejoin(node, restart)))));
  }

  /**
   * A restarted replica may have lost data, so it must first hear from a majority of others. It
   * does not wait for one whose process ended earlier, which the rest may have excluded.
   */
  private long findRejoin(int node, Interval restart) {
    long startNanos = restart.endNanos();
    if (node == RIDERS || run.nodes().get(node).tier() != RunDescription.Tier.STORE) {
      return startNanos;
    }
    List<Integer> replicas = run.findReplicas(run.nodes().get(node).group());
    return replicas.stream()
        .filter(other -> other != node)
        .mapToLong(
            other ->
                listDowntimes(other).stream()
                        .anyMatch(
                            downtime -> downtime.startNanos() - lagNanos < restart.startNanos())
                    ? startNanos
                    : Link.skipOutages(listProcessStops(other), startNanos))
        .sorted()
        .skip(replicas.size() / 2)
        .findFirst()
        .orElse(startNanos);
  }

  private List<Interval> listProcessStops(int node) {
    return sortPeriods(
        Stream.concat(listDowntimes(node).stream(), listPeriods(node, FaultType.PAUSE).stream()));
  }

  /** Returns the periods in which {@code node} refuses connections, ordered by start. */
  List<Interval> listDowntimes(int node) {
    Stream<Interval> absences =
        node == RIDERS
            ? Stream.empty()
            : presence.listAbsences(node).stream()
                .map(
                    absence ->
                        new Interval(
                            absence.startNanos() + lagNanos,
                            Math.min(Fault.NOT_REMOVED, absence.endNanos() + startupNanos)));
    return sortPeriods(
        Stream.concat(listPeriods(node, FaultType.KILL, FaultType.RESTART).stream(), absences));
  }

  /**
   * Returns when each flush of all cache and booking nodes took effect, ordered by start. A stopped
   * node, or a fault that holds up a reply, could keep entries past it.
   *
   * @param gatewayCaches whether the flush must also include every gateway
   */
  List<Interval> listCompleteFlushes(boolean gatewayCaches) {
    List<Integer> holders = new ArrayList<>(run.findNodes(RunDescription.Tier.CACHE));
    holders.addAll(run.findNodes(RunDescription.Tier.BOOKING));
    if (gatewayCaches) {
      holders.addAll(run.findNodes(RunDescription.Tier.GATEWAY));
    }
    return sortPeriods(
        streamEntries(FaultType.FLUSH)
            .filter(flush -> flush.nodes().containsAll(holders))
            // A flush has no duration, so its scheduled end precedes its certain start.
            .map(
                flush ->
                    new Interval(
                        /* startNanos= */ flush.period().endNanos(),
                        /* endNanos= */ flush.period().startNanos()))
            .filter(this::isUndisturbed));
  }

  private boolean isUndisturbed(Interval flush) {
    return Stream.of(FaultType.PAUSE, FaultType.DELAY, FaultType.PARTITION)
        .flatMap(this::streamEntries)
        .noneMatch(
            entry ->
                entry.start().timeNanos() <= flush.endNanos()
                    && entry.period().endNanos()
                            + entry.start().latencyNanos()
                            + run.riderTimeoutNanos()
                        >= flush.startNanos());
  }

  List<Effect> listEffects(FaultType type, int node) {
    return streamEntries(type, node)
        .map(entry -> new Effect(getPeriodAt(entry, node), entry.start().factor()))
        .toList();
  }

  /** Returns the link of a message that an {@code error} fault does not fail. */
  Link createLink(int sender, int receiver) {
    return createLink(sender, receiver, Stream.empty());
  }

  Link createRequestLink(int sender, int receiver) {
    return createLink(
        sender,
        receiver,
        listEffects(FaultType.ERROR, receiver).stream()
            .filter(errors -> errors.factor() >= 1)
            .map(Effect::period));
  }

  private Link createLink(int sender, int receiver, Stream<Interval> receiverFailures) {
    List<Interval> stops = listStops(sender);
    Stream<Interval> partitions =
        streamEntries(FaultType.PARTITION)
            .filter(entry -> sender != RIDERS && entry.dropsMessages(sender, receiver))
            .map(entry -> getPeriodAt(entry, sender));
    return new Link(
        stops,
        listDelays(
            streamEntries(FaultType.DELAY).filter(entry -> entry.delaysMessages(sender, receiver)),
            sender),
        sortPeriods(Stream.concat(stops.stream(), partitions)),
        sortPeriods(Stream.concat(listStops(receiver).stream(), receiverFailures)));
  }

  /** Returns the route of one disk sync of {@code replica}. */
  Link createSync(int replica) {
    return new Link(
        List.of(),
        listDelays(streamEntries(FaultType.SLOW_DISK, replica), replica),
        List.of(),
        List.of());
  }

  private List<Link.Delay> listDelays(Stream<Entry> faults, int node) {
    return faults
        .map(entry -> new Link.Delay(getPeriodAt(entry, node), entry.start().latencyNanos()))
        .toList();
  }

  /** A node that is paused when a fault starts applies it only after it has resumed. */
  private Interval getPeriodAt(Entry entry, int node) {
    long startNanos = entry.period().startNanos();
    long resumeNanos = Link.skipOutages(listPeriods(node, FaultType.PAUSE), startNanos);
    return resumeNanos == startNanos
        ? entry.period()
        : new Interval(resumeNanos + lagNanos, entry.period().endNanos());
  }

  private List<Interval> listPeriods(int node, FaultType... types) {
    return sortPeriods(
        Stream.of(types)
            .flatMap(type -> streamEntries(type, node))
            .map(entry -> endAtRepair(entry, node)));
  }

  private Interval endAtRepair(Entry entry, int node) {
    Interval period = entry.period();
    OptionalLong repairNanos = repairs.findRepairNanos(node, entry.start().timeNanos());
    return entry.start().type().stopsProcess() && repairNanos.isPresent()
        ? new Interval(period.startNanos(), Math.min(period.endNanos(), repairNanos.getAsLong()))
        : period;
  }

  private Stream<Entry> streamEntries(FaultType type) {
    return entries.stream().filter(entry -> entry.start().type() == type);
  }

  private Stream<Entry> streamEntries(FaultType type, int node) {
    return streamEntries(type).filter(entry -> entry.nodes().contains(node));
  }

  private static List<Interval> sortPeriods(Stream<Interval> periods) {
    return periods
        .filter(period -> period.startNanos() < period.endNanos())
        .sorted(Comparator.comparingLong(Interval::startNanos))
        .toList();
  }
}
