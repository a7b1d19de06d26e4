package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.samples.ClusterSamples;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides whether faults excuse a late failure. A fault counts only if it lay on the attempt's path
 * and could not yet have been detected, and those that count must be large enough to explain the
 * attempt's duration. docs/promises.md states the rule. Takes the attempts of one history, in
 * order.
 */
public final class ShedExemptions {
  /** How a failed attempt is judged. */
  public enum Timeliness {
    PROMPT,
    EXEMPT,
    LATE
  }

  /** The longest time that a refusal may take. */
  private static final long BOUND_NANOS = 50 * Nanos.MILLISECOND;

  /** The most that faults can add while a gateway has an unaffected booking node to turn to. */
  private static final long REROUTE_NANOS = 250 * Nanos.MILLISECOND;

  private record ExposedFault(FaultEffect effect, FaultScope.Exposure exposure, long addedNanos) {
    boolean mayHaveDelayed(Attempt attempt) {
      return effect.fault.type() == FaultType.DELAY
          && (exposure.commonCount() > 0 || effect.mayHavePassed(exposure.bookingNodes(), attempt));
    }
  }

  private final RunDescription run;
  private final ChainLayout layout;
  private final List<Integer> gateways;
  private final Deque<Fault> futureFaults = new ArrayDeque<>();
  private final List<FaultEffect> effects = new ArrayList<>();
  private final RecentMaximum answerNanos = new RecentMaximum();

  /** Creates the exemptions that {@code faults}, which are ordered by their start, give. */
  public ShedExemptions(RunDescription run, List<Fault> faults, ClusterSamples samples) {
    this.run = run;
    layout = new ChainLayout(samples);
    gateways = samples.getNodes(RunDescription.Tier.GATEWAY);
    faults.stream()
        .filter(fault -> FaultEffect.addsLatency(fault.type()))
        .forEach(futureFaults::add);
  }

  /** Takes note of an attempt with any outcome. Call this before {@link #judgeFailure}. */
  public void observeAttempt(Attempt attempt, boolean booking) {
    while (!futureFaults.isEmpty() && futureFaults.getFirst().startNanos() < attempt.endNanos()) {
      Fault fault = futureFaults.removeFirst();
      long priorNanos = Math.max(BOUND_NANOS, answerNanos.getMaximum());
      effects.add(new FaultEffect(fault, run, layout, priorNanos));
    }
    if (attempt.outcome().isAnswer()) {
      answerNanos.addValue(attempt.endNanos(), attempt.getRoundTripNanos());
    }
    for (int index = effects.size() - 1; index >= 0; index--) {
      FaultEffect effect = effects.get(index);
      if (effect.isOver(attempt.endNanos())) {
        effects.remove(index);
      } else if (!effect.isObserved() && revealsFault(attempt, booking, effect)) {
        effect.markObserved(attempt);
      }
    }
  }

  /** A prompt read may have been answered by any cache before the fault's target. */
  private boolean revealsFault(Attempt attempt, boolean booking, FaultEffect effect) {
    if (attempt.sendNanos() < effect.fault.startNanos()) {
      return false;
    }
    return effect.scope.isTarget(layout.getGateway(attempt))
        || ((attempt.outcome() == Outcome.BOOKED || attempt.getRoundTripNanos() > BOUND_NANOS)
            && findExposure(effect, attempt, booking).countMessages() > 0);
  }

  /**
   * Judges an attempt that got no answer.
   *
   * @param refused false if it got no reply at all
   */
  public Timeliness judgeFailure(Attempt attempt, boolean booking, boolean refused) {
    if (refused && attempt.getRoundTripNanos() <= BOUND_NANOS) {
      return Timeliness.PROMPT;
    }
    if (effects.isEmpty()) {
      return Timeliness.LATE;
    }
    List<ExposedFault> onPath = findFaultsOnPath(attempt, booking);
    List<ExposedFault> delays =
        onPath.stream().filter(exposed -> exposed.mayHaveDelayed(attempt)).toList();
    if (refused
        && attempt.getRoundTripNanos() <= BOUND_NANOS + sumAddedNanos(onPath, delays::contains)) {
      delays.forEach(exposed -> exposed.effect().countDelayedRefusal(attempt));
      return Timeliness.PROMPT;
    }
    long addedNanos =
        sumAddedNanos(onPath, exposed -> isUndetectable(exposed.effect(), attempt))
            + sumRejoinNanos(attempt);
    long durationNanos =
        attempt.endNanos() - (refused ? findDecisionNanos(attempt, onPath) : attempt.sendNanos());
    // The faults must account for half of the duration, or for all of it beyond the bound.
    boolean explained =
        addedNanos > 0
            && durationNanos - addedNanos <= Math.max(refused ? BOUND_NANOS : 0, addedNanos);
    return explained ? Timeliness.EXEMPT : Timeliness.LATE;
  }

  private List<ExposedFault> findFaultsOnPath(Attempt attempt, boolean booking) {
    List<ExposedFault> onPath = new ArrayList<>();
    for (FaultEffect effect : effects) {
      if (effect.getOverlapNanos(attempt) > 0) {
        FaultScope.Exposure exposure = findExposure(effect, attempt, booking);
        if (exposure.countMessages() > 0) {
          onPath.add(
              new ExposedFault(
                  effect, exposure, effect.getAddedNanos(attempt, exposure.countMessages())));
        }
      }
    }
    return onPath;
  }

  private FaultScope.Exposure findExposure(FaultEffect effect, Attempt attempt, boolean booking) {
    return effect.scope.findExposure(
        attempt, booking, leader -> lacksQuorum(leader, attempt, effect.getAddedNanos(attempt, 1)));
  }

  /** Returns whether every quorum has a fault that adds half of {@code addedNanos} or more. */
  private boolean lacksQuorum(int leader, Attempt attempt, long addedNanos) {
    List<Integer> replicas = layout.getReplicas(attempt);
    long impairedCount =
        replicas.stream()
            .filter(
                replica ->
                    hasEffect(
                        attempt,
                        effect ->
                            effect.scope.impairsReplication(leader, replica)
                                && 2 * effect.getAddedNanos(attempt, 1) >= addedNanos))
            .count();
    return impairedCount > replicas.size() / 2;
  }

  private boolean hasEffect(Attempt attempt, Predicate<FaultEffect> condition) {
    return effects.stream()
        .anyMatch(effect -> effect.getOverlapNanos(attempt) > 0 && condition.test(effect));
  }

  /** Returns the most time that the {@code selected} faults can have added together. */
  private long sumAddedNanos(List<ExposedFault> onPath, Predicate<ExposedFault> selected) {
    long unavoidableNanos = 0;
    long avoidableNanos = 0;
    for (ExposedFault exposed : onPath) {
      if (selected.test(exposed)) {
        long addedNanos = exposed.addedNanos();
        if (exposed.exposure().commonCount() > 0 || impairsBookingTier(onPath, addedNanos)) {
          unavoidableNanos += addedNanos;
        } else {
          avoidableNanos += addedNanos;
        }
      }
    }
    return unavoidableNanos + Math.min(avoidableNanos, REROUTE_NANOS);
  }

  /**
   * Returns whether every booking node has a fault that adds half of {@code addedNanos} or more.
   */
  private boolean impairsBookingTier(List<ExposedFault> onPath, long addedNanos) {
    BitSet impaired = new BitSet();
    for (ExposedFault exposed : onPath) {
      if (2 * exposed.addedNanos() >= addedNanos) {
        impaired.or(exposed.exposure().bookingNodes());
      }
    }
    return impaired.cardinality() == layout.getBookingNodes().size();
  }

  /** A silenced gateway can refuse nothing, so only a rider with a choice can react to it. */
  private boolean isUndetectable(FaultEffect effect, Attempt attempt) {
    if (effect.isUndetected(attempt) && !isMasked(effect.fault, attempt)) {
      return true;
    }
    return silencesGateway(effect, layout.getGateway(attempt), attempt)
        && (!run.cooperativeRiders()
            || gateways.stream()
                .allMatch(
                    gateway ->
                        hasEffect(attempt, other -> silencesGateway(other, gateway, attempt))));
  }

  /** Returns whether detected faults kept every target of {@code fault} away during the attempt. */
  private boolean isMasked(Fault fault, Attempt attempt) {
    return !fault.nodes().isEmpty()
        && fault.nodes().stream()
            .allMatch(
                node ->
                    hasEffect(
                        attempt,
                        earlier ->
                            !earlier.isUndetected(attempt)
                                && earlier.fault.overlaps(attempt.endNanos(), attempt.endNanos())
                                && removesNode(earlier.fault, node)));
  }

  /** Riders still reach a gateway that is cut off from the other nodes. */
  private boolean removesNode(Fault fault, int node) {
    return fault.type() == FaultType.PARTITION
        ? fault.nodes().equals(List.of(node))
            && fault.fromNodes().isEmpty()
            && !gateways.contains(node)
        : fault.type().stopsProcess() && fault.nodes().contains(node);
  }

  /**
   * Returns whether {@code effect} stops {@code gateway}, or delays its replies past the timeout.
   */
  private boolean silencesGateway(FaultEffect effect, int gateway, Attempt attempt) {
    Fault fault = effect.fault;
    boolean delaysPastTimeout =
        fault.type() == FaultType.DELAY
            && fault.fromNodes().isEmpty()
            && fault.latencyNanos()
                >= Math.max(run.riderTimeoutNanos() - BOUND_NANOS, run.riderTimeoutNanos() / 2);
    return (fault.type().stopsProcess() || delaysPastTimeout)
        && effect.scope.isTarget(gateway)
        && fault.overlaps(attempt.sendNanos(), attempt.sendNanos());
  }

  private long sumRejoinNanos(Attempt attempt) {
    long sumNanos = 0;
    for (FaultEffect effect : effects) {
      if (effect.isRejoining(attempt)
          && layout.getReplicas(attempt).stream().anyMatch(effect.scope::isTarget)) {
        sumNanos += Math.max(0, effect.getRejoinNanos(attempt));
      }
    }
    return sumNanos;
  }

  /** Returns when a refusal became due: at the send, or when a fault destroyed admitted work. */
  private static long findDecisionNanos(Attempt attempt, List<ExposedFault> onPath) {
    return onPath.stream()
        .map(ExposedFault::effect)
        .filter(effect -> effect.destroysWork(BOUND_NANOS))
        .mapToLong(effect -> effect.fault.startNanos())
        .reduce(attempt.sendNanos(), Math::max);
  }
}
