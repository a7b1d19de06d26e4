package dev.marisol.checker.exemption;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives every schedule with the same effect the same list of faults. Each fault has its own time
 * for detection, so one written as many would otherwise be exempt throughout.
 *
 * <p>Faults are split into their nodes or links, joined over time on each, and grouped again.
 */
final class FaultNormalizer {
  private static final long MIN_TOLERANCE_NANOS = Nanos.MILLISECOND;
  private static final int TOLERANCES_PER_DURATION = 10;

  private static final Comparator<Fault> ORDER =
      Comparator.comparingLong(Fault::startNanos)
          .thenComparing(Fault::type)
          .thenComparingDouble(Fault::factor)
          .thenComparingLong(Fault::latencyNanos)
          .thenComparing(Comparator.comparingLong(Fault::endNanos).reversed())
          .thenComparing(Fault::toString);

  private record Parameters(FaultType type, double factor, long latencyNanos, boolean damagedDisk) {
    /** Returns whether two such faults at once have more effect than one. */
    boolean isCumulative() {
      return !type.stopsProcess() && type != FaultType.PARTITION && type != FaultType.COMMAND;
    }

    Fault createFault(Set<Integer> nodes, Set<Integer> fromNodes, Interval interval) {
      return new Fault(
          type,
          "",
          List.copyOf(new TreeSet<>(nodes)),
          List.copyOf(new TreeSet<>(fromNodes)),
          interval.startNanos(),
          interval.endNanos(),
          factor,
          latencyNanos,
          damagedDisk);
    }
  }

  /** One node, one link, or the nodes that a partition without {@code from} leaves connected. */
  private record Site(Set<Integer> nodes, Set<Integer> fromNodes) {}

  private record Part(Site site, Interval interval) {}

  /** The faults with {@code parameters} that overlap {@code depth} equal ones on their site. */
  private record Layer(Parameters parameters, int depth) {}

  private FaultNormalizer() {}

  /**
   * Returns faults with the effect of {@code faults}, ordered by their start and without labels.
   */
  static List<Fault> normalizeFaults(List<Fault> faults) {
    Map<Parameters, Map<Site, List<Interval>>> intervals = new HashMap<>();
    for (Fault fault : faults) {
      Map<Site, List<Interval>> intervalsBySite =
          intervals.computeIfAbsent(
              new Parameters(
                  fault.type(), fault.factor(), fault.latencyNanos(), fault.damagedDisk()),
              unused -> new HashMap<>());
      for (Site site : listSites(fault)) {
        intervalsBySite
            .computeIfAbsent(site, unused -> new ArrayList<>())
            .add(new Interval(fault.startNanos(), fault.endNanos()));
      }
    }
    Map<Layer, List<Part>> partsByLayer = new HashMap<>();
    intervals.forEach(
        (parameters, intervalsBySite) ->
            intervalsBySite.forEach(
                (site, siteIntervals) -> addLayers(parameters, site, siteIntervals, partsByLayer)));
    List<Fault> normalized = new ArrayList<>();
    partsByLayer.forEach(
        (layer, parts) -> normalized.addAll(groupParts(layer.parameters(), parts)));
    normalized.sort(ORDER);
    return normalized;
  }

  private static List<Site> listSites(Fault fault) {
    if (fault.nodes().isEmpty() || isIsolation(fault.type(), fault.fromNodes().isEmpty())) {
      return List.of(new Site(Set.copyOf(fault.nodes()), Set.of()));
    }
    List<Set<Integer>> peers =
        fault.fromNodes().isEmpty()
            ? List.of(Set.of())
            : fault.fromNodes().stream().map(Set::of).toList();
    return fault.nodes().stream()
        .flatMap(node -> peers.stream().map(peer -> new Site(Set.of(node), peer)))
        .toList();
  }

  private static boolean isIsolation(FaultType type, boolean affectsAllPeers) {
    return type == FaultType.PARTITION && affectsAllPeers;
  }

  /** Adds the union of {@code intervals}, then that of their overlaps, and so on. */
  private static void addLayers(
      Parameters parameters,
      Site site,
      List<Interval> intervals,
      Map<Layer, List<Part>> partsByLayer) {
    List<Interval> remaining = intervals;
    for (int depth = 0; !remaining.isEmpty(); depth++) {
      List<Part> parts =
          partsByLayer.computeIfAbsent(new Layer(parameters, depth), unused -> new ArrayList<>());
      remaining.sort(Comparator.comparingLong(Interval::startNanos));
      List<Interval> overlaps = new ArrayList<>();
      Interval union = remaining.get(0);
      for (Interval next : remaining.subList(1, remaining.size())) {
        long toleranceNanos = getToleranceNanos(union, next);
        if (next.startNanos() > union.endNanos() + toleranceNanos) {
          parts.add(new Part(site, union));
          union = next;
          continue;
        }
        Interval overlap =
            new Interval(next.startNanos(), Math.min(union.endNanos(), next.endNanos()));
        if (parameters.isCumulative()
            && overlap.endNanos() - overlap.startNanos() > toleranceNanos) {
          overlaps.add(overlap);
        }
        union = new Interval(union.startNanos(), Math.max(union.endNanos(), next.endNanos()));
      }
      parts.add(new Part(site, union));
      remaining = overlaps;
    }
  }

  /** Real faults start and are confirmed with some lag, so times this close count as equal. */
  private static long getToleranceNanos(Interval first, Interval second) {
    long durationNanos =
        Math.min(first.endNanos() - first.startNanos(), second.endNanos() - second.startNanos());
    return Math.max(
        MIN_TOLERANCE_NANOS,
        Math.min(ShedExemptions.BOUND_NANOS, durationNanos / TOLERANCES_PER_DURATION));
  }

  /** Makes one fault of the parts that start and end together. */
  private static List<Fault> groupParts(Parameters parameters, List<Part> parts) {
    parts.sort(
        Comparator.comparing(
            Part::interval,
            Comparator.comparingLong(Interval::startNanos).thenComparingLong(Interval::endNanos)));
    List<Fault> faults = new ArrayList<>();
    List<Part> remaining = parts;
    while (!remaining.isEmpty()) {
      Interval first = remaining.get(0).interval();
      Map<Boolean, List<Part>> split =
          remaining.stream()
              .collect(partitioningBy(part -> isSimultaneous(first, part.interval())));
      faults.addAll(createFaults(parameters, requireNonNull(split.get(true))));
      remaining = requireNonNull(split.get(false));
    }
    return faults;
  }

  private static boolean isSimultaneous(Interval first, Interval second) {
    long toleranceNanos = getToleranceNanos(first, second);
    return Math.abs(first.startNanos() - second.startNanos()) <= toleranceNanos
        && Math.abs(first.endNanos() - second.endNanos()) <= toleranceNanos;
  }

  /** Returns one fault for each isolated set, and one for all nodes that have the same peers. */
  private static List<Fault> createFaults(Parameters parameters, List<Part> parts) {
    Interval interval =
        new Interval(
            parts.get(0).interval().startNanos(),
            parts.stream().mapToLong(part -> part.interval().endNanos()).max().orElseThrow());
    List<Fault> faults = new ArrayList<>();
    Map<Set<Integer>, Set<Integer>> nodesByPeers = new HashMap<>();
    Map<Set<Integer>, Set<Integer>> peersByNodes = new HashMap<>();
    for (Part part : parts) {
      Site site = part.site();
      if (isIsolation(parameters.type(), site.fromNodes().isEmpty())) {
        faults.add(parameters.createFault(site.nodes(), Set.of(), interval));
      } else if (site.fromNodes().isEmpty()) {
        addMembers(nodesByPeers, Set.of(), site.nodes());
      } else {
        addMembers(peersByNodes, site.nodes(), site.fromNodes());
      }
    }
    peersByNodes.forEach((nodes, peers) -> addMembers(nodesByPeers, peers, nodes));
    nodesByPeers.forEach(
        (peers, nodes) -> faults.add(parameters.createFault(nodes, peers, interval)));
    return faults;
  }

  private static void addMembers(
      Map<Set<Integer>, Set<Integer>> membersByKey, Set<Integer> key, Set<Integer> members) {
    membersByKey.computeIfAbsent(key, unused -> new TreeSet<>()).addAll(members);
  }
}
