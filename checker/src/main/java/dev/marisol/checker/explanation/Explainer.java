package dev.marisol.checker.explanation;

import static dev.marisol.checker.result.Explanation.createStep;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.traffic.KeyCounts;
import dev.marisol.checker.traffic.LossTimeline;
import dev.marisol.checker.traffic.RiderTraffic;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.RunEvents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the explanation of a valid run from its record. */
public final class Explainer {
  private static final int MAX_TRIGGERS_NAMED = 3;
  private static final double MIN_SUSTAINING_REFUSED_SHARE = 0.5;

  /** Beside another saturated tier, the store is named if it can cause this share of the losses. */
  private static final double MIN_STORE_LOSS_SHARE = 0.25;

  /** Times are printed in tenths of a second, within which a cause stays before its findings. */
  private static final Comparator<Explanation.Step> BY_TIME =
      Comparator.comparingLong(step -> Math.round(10 * step.timeSeconds()));

  private final RunEvents events;
  private final Traffic traffic;
  private final Traffic welcome;
  private final ShardTraffic shards;
  private final List<Resource> resources;
  private final LossEpisodes episodes;
  private final RefillTime refillTime;

  /** Explains the losses of the {@code welcome} riders by the load of {@code all}. */
  public Explainer(
      RunEvents events, RiderTraffic all, Traffic welcome, KeyCounts keys, LossTimeline losses) {
    this.events = events;
    this.welcome = welcome;
    traffic = all.total();
    shards = all.shards();
    resources = Resource.listResources(events);
    episodes =
        new LossEpisodes(events, welcome, traffic.getRequests().requests(), losses, resources);
    refillTime = new RefillTime(events, traffic, shards, keys);
  }

  /** Explains the losses of a run that recovered. */
  public Explanation explainLosses() {
    return createExplanation(episodes.findSteps(), null);
  }

  /** Explains why a run did not recover. */
  public Explanation explainFailure() {
    Interval last = events.getFinalPeriod().trimLastSample();
    List<Resource> bottlenecks = findBottlenecks(last);
    if (bottlenecks.isEmpty()) {
      bottlenecks = findExhaustedPool(last).stream().toList();
    }
    if (bottlenecks.isEmpty()) {
      List<Explanation.Step> steps = new ArrayList<>(episodes.findSteps());
      steps.add(describeRiders(last));
      return createExplanation(steps, null);
    }
    Explanation.Overload overload = measureOverload(bottlenecks, last);
    List<Explanation.Step> steps =
        new ArrayList<>(new OverloadOnset(events, welcome, resources).findSteps());
    bottlenecks.stream()
        .filter(resource -> resource.isOutOfCpu(last))
        .forEach(resource -> steps.add(describeCpu(resource, last)));
    bottlenecks.stream()
        .filter(resource -> isPoolBottleneck(resource, last))
        .forEach(resource -> steps.add(describePool(resource, last)));
    steps.add(describeDemand(overload));
    if (overload.causes().contains(OverloadCause.SLOW_REFILL)) {
      steps.add(
          createStep(
              events.endNanos(),
              "Even without retries and lost fills, the emptied cache could overload the store for up to about %.0f s.",
              overload.refillSeconds()));
    }
    if (!overload.causes().isEmpty()) {
      steps.add(describeRemedy(overload));
    }
    return createExplanation(steps, overload);
  }

  /** Returns the busiest resource of each overloaded tier, the busiest of all first. */
  private List<Resource> findBottlenecks(Interval last) {
    // Behind a node that is out of CPU, work is late even where nothing queues.
    boolean isOutOfCpu = resources.stream().anyMatch(resource -> resource.isOutOfCpu(last));
    return Arrays.stream(Tier.values())
        .flatMap(
            tier ->
                Resource.findBusiest(
                    resources.stream().filter(resource -> resource.tier() == tier).toList(), last)
                    .stream())
        .filter(resource -> isOutOfCpu ? resource.isSaturated(last) : resource.isOverloaded(last))
        .filter(resource -> resource.tier() != Tier.STORE || canStoreCauseLosses(resource, last))
        .sorted(Comparator.comparingDouble(resource -> -resource.getUtilization(last)))
        .toList();
  }

  /**
   * Returns whether a saturated {@code shard} can be why requests are lost. Controls keep a shard
   * that is filling caches fully busy, although it answers in time. Then the store can lose only
   * the queries that it does not serve, which may be few beside the losses of another tier.
   */
  private boolean canStoreCauseLosses(Resource shard, Interval last) {
    double hitRatio = events.samples().getHitRatio(last);
    double queryRate =
        traffic.getBookings().requests().getRate(last)
            + traffic.getReads().requests().getRate(last) * (hitRatio > 0 ? 1 - hitRatio : 1);
    double servedRate = events.samples().getRate(Tier.STORE, SampledMetric.SERVED, last);
    return shard.isServingAbandonedWork(last)
        || queryRate - servedRate >= MIN_STORE_LOSS_SHARE * traffic.getRequests().getLostRate(last)
        || resources.stream()
            .noneMatch(other -> other.tier() != Tier.STORE && other.isSaturated(last));
  }

  /** A pool also fills behind an overloaded tier, so it is the bottleneck only without one. */
  private Optional<Resource> findExhaustedPool(Interval last) {
    return resources.stream()
        .filter(resource -> resource.isLimitedByPool(last))
        .max(
            Comparator.comparing(Resource::tier)
                .thenComparingDouble(resource -> resource.getQueueDelayNanos(last)));
  }

  private boolean isPoolBottleneck(Resource resource, Interval last) {
    return resource.isLimitedByPool(last)
        && findBottlenecks(last).stream().allMatch(each -> each.isLimitedByPool(last));
  }

  /**
   * The capacity of a process is not fixed: a backlog makes each request dearer. One that is out of
   * CPU, or of slots in its pool, shows that its capacity is now at most the demand, whatever it
   * served before.
   */
  private Demand measureDemand(Resource resource, Interval last) {
    Demand demand = Demand.measureDemand(resource, events, traffic, shards);
    return resource.isOutOfCpu(last) || isPoolBottleneck(resource, last)
        ? demand.limitCapacityToDemand()
        : demand;
  }

  private Explanation.Overload measureOverload(List<Resource> bottlenecks, Interval last) {
    Resource resource = bottlenecks.get(0);
    Demand demand = measureDemand(resource, last);
    double abandonedShare = resource.getAbandonedShare(last);
    Set<OverloadCause> causes = EnumSet.noneOf(OverloadCause.class);
    for (Resource each : bottlenecks) {
      causes.addAll(findCauses(each, last));
    }
    return new Explanation.Overload(
        resource.name(),
        demand.getTotalRate() / demand.capacity(),
        demand.computeShares(),
        abandonedShare,
        bottlenecks.stream()
            .mapToDouble(each -> refillTime.estimateSeconds(each, measureDemand(each, last)))
            .max()
            .orElseThrow(),
        List.copyOf(causes),
        causes.stream()
            .flatMap(cause -> cause.getControls().stream())
            .distinct()
            .filter(control -> !events.run().finalControls().contains(control))
            .toList());
  }

  /**
   * Abandoned work is a cause if there is no other, or if the backlog alone would prevent recovery.
   */
  private List<OverloadCause> findCauses(Resource resource, Interval last) {
    Demand demand = measureDemand(resource, last);
    List<OverloadCause> causes = new ArrayList<>(demand.findCauses());
    // The backlog may be in the pool of an earlier tier.
    double backlogNanos =
        resources.stream()
            .mapToDouble(each -> each.getQueueDelayNanos(last))
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    boolean drainsTooSlowly =
        demand.getDrainNanos(backlogNanos) > events.run().recoveryWindowNanos();
    if (resource.isServingAbandonedWork(last) && (causes.isEmpty() || drainsTooSlowly)) {
      causes.add(OverloadCause.ABANDONED_WORK);
    }
    if (resource.isOutOfCpu(last)
        && resource.getRefusedShare(last) > MIN_SUSTAINING_REFUSED_SHARE) {
      causes.add(OverloadCause.REFUSALS);
    }
    if (causes.isEmpty()) {
      // The demand that waits in earlier tiers for a long timeout has not arrived yet.
      causes.addAll(demand.findIncreases());
    }
    if (refillTime.estimateSeconds(resource, demand)
        > Nanos.toSeconds((double) events.run().recoveryWindowNanos())) {
      causes.add(OverloadCause.SLOW_REFILL);
    }
    return causes;
  }

  private Explanation.Step describeCpu(Resource resource, Interval last) {
    return createStep(
        events.endNanos(),
        "%s was out of CPU at %.2f cores, and refused or failed %.0f%% of the requests that it read.",
        resource.name(),
        resource.cpu().getCores(last),
        100 * resource.getRefusedShare(last));
  }

  private Explanation.Step describePool(Resource resource, Interval last) {
    return createStep(
        events.endNanos(),
        "Requests timed out while they waited for a slot in the pool of %s, which was only %.0f%% busy.",
        resource.name(),
        100 * resource.getUtilization(last));
  }

  private Explanation.Step describeDemand(Explanation.Overload overload) {
    return createStep(
        events.endNanos(),
        "The demand on %s was %.1f times its capacity: %s. Of the work that it did, %.0f%% had been abandoned.%s",
        overload.resource(),
        overload.demandRatio(),
        overload.demandShares().entrySet().stream()
            .filter(share -> share.getValue() >= 0.0005)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(
                share ->
                    String.format(
                        Locale.ROOT,
                        "%.1f%% %s",
                        100 * share.getValue(),
                        share.getKey().getPhrase()))
            .collect(Collectors.joining(", ")),
        100 * overload.abandonedShare(),
        overload.demandRatio() < Demand.SUSTAINING_SHARE ? " A backlog kept it busy." : "");
  }

  private Explanation.Step describeRemedy(Explanation.Overload overload) {
    boolean hasExcessLoad = overload.causes().contains(OverloadCause.EXCESS_LOAD);
    return createStep(
        events.endNanos(),
        "Sustained by: %s. %s%s",
        overload.causes().stream().map(OverloadCause::getPhrase).collect(Collectors.joining(", ")),
        hasExcessLoad ? "Unless the capacity or the hit ratio rises, some load must be shed. " : "",
        overload.controls().isEmpty()
            ? "The run already has every control that acts on this."
            : "Controls that %s: %s."
                .formatted(
                    hasExcessLoad ? "limit the loss" : "break the loop",
                    String.join(", ", overload.controls())));
  }

  private Explanation.Step describeRiders(Interval last) {
    double resendShare =
        Math.max(
            0,
            1
                - traffic.getRequests().requests().getRate(last)
                    / traffic.getAttempts().getRate(last));
    return createStep(
        events.endNanos(),
        "Goodput was %.1f%%, and %.0f%% of the attempts were retries. %s",
        100 * welcome.getRequests().getGoodput(last),
        100 * resendShare,
        events.run().isExternalService()
            ? "The record does not show the service's resources."
            : "No resource was saturated.");
  }

  /** Puts {@code findings} in time order, each after the fault, action or load change before it. */
  private Explanation createExplanation(
      List<Explanation.Step> findings, Explanation.@Nullable Overload overload) {
    List<Explanation.Step> triggers = new ArrayList<>();
    RunDescription.ScheduledTrigger scheduled = events.run().scheduledTrigger();
    if (scheduled != null) {
      triggers.add(
          describeTrigger(
              scheduled.explicit() ? "as stated" : "the rate changed",
              scheduled.startNanos(),
              scheduled.endNanos()));
    }
    events
        .faults()
        .forEach(
            fault ->
                triggers.add(
                    describeTrigger(fault.getLabel(), fault.startNanos(), fault.endNanos())));
    Stream<Explanation.Step> namedTriggers =
        triggers.size() <= MAX_TRIGGERS_NAMED
            ? triggers.stream()
            : findPreceding(triggers, findings);
    List<Explanation.Step> actions =
        events.actions().stream().flatMap(action -> describeAction(action).stream()).toList();
    Stream<Explanation.Step> namedActions =
        events.actions().size() <= MAX_TRIGGERS_NAMED
            ? actions.stream()
            : findPreceding(actions, findings);
    Stream<Explanation.Step> named = Stream.concat(namedTriggers, namedActions);
    return findings.isEmpty()
        ? Explanation.NONE
        : new Explanation(
            Stream.concat(named, findings.stream()).sorted(BY_TIME).toList(), overload);
  }

  /** Returns, for each of {@code findings}, the last of {@code causes} that precedes it. */
  private static Stream<Explanation.Step> findPreceding(
      List<Explanation.Step> causes, List<Explanation.Step> findings) {
    return findings.stream()
        .flatMap(
            finding ->
                causes.stream()
                    .filter(cause -> BY_TIME.compare(cause, finding) <= 0)
                    .max(BY_TIME)
                    .stream())
        .distinct();
  }

  /** The end of a lasting action, such as a throttle, can be a trigger of its own. */
  private static List<Explanation.Step> describeAction(Action action) {
    long durationNanos = action.endNanos() - action.startNanos();
    if (durationNanos < Nanos.SECOND) {
      return List.of(createStep(action.startNanos(), "Action: %s.", action.label()));
    }
    return List.of(
        createStep(
            action.startNanos(),
            "Action: %s, for %.1f s.",
            action.label(),
            Nanos.toSeconds((double) durationNanos)),
        createStep(action.endNanos(), "End of the action: %s.", action.label()));
  }

  private static Explanation.Step describeTrigger(String label, long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    return durationNanos == 0
        ? createStep(startNanos, "Trigger: %s.", label)
        : createStep(
            startNanos,
            durationNanos < Nanos.SECOND ? "Trigger: %s, for %.3f s." : "Trigger: %s, for %.1f s.",
            label,
            Nanos.toSeconds((double) durationNanos));
  }
}
