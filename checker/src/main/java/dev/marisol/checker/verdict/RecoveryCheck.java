package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.RiderTraffic;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives the verdict of a valid run, and checks the {@code recovery} promise.
 *
 * <p>A shard is collapsed while it loses over half of its reads or bookings, and at least five, in
 * a window of 1 s that widens until it holds nine. That delays the recovery, and rules it out after
 * the recovery window. A waiting room that serves at capacity but has not emptied is degraded.
 *
 * <p>The promise does not apply if the mean offered load after the trigger exceeds both the earlier
 * load and 80% of the earlier advertised capacity, by four standard errors. Nor does it if a kill
 * removed a whole tier, a shard's majority, or capacity that the load needs.
 */
public final class RecoveryCheck {
  private static final double COLLAPSED_GOODPUT = 0.5;

  private static final double PROMISED_CAPACITY_SHARE = 0.8;

  /** Arrivals are Poisson, so a rate is higher only if it exceeds this many standard errors. */
  private static final double RATE_TOLERANCE_SIGMAS = 4;

  /** A kind that fails two of three requests has this many answers in a row in 0.4% of runs. */
  public static final int MIN_KIND_REQUEST_COUNT = 5;

  // The names of the chain's two kinds of request.
  public static final String READS = "reads";
  public static final String BOOKINGS = "bookings";

  private final RunEvents events;
  private final OfferedLoad offered;

  // These three leave out the unwelcome populations.
  private final Traffic traffic;
  private final List<KindTraffic> kinds;
  private final List<PopulationTraffic> populations;

  private final RecoveryTime recoveryTime;
  private final SampleCheck samples;
  private final List<Integer> collapsedShards;

  /**
   * When the chain recovered, no earlier than the trigger's end; empty if not within the window.
   */
  private final OptionalLong recoveryNanos;

  /** Judges the {@code welcome} riders, under the load of {@code all}. */
  public RecoveryCheck(
      RunEvents events,
      Traffic all,
      RiderTraffic welcome,
      List<KindTraffic> kinds,
      List<PopulationTraffic> allPopulations) {
    this.events = events;
    this.kinds = kinds;
    offered = new OfferedLoad(all, allPopulations);
    traffic = welcome.total();
    populations =
        allPopulations.stream().filter(each -> !each.getPopulation().unwelcome()).toList();
    ShardTraffic shards = welcome.shards();
    recoveryTime = new RecoveryTime(events, traffic, shards, kinds, populations);
    samples = new SampleCheck(events, recoveryTime);
    Interval afterWindow = events.getPeriodAfterRecoveryWindow();
    Interval last =
        new Interval(
            Math.max(afterWindow.startNanos(), events.getFinalPeriod().startNanos()),
            events.endNanos());
    collapsedShards =
        IntStream.range(0, events.run().countGroups(Tier.STORE))
            .filter(
                shard ->
                    shards.isCollapsed(shard, afterWindow)
                        || shards.isCollapsed(shard, last)
                        || recoveryTime.findShardRecoveryNanos(
                                shard, events.getTrigger().endNanos())
                            > events.getRecoveryWindow().endNanos())
            .boxed()
            .toList();
    recoveryNanos =
        recoveryTime.findRecoveryNanos(events.getTrigger().endNanos()).stream()
            .filter(
                nanos ->
                    nanos <= events.getRecoveryWindow().endNanos() && collapsedShards.isEmpty())
            .findFirst();
  }

  public Verdict getVerdict() {
    if (recoveryNanos.isPresent()) {
      return Verdict.RECOVERED;
    }
    return populations.isEmpty() ? classifyFailure(traffic) : classifyFailure(populations);
  }

  /** Returns a clause for each reason why the evidence does not support {@code recovered}. */
  public List<String> findProblems() {
    if (recoveryNanos.isEmpty()) {
      return List.of();
    }
    List<String> problems = new ArrayList<>();
    if (kinds.isEmpty()) {
      samples.findChainProblem(READS, traffic.getReads()).ifPresent(problems::add);
      samples.findChainProblem(BOOKINGS, traffic.getBookings()).ifPresent(problems::add);
      findUnobservedRelapse().ifPresent(problems::add);
    }
    kinds.stream()
        .filter(samples::isRequired)
        .forEach(kind -> samples.findProblem(kind).ifPresent(problems::add));
    populations.stream()
        .filter(samples::isRequired)
        .forEach(population -> samples.findProblem(population).ifPresent(problems::add));
    return problems;
  }

  /** Half of the final period suffices, since a runner times the trigger's end with some lag. */
  private Optional<String> findUnobservedRelapse() {
    long windowStartNanos = events.getRecoveryWindow().startNanos();
    return events.findEvents(Event.ScenarioDescribed.class).stream()
        .filter(scenario -> scenario.relapseDelayNanos() > 0)
        .map(scenario -> windowStartNanos + scenario.relapseDelayNanos())
        .filter(expiryNanos -> events.endNanos() < expiryNanos + RunEvents.PERIOD_NANOS / 2)
        .max(Long::compare)
        .map(
            expiryNanos ->
                "the chain can relapse when the entries that it cached before the last change expire;"
                    + " lower cache.ttl, or raise duration to "
                    + Math.round(Nanos.toSeconds((double) (expiryNanos + RunEvents.PERIOD_NANOS)))
                    + "s");
  }

  /** Returns whether welcome riders send {@code kind}. Only then does it have a verdict. */
  boolean isSent(KindTraffic kind) {
    return samples.isRequired(kind) || kind.traffic().getRequests().requests().sumAll() > 0;
  }

  /** Returns the verdict of one kind of request. */
  Verdict getVerdict(KindTraffic kind) {
    if (isUnreached(kind.traffic())) {
      return getVerdict();
    }
    if (Double.isNaN(getRecoverySeconds(kind.traffic()))) {
      return classifyFailure(kind.traffic());
    }
    return samples.findProblem(kind).isPresent() ? Verdict.INVALID : Verdict.RECOVERED;
  }

  /** Returns the time from the trigger's end to the recovery of one kind of request, or NaN. */
  double getRecoverySeconds(Traffic kind) {
    return isUnreached(kind)
        ? Double.NaN
        : measureSecondsAfterTrigger(
            recoveryTime.findRecoveryNanos(kind.getRequests(), events.getTrigger().endNanos()));
  }

  /** Returns whether the journeys of a run that did not recover are lost before this kind. */
  private boolean isUnreached(Traffic kind) {
    RequestCounts counts = kind.getRequests();
    return events.run().hasJourneys()
        && recoveryNanos.isEmpty()
        && counts.requests().sumAll() > 0
        && counts.requests().sumInterval(events.getPeriodAfterRecoveryWindow())
            < MIN_KIND_REQUEST_COUNT;
  }

  /** Returns the verdict of one population, which may be unwelcome. */
  Verdict getVerdict(PopulationTraffic population) {
    if (Double.isNaN(getRecoverySeconds(population))) {
      return classifyFailure(List.of(population));
    }
    return samples.findProblem(population).isPresent() ? Verdict.INVALID : Verdict.RECOVERED;
  }

  /** Returns the time from the trigger's end to the recovery of one population, or NaN. */
  double getRecoverySeconds(PopulationTraffic population) {
    return measureSecondsAfterTrigger(
        recoveryTime.findRecoveryNanos(population, events.getTrigger().endNanos()));
  }

  private double measureSecondsAfterTrigger(OptionalLong nanos) {
    return nanos.isEmpty()
        ? Double.NaN
        : Nanos.toSeconds((double) (nanos.getAsLong() - events.getTrigger().endNanos()));
  }

  private Verdict classifyFailure(Traffic requests) {
    return classifyFailure(
        measureTraffic(requests, events.getPeriodAfterRecoveryWindow())
            .get(Figure.GOODPUT_WITH_LATE_ANSWERS));
  }

  /**
   * Compares the answers with the offered load, and not with the requests that were sent. The steps
   * that lost journeys never sent would hide a collapse, and a waiting room's polls would fake one.
   */
  private Verdict classifyFailure(List<PopulationTraffic> riders) {
    Interval period = events.getPeriodAfterRecoveryWindow();
    return classifyFailure(
        (double) riders.stream().mapToLong(each -> each.countServed(period)).sum()
            / riders.stream().mapToDouble(each -> each.countOffered(period)).sum());
  }

  private Verdict classifyFailure(double servedShare) {
    return servedShare < COLLAPSED_GOODPUT
            && findRemovedCapacity(events.getPeriodAfterRecoveryWindow()).isEmpty()
        ? Verdict.COLLAPSED
        : Verdict.DEGRADED;
  }

  /** Returns the shards that lost most of their reads or bookings after the recovery window. */
  public List<Integer> getCollapsedShards() {
    return collapsedShards;
  }

  /** Returns the time from the trigger's end to recovery, or NaN unless the run recovered. */
  public double getRecoverySeconds() {
    return measureSecondsFrom(events.getTrigger().endNanos());
  }

  /** Returns the time from the trigger's start to recovery, or NaN unless the run recovered. */
  public double getOutageSeconds() {
    return measureSecondsFrom(events.getTrigger().startNanos());
  }

  /** Returns the time from the first action after the trigger began to recovery, or NaN. */
  public double getActionRecoverySeconds() {
    return Action.findFirstResponse(events.actions(), events.getTrigger())
        .map(action -> measureSecondsFrom(action.startNanos()))
        .orElse(Double.NaN);
  }

  private double measureSecondsFrom(long fromNanos) {
    return recoveryNanos.isEmpty()
        ? Double.NaN
        : Nanos.toSeconds((double) (findRecoveryFrom(fromNanos) - fromNanos));
  }

  private long findRecoveryFrom(long fromNanos) {
    return recoveryTime.findRecoveryNanos(fromNanos).orElseGet(recoveryNanos::getAsLong);
  }

  /**
   * Returns the time from which {@code shed_latency} and {@code amplification} apply: 0, or, if a
   * rescue found the chain failing, the end of the first recovered second after it. A later
   * incident earns no waiver.
   */
  public long getPromiseStartNanos() {
    Optional<Action> rescue = findRescue();
    if (rescue.isEmpty() || recoveryNanos.isEmpty()) {
      return 0;
    }
    long rescueNanos = rescue.get().startNanos();
    // The action itself may answer the requests of the last rider timeout before it.
    return recoveryTime.isHealthyBefore(rescueNanos - events.run().riderTimeoutNanos())
        ? 0
        : recoveryTime.findFirstHealthySecond(rescueNanos, findRecoveryFrom(rescueNanos))
            + Nanos.SECOND;
  }

  /**
   * Returns the first switch to other controls, or the first response in a run without controls.
   * Controls that stay the same answer for the whole run, whatever an operator does.
   */
  private Optional<Action> findRescue() {
    String controls = events.run().controls();
    return events.actions().stream()
        .filter(action -> action.controls() != null && !action.controls().equals(controls))
        .findFirst()
        .or(
            () ->
                Action.findFirstResponse(events.actions(), events.getTrigger())
                    .filter(action -> controls.equals("off")));
  }

  public PromiseResult createResult() {
    Interval afterTrigger = new Interval(events.getTrigger().endNanos(), events.endNanos());
    long windowStartNanos = events.getRecoveryWindow().startNanos();
    String origin = windowStartNanos > afterTrigger.startNanos() ? "last action" : "trigger";
    Optional<String> exclusion =
        findRemovedCapacity(afterTrigger).or(() -> findExcessLoad(afterTrigger));
    if (exclusion.isPresent()) {
      return new PromiseResult(PromiseStatus.NOT_APPLICABLE, exclusion.get());
    }
    double windowSeconds = Nanos.toSeconds((double) events.run().recoveryWindowNanos());
    if (getVerdict() == Verdict.RECOVERED) {
      return new PromiseResult(
          PromiseStatus.PASS,
          String.format(
              Locale.ROOT,
              "Goodput stayed at 90%% of its pre-trigger level from %.1f s after the %s; the"
                  + " bound is %.0f s.",
              Nanos.toSeconds((double) Math.max(0, recoveryNanos.getAsLong() - windowStartNanos)),
              origin,
              windowSeconds));
    }
    if (!collapsedShards.isEmpty() && getVerdict() == Verdict.DEGRADED) {
      return new PromiseResult(
          PromiseStatus.FAIL,
          String.format(
              Locale.ROOT,
              "Most reads or bookings of %s were still lost %.0f s after the %s.",
              collapsedShards.stream()
                  .map(shard -> "store-" + shard)
                  .collect(Collectors.joining(", ")),
              windowSeconds,
              origin));
    }
    Figures figures = measureTraffic(traffic, events.getPeriodAfterRecoveryWindow());
    return new PromiseResult(
        PromiseStatus.FAIL,
        String.format(
            Locale.ROOT,
            "Goodput%s did not stay at 90%% of its pre-trigger level from %.0f s after the %s;"
                + " the mean of all requests was %.1f%%.",
            describeUnrecoveredKinds(),
            windowSeconds,
            origin,
            100 * figures.get(Figure.GOODPUT)));
  }

  private String describeUnrecoveredKinds() {
    return Stream.concat(
            kinds.stream()
                .filter(kind -> Double.isNaN(getRecoverySeconds(kind.traffic())))
                .map(kind -> kind.kind().name()),
            populations.stream()
                .filter(population -> Double.isNaN(getRecoverySeconds(population)))
                .map(population -> population.getPopulation().name()))
        .map(name -> " of '" + name + "'")
        .collect(Collectors.joining(" and"));
  }

  private Optional<String> findExcessLoad(Interval afterTrigger) {
    Interval preTrigger = events.getPreTriggerPeriod();
    Figures before = measureTraffic(offered.traffic(), preTrigger);
    double rateBefore = offered.getRate(preTrigger);
    double rate = offered.getRate(afterTrigger);
    double varianceAfter = offered.getVariance(afterTrigger);
    double varianceBefore = offered.getVariance(preTrigger);
    boolean withinCapacity =
        rate - RATE_TOLERANCE_SIGMAS * Math.sqrt(varianceAfter)
            <= PROMISED_CAPACITY_SHARE * before.get(Figure.ADVERTISED_CAPACITY);
    if (withinCapacity
        || rate - RATE_TOLERANCE_SIGMAS * Math.sqrt(varianceAfter + varianceBefore) <= rateBefore) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "The load after the trigger, %,.0f requests/s, is higher than before it and not within"
                + " 80%% of an advertised capacity.",
            rate));
  }

  private Optional<String> findRemovedCapacity(Interval afterTrigger) {
    RunDescription run = events.run();
    Set<Integer> killed =
        events.listFaultsAndRestarts().stream()
            .filter(fault -> fault.type() == FaultType.KILL)
            .flatMap(fault -> fault.nodes().stream())
            .collect(Collectors.toSet());
    for (int shard = 0; shard < run.countGroups(Tier.STORE); shard++) {
      if (getSurvivingShare(run.findReplicas(shard), killed) <= 0.5) {
        return Optional.of("A kill removed the majority of shard " + shard + ".");
      }
    }
    return run.tiers().stream()
        .filter(settings -> isStarvedByKills(settings, killed, afterTrigger))
        .findFirst()
        .map(
            settings ->
                "A kill left the %s tier with less capacity than the load needs."
                    .formatted(settings.tier().name().toLowerCase(Locale.ROOT)));
  }

  /**
   * Returns whether the load exceeds what is left of a tier, and kills are the reason. They are not
   * if the load exceeds the tier with the killed nodes, and fits it with those that scaling
   * removed.
   */
  private boolean isStarvedByKills(
      RunDescription.TierSettings settings, Set<Integer> killed, Interval period) {
    Tier tier = settings.tier();
    List<Integer> nodes = events.run().findNodes(tier);
    if (tier == Tier.STORE || nodes.stream().noneMatch(killed::contains)) {
      return false;
    }
    RequestCounts load =
        tier == Tier.CACHE ? offered.traffic().getReads() : offered.traffic().getRequests();
    double rate =
        offered.getRatioToSent(period)
            * (double) load.requests().sumInterval(period)
            / period.getLengthSeconds();
    // The capacity is that of the initial nodes, and 0 if only the CPU limits the tier.
    int initialCount = events.run().countGroups(tier);
    double neededCount =
        settings.capacity() > 0
            ? Math.max(1, Math.min(initialCount, initialCount * rate / settings.capacity()))
            : 1;
    List<Integer> present = events.samples().getPresence().filterPresent(nodes, events.endNanos());
    long killedCount = nodes.stream().filter(killed::contains).count();
    long runningCount = present.stream().filter(node -> !killed.contains(node)).count();
    long scaledInCount = Math.max(0, initialCount - killedCount - runningCount);
    return runningCount < neededCount
        && (runningCount + killedCount >= neededCount
            || runningCount + scaledInCount < neededCount);
  }

  private static double getSurvivingShare(List<Integer> nodes, Set<Integer> killed) {
    return (double) nodes.stream().filter(node -> !killed.contains(node)).count() / nodes.size();
  }

  private static Figures measureTraffic(Traffic traffic, Interval interval) {
    Figures figures = new Figures();
    traffic.addFigures(figures, interval);
    return figures;
  }
}
