package dev.marisol.checker.exemption;

import static dev.marisol.checker.exemption.ShedExemptions.BOUND_NANOS;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.exemption.ShedExemptions.Timeliness;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.samples.ClusterSamples;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule of docs/promises.md for one set of node samples. A fault counts only if it lay on the
 * attempt's path and could not yet have been detected, and those that count must be large enough to
 * explain the attempt's duration. Takes the attempts of one history, in order.
 */
final class ExemptionRule {
  private static final double MIN_CONTRIBUTION_SHARE = 0.1;

  private final RunDescription run;
  private final ChainLayout layout;
  private final List<Integer> gateways;
  private final Deque<Fault> futureFaults = new ArrayDeque<>();
  private final List<FaultEffect> effects = new ArrayList<>();
  private final DetectionBudgets budgets;
  private final RecentMaximum answerNanos = new RecentMaximum();

  ExemptionRule(RunDescription run, List<Fault> faults, ClusterSamples samples) {
    this.run = run;
    layout = new ChainLayout(samples);
    budgets = new DetectionBudgets(layout);
    gateways = samples.getNodes(RunDescription.Tier.GATEWAY);
    faults.stream()
        .filter(fault -> FaultEffect.addsLatency(fault.type()))
        .forEach(futureFaults::add);
  }

  void observeAttempt(Attempt attempt, boolean booking) {
    while (!futureFaults.isEmpty() && futureFaults.getFirst().startNanos() < attempt.endNanos()) {
      Fault fault = futureFaults.removeFirst();
      effects.add(
          new FaultEffect(
              fault, run, layout, answerNanos.getMaximum(), findPriorFactor(fault), effects));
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

  private double findPriorFactor(Fault fault) {
    return effects.stream()
        .map(effect -> effect.fault)
        .filter(
            earlier ->
                earlier.type() == FaultType.SLOWDOWN
                    && earlier.endNanos() > fault.startNanos() + BOUND_NANOS
                    && earlier.nodes().containsAll(fault.nodes()))
        .mapToDouble(Fault::factor)
        .reduce(1, (product, factor) -> product * factor);
  }

  /** A prompt read may have been answered by any cache before the fault's target. */
  private boolean revealsFault(Attempt attempt, boolean booking, FaultEffect effect) {
    if (attempt.sendNanos() < effect.fault.startNanos()) {
      return false;
    }
    return effect.scope.isTarget(layout.getGateway(attempt))
        || ((attempt.outcome() == Outcome.BOOKED || attempt.getRoundTripNanos() > BOUND_NANOS)
            && isOnAnyPath(countPathMessages(effect, attempt, booking)));
  }

  Timeliness judgeFailure(
      Attempt attempt, boolean booking, boolean refused, boolean metSilentGateway) {
    if (refused && attempt.getRoundTripNanos() <= BOUND_NANOS) {
      return Timeliness.PROMPT;
    }
    if (!dependsOnPaths(attempt, refused)) {
      FaultEffect silencer = metSilentGateway ? findGatewaySilencer(attempt) : null;
      if (silencer == null) {
        return Timeliness.LATE;
      }
      // The gateway is on every path.
      long addedNanos = silencer.getAddedNanos(attempt, 1);
      if (silencer.fault.fromNodes().isEmpty()
          && addedNanos > 0
          && 2 * addedNanos >= attempt.getRoundTripNanos()) {
        return Timeliness.EXEMPT;
      }
    }
    return judgePaths(attempt, booking, refused, metSilentGateway);
  }

  /**
   * Returns false if only a silent gateway can excuse the failure. That holds for most failures
   * during a long fault, and saves a walk over the path through each booking node.
   */
  private boolean dependsOnPaths(Attempt attempt, boolean refused) {
    for (FaultEffect effect : effects) {
      if (effect.isRejoining(attempt)
          || (effect.getOverlapNanos(attempt) > 0
              && (effect.isInExemptInterval(attempt)
                  || (refused && effect.fault.type() == FaultType.DELAY)))) {
        return true;
      }
    }
    return false;
  }

  private @Nullable FaultEffect findGatewaySilencer(Attempt attempt) {
    int gateway = layout.getGateway(attempt);
    for (FaultEffect effect : effects) {
      if (effect.scope.isTarget(gateway) && makesGatewayUnresponsive(effect, gateway, attempt)) {
        return effect;
      }
    }
    return null;
  }

  private Timeliness judgePaths(
      Attempt attempt, boolean booking, boolean refused, boolean metSilentGateway) {
    AttemptPaths paths = new AttemptPaths(attempt, refused, layout, run.riderTimeoutNanos());
    List<FaultEffect> undetected = new ArrayList<>();
    for (FaultEffect effect : effects) {
      if (effect.getOverlapNanos(attempt) > 0) {
        int[] messageCounts = countPathMessages(effect, attempt, booking);
        if (isOnAnyPath(messageCounts)) {
          boolean isUndetectable = isUndetectable(effect, attempt, booking);
          if (isUndetectable && contributesToFailure(effect, messageCounts, attempt)) {
            undetected.add(effect);
          }
          paths.addFault(
              effect,
              messageCounts,
              isUndetectable
                  || (metSilentGateway
                      && makesGatewayUnresponsive(effect, layout.getGateway(attempt), attempt)));
        }
      }
    }
    Timeliness byDelays = refused ? paths.attributeToDelays() : Timeliness.LATE;
    if (byDelays == Timeliness.PROMPT) {
      return byDelays;
    }
    Timeliness byFaults = paths.attributeToUndetectableFaults(sumRejoinNanos(attempt));
    if (byFaults == Timeliness.LATE) {
      return byDelays;
    }
    undetected.forEach(effect -> budgets.chargeAttempt(effect, attempt, booking));
    return byFaults;
  }

  /** A small fault that coincides with the cause of a failure spends none of its link's budget. */
  private static boolean contributesToFailure(
      FaultEffect effect, int[] messageCounts, Attempt attempt) {
    long addedNanos = effect.getAddedNanos(attempt, findMaximum(messageCounts));
    return addedNanos >= MIN_CONTRIBUTION_SHARE * (attempt.getRoundTripNanos() - BOUND_NANOS);
  }

  private int[] countPathMessages(FaultEffect effect, Attempt attempt, boolean booking) {
    return effect.scope.countPathMessages(
        attempt, booking, leader -> lacksQuorum(leader, attempt, effect.getAddedNanos(attempt, 1)));
  }

  private static boolean isOnAnyPath(int[] messageCounts) {
    return findMaximum(messageCounts) > 0;
  }

  private static int findMaximum(int[] messageCounts) {
    int maximum = 0;
    for (int count : messageCounts) {
      maximum = Math.max(maximum, count);
    }
    return maximum;
  }

  /** Returns whether every quorum has a fault that adds half of {@code addedNanos} or more. */
  private boolean lacksQuorum(int leader, Attempt attempt, long addedNanos) {
    List<Integer> replicas = layout.getReplicas(attempt);
    int impairedCount = 0;
    for (int replica : replicas) {
      Predicate<FaultEffect> impairs =
          effect ->
              effect.scope.impairsReplication(leader, replica)
                  && 2 * effect.getAddedNanos(attempt, 1) >= addedNanos;
      impairedCount += hasEffect(attempt, impairs) ? 1 : 0;
    }
    return impairedCount > replicas.size() / 2;
  }

  private boolean hasEffect(Attempt attempt, Predicate<FaultEffect> condition) {
    for (FaultEffect effect : effects) {
      if (effect.getOverlapNanos(attempt) > 0 && condition.test(effect)) {
        return true;
      }
    }
    return false;
  }

  private boolean isUndetectable(FaultEffect effect, Attempt attempt, boolean booking) {
    // The budget comes first, since a fault prolongs its series even if it exempts nothing.
    return effect.isInExemptInterval(attempt)
        && (budgets.coversAttempt(effect, attempt, booking) || isSilencedInFlight(effect, attempt))
        && !isMasked(effect.fault, attempt)
        && !new FaultSuccession(effect, attempt, booking).continuesDetectedFault();
  }

  /** Riders share no state, so they learn nothing from an earlier fault of their gateway. */
  private boolean isSilencedInFlight(FaultEffect effect, Attempt attempt) {
    return attempt.sendNanos() < effect.fault.startNanos()
        && effect.scope.isTarget(layout.getGateway(attempt))
        && SilentGateways.silencesTargets(effect.fault, run);
  }

  /**
   * Returns whether detected faults made every target of {@code fault} unreachable during the
   * attempt.
   */
  private boolean isMasked(Fault fault, Attempt attempt) {
    for (int node : fault.nodes()) {
      Predicate<FaultEffect> masks =
          earlier ->
              earlier.isDetected(attempt)
                  && earlier.fault.overlaps(attempt.endNanos(), attempt.endNanos())
                  && removesNode(earlier.fault, node);
      if (!hasEffect(attempt, masks)) {
        return false;
      }
    }
    return !fault.nodes().isEmpty();
  }

  /** Riders still reach a gateway that is cut off from the other nodes. */
  private boolean removesNode(Fault fault, int node) {
    return fault.type() == FaultType.PARTITION
        ? fault.nodes().equals(List.of(node))
            && fault.fromNodes().isEmpty()
            && !gateways.contains(node)
        : fault.type().stopsProcess()
            && fault.type() != FaultType.EXTERNAL
            && fault.nodes().contains(node);
  }

  /**
   * Returns whether {@code effect} stops {@code gateway}, or delays its replies past the timeout.
   */
  private boolean makesGatewayUnresponsive(FaultEffect effect, int gateway, Attempt attempt) {
    Fault fault = effect.fault;
    return (fault.type().stopsProcess() || SilentGateways.silencesTargets(fault, run))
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
}
