package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.ShedExemptions.BOUND_NANOS;

import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.exemption.ShedExemptions.Timeliness;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The faults on the paths that one failed attempt can have taken. There is one path through each
 * booking node that is present, and its index is that node's index within the tier.
 */
final class AttemptPaths {
  /** The most that faults can add on one path while a gateway has another path without them. */
  private static final long MAX_REROUTE_NANOS = 250 * Nanos.MILLISECOND;

  /**
   * Faults must explain half of a duration, so a quarter of the timeout never explains a timeout.
   */
  private static final int REROUTES_PER_TIMEOUT = 4;

  private static final long NOT_COMPUTED = -1;

  /**
   * A fault on at least one path.
   *
   * @param messageCounts the affected messages on each path
   * @param minAddedNanos the time that it can have added on the least affected path
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record PathFault(FaultEffect effect, int[] messageCounts, long minAddedNanos) {
    boolean isOnPath(int path) {
      return messageCounts[path] > 0;
    }
  }

  private final Attempt attempt;
  private final boolean refused;
  private final ChainLayout layout;
  private final long timeoutNanos;
  private final int homePath;
  private final int[] paths;
  private final List<PathFault> faults = new ArrayList<>();
  private final List<PathFault> undetectableFaults = new ArrayList<>();

  /** What the largest fault adds on the path where that is least, once all faults are added. */
  private long leastImpairmentNanos = NOT_COMPUTED;

  AttemptPaths(Attempt attempt, boolean refused, ChainLayout layout, long timeoutNanos) {
    this.attempt = attempt;
    this.refused = refused;
    this.layout = layout;
    this.timeoutNanos = timeoutNanos;
    homePath = attempt.homeBookingNode();
    paths = layout.listPaths(attempt);
  }

  void addFault(FaultEffect effect, int[] messageCounts, boolean undetectable) {
    int minCount = Integer.MAX_VALUE;
    for (int path : paths) {
      minCount = Math.min(minCount, messageCounts[path]);
    }
    PathFault fault = new PathFault(effect, messageCounts, effect.getAddedNanos(attempt, minCount));
    faults.add(fault);
    if (undetectable) {
      undetectableFaults.add(fault);
    }
  }

  /**
   * Judges the refusal apart from injected delays. If it is prompt only on some paths, it must have
   * taken one of them, and counts against the requests of that booking node. Without a recorded
   * route it is undecided, since a gateway can bypass any booking node.
   */
  Timeliness attributeToDelays() {
    List<PathFault> delays =
        faults.stream().filter(fault -> fault.effect().fault.type() == FaultType.DELAY).toList();
    if (delays.isEmpty()) {
      return Timeliness.LATE;
    }
    long excessNanos = attempt.getRoundTripNanos() - BOUND_NANOS;
    if (delays.stream().mapToLong(PathFault::minAddedNanos).sum() >= excessNanos) {
      return Timeliness.PROMPT;
    }
    for (int offset = 0; offset < layout.countPaths(); offset++) {
      int path = (Math.max(0, homePath) + offset) % layout.countPaths();
      List<PathFault> passed =
          delays.stream()
              .filter(delay -> delay.isOnPath(path) && delay.effect().mayHavePassed(path, attempt))
              .toList();
      if (mayHaveTaken(path)
          && sumAddedNanos(passed, path, MAX_REROUTE_NANOS) >= excessNanos
          && (isExpectedPath(path) || mayHaveBypassedHome())) {
        passed.forEach(delay -> delay.effect().countDelayedRefusal(path, attempt));
        boolean isPromptOnEveryPath =
            holdsOnEveryPath(
                other -> sumAddedNanos(delays, other, MAX_REROUTE_NANOS) >= excessNanos);
        return attempt.route() != null || (isPromptOnEveryPath && isExpectedPath(path))
            ? Timeliness.PROMPT
            : Timeliness.UNDECIDED;
      }
    }
    return Timeliness.LATE;
  }

  /** A gateway uses a key's home node, unless that has a fault to avoid. */
  private boolean isExpectedPath(int path) {
    return homePath == Attempt.UNKNOWN_NODE
        || path == homePath
        || faults.stream()
            .anyMatch(
                fault -> getAddedNanos(fault, homePath) - getAddedNanos(fault, path) > BOUND_NANOS);
  }

  /** A gateway sends some of the requests of a home node with a queue to other nodes. */
  private boolean mayHaveBypassedHome() {
    return layout.mayHaveQueue(
        List.of(layout.getBookingNodes().get(homePath)),
        new Interval(attempt.sendNanos(), attempt.endNanos()));
  }

  /**
   * Exempts the failure if faults, detected or not, explain it on every path, and undetectable ones
   * on any, or if those explain it on a path of the attempt's route. Without a recorded route it is
   * undecided if they explain it on the home path, since the attempt may have bypassed that node.
   *
   * @param electionNanos time that an election can have added on every path
   */
  Timeliness attributeToUndetectableFaults(long electionNanos) {
    if (undetectableFaults.isEmpty() && electionNanos <= 0) {
      return Timeliness.LATE;
    }
    IntPredicate isUnexplained = path -> !explainsFailure(undetectableFaults, path, electionNanos);
    if (holdsOnEveryPath(path -> explainsFailure(faults, path, electionNanos))
        && !holdsOnEveryPath(isUnexplained)) {
      return Timeliness.EXEMPT;
    }
    boolean hasRoute = attempt.route() != null;
    if (holdsOnEveryPath(
        path -> !(hasRoute ? mayHaveTaken(path) : path == homePath) || isUnexplained.test(path))) {
      return Timeliness.LATE;
    }
    return hasRoute ? Timeliness.EXEMPT : Timeliness.UNDECIDED;
  }

  private boolean mayHaveTaken(int path) {
    List<Integer> route = attempt.route();
    return Arrays.binarySearch(paths, path) >= 0 && (route == null || route.contains(path));
  }

  /**
   * The faults must account for half of the duration, or for all of a refusal's beyond the bound.
   */
  private boolean explainsFailure(List<PathFault> selected, int path, long electionNanos) {
    long rerouteNanos = Math.min(MAX_REROUTE_NANOS, timeoutNanos / REROUTES_PER_TIMEOUT);
    long addedNanos = sumAddedNanos(selected, path, rerouteNanos) + electionNanos;
    long durationNanos = attempt.endNanos() - (refused ? findDueNanos(path) : attempt.sendNanos());
    return addedNanos > 0
        && durationNanos - addedNanos <= Math.max(refused ? BOUND_NANOS : 0, addedNanos);
  }

  /** Returns when a refusal became due: at the send, or when a fault destroyed admitted work. */
  private long findDueNanos(int path) {
    long dueNanos = attempt.sendNanos();
    for (PathFault fault : faults) {
      if (fault.isOnPath(path) && fault.effect().destroysWork(BOUND_NANOS)) {
        dueNanos = Math.max(dueNanos, fault.effect().fault.startNanos());
      }
    }
    return dueNanos;
  }

  /**
   * Sums the time that faults can have added, of which at most {@code rerouteNanos} is avoidable.
   */
  private long sumAddedNanos(List<PathFault> selected, int path, long rerouteNanos) {
    long unavoidableNanos = 0;
    long totalNanos = 0;
    for (PathFault fault : selected) {
      long addedNanos = getAddedNanos(fault, path);
      totalNanos += addedNanos;
      boolean unavoidable = addedNanos == fault.minAddedNanos() || impairsEveryPath(addedNanos);
      unavoidableNanos += unavoidable ? addedNanos : fault.minAddedNanos();
    }
    return Math.min(totalNanos, unavoidableNanos + rerouteNanos);
  }

  /** Returns whether every path has a fault that adds half of {@code addedNanos} or more. */
  private boolean impairsEveryPath(long addedNanos) {
    if (leastImpairmentNanos == NOT_COMPUTED) {
      leastImpairmentNanos = Long.MAX_VALUE;
      for (int path : paths) {
        long largestNanos = 0;
        for (PathFault fault : faults) {
          largestNanos = Math.max(largestNanos, getAddedNanos(fault, path));
        }
        leastImpairmentNanos = Math.min(leastImpairmentNanos, largestNanos);
      }
    }
    return 2 * leastImpairmentNanos >= addedNanos;
  }

  private long getAddedNanos(PathFault fault, int path) {
    return fault.effect().getAddedNanos(attempt, fault.messageCounts()[path]);
  }

  private boolean holdsOnEveryPath(IntPredicate condition) {
    for (int path : paths) {
      if (!condition.test(path)) {
        return false;
      }
    }
    return true;
  }
}
