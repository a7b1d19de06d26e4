package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Gives the verdict of a valid run, and checks the {@code recovery} promise. */
public final class RecoveryCheck {
  private static final double COLLAPSED_GOODPUT = 0.5;

  private static final double PROMISED_CAPACITY_SHARE = 0.8;

  /** Arrivals are Poisson, so a rate is higher only if it exceeds this many standard errors. */
  private static final double RATE_TOLERANCE_SIGMAS = 4;

  /** A kind that fails two of three requests has this many answers in a row in 0.4% of runs. */
  public static final int MIN_KIND_REQUEST_COUNT = 5;

  private final RunEvents events;
  private final Traffic traffic;
  private final List<KindTraffic> kinds;
  private final RecoveryTime recoveryTime;
  private final List<Integer> collapsedShards;

  /**
   * When the chain recovered, no earlier than the trigger's end; empty if not within the window.
   */
  private final OptionalLong recoveryNanos;

  public RecoveryCheck(
      RunEvents events, Traffic traffic, ShardTraffic shards, List<KindTraffic> kinds) {
    this.events = events;
    this.traffic = traffic;
    this.kinds = kinds;
    recoveryTime = new RecoveryTime(events, traffic, shards, kinds);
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
    return recoveryNanos.isPresent() ? Verdict.RECOVERED : classifyFailure(traffic);
  }

  /** Returns a clause for each reason why the evidence does not support {@code recovered}. */
  public List<String> findProblems() {
    if (recoveryNanos.isEmpty()) {
      return List.of();
    }
    List<String> problems = new ArrayList<>();
    if (kinds.isEmpty()) {
      findChainProblem("reads", traffic.getReads()).ifPresent(problems::add);
      findChainProblem("bookings", traffic.getBookings()).ifPresent(problems::add);
      findUnobservedRelapse().ifPresent(problems::add);
    }
    for (KindTraffic kind : kinds) {
      findProblem("requests '" + kind.kind().name() + "'", kind.traffic().getRequests())
          .ifPresent(problems::add);
    }
    return problems;
  }

  /** A workload may have no bookings or no reads, other than those of a release. */
  private Optional<String> findChainProblem(String name, RequestCounts counts) {
    LongSummaryStatistics releaseTimes =
        events.faults().stream()
            .filter(fault -> fault.type() == FaultType.RELEASE)
            .flatMapToLong(fault -> LongStream.of(fault.startNanos(), fault.endNanos()))
            .summaryStatistics();
    long releasedCount =
        releaseTimes.getCount() == 0
            ? 0
            : counts
                .requests()
                .sumBins(
                    BinnedCounter.toBin(releaseTimes.getMin()) - 1,
                    BinnedCounter.toBin(releaseTimes.getMax()) + 2);
    return counts.requests().sumAll() == releasedCount
        ? Optional.empty()
        : findProblem(name, counts);
  }

  /** Half of the final period suffices, since a runner times the trigger's end with some lag. */
  private Optional<String> findUnobservedRelapse() {
    long windowStartNanos = events.getRecoveryWindow().startNanos();
    return events.findEvents(Event.ScenarioDescribed.class).stream()
        .filter(scenario -> scenario.relapseDelayNanos() > 0)
        .map(scenario -> windowStartNanos + scenario.relapseDelayNanos())
        .filter(expiryNanos -> events.endNanos() < expiryNanos + RunEvents.PERIOD_NANOS / 2)
        .findFirst()
        .map(
            expiryNanos ->
                "the chain can relapse when the entries that it cached before the last change expire;"
                    + " lower cache.ttl, or raise duration to "
                    + Math.round(Nanos.toSeconds((double) (expiryNanos + RunEvents.PERIOD_NANOS)))
                    + "s");
  }

  private Optional<String> findProblem(String name, RequestCounts counts) {
    return recoveryTime
        .findMissingEvidence(counts, MIN_KIND_REQUEST_COUNT)
        .map(
            sample ->
                "%s are too rare to judge (%s); raise their share or the duration"
                    .formatted(name, sample));
  }

  /** Returns the verdict of one kind of request. */
  Verdict getVerdict(Traffic kind) {
    if (Double.isNaN(getRecoverySeconds(kind))) {
      return classifyFailure(kind);
    }
    return recoveryTime.findMissingEvidence(kind.getRequests(), MIN_KIND_REQUEST_COUNT).isPresent()
        ? Verdict.INVALID
        : Verdict.RECOVERED;
  }

  /** Returns the time from the trigger's end to the recovery of one kind of request, or NaN. */
  double getRecoverySeconds(Traffic kind) {
    long fromNanos = events.getTrigger().endNanos();
    OptionalLong nanos = recoveryTime.findRecoveryNanos(kind.getRequests(), fromNanos);
    return nanos.isEmpty() ? Double.NaN : Nanos.toSeconds((double) (nanos.getAsLong() - fromNanos));
  }

  private Verdict classifyFailure(Traffic requests) {
    Interval period = events.getPeriodAfterRecoveryWindow();
    Figures figures = new Figures();
    requests.addFigures(figures, period);
    return figures.get(Figure.GOODPUT_WITH_LATE_ANSWERS) < COLLAPSED_GOODPUT
            && findRemovedCapacity(period).isEmpty()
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

  /** Returns the time from the first action to recovery, or NaN without either. */
  public double getActionRecoverySeconds() {
    return events.actions().isEmpty()
        ? Double.NaN
        : measureSecondsFrom(events.actions().get(0).startNanos());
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
   * Returns the time from which {@code shed_latency} and {@code amplification} apply: 0, or, if
   * actions rescued a failing chain, the end of its first recovered second. Controls that stay the
   * same answer for the whole run, whatever an operator does.
   */
  public long getPromiseStartNanos() {
    String controls = events.run().controls();
    boolean keepsControls =
        !controls.equals("off")
            && events.actions().stream()
                .allMatch(
                    action -> action.controls() == null || action.controls().equals(controls));
    if (keepsControls || events.actions().isEmpty() || recoveryNanos.isEmpty()) {
      return 0;
    }
    long actionNanos = events.actions().get(0).startNanos();
    // The action itself may answer the requests of the last rider timeout before it.
    return recoveryTime.isHealthyBefore(actionNanos - events.run().riderTimeoutNanos())
        ? 0
        : findRecoveryFrom(actionNanos) + Nanos.SECOND;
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
    Figures figures = measureTraffic(events.getPeriodAfterRecoveryWindow());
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
    return kinds.stream()
        .filter(kind -> Double.isNaN(getRecoverySeconds(kind.traffic())))
        .map(kind -> " of '" + kind.kind().name() + "'")
        .collect(Collectors.joining(" and"));
  }

  private Optional<String> findExcessLoad(Interval afterTrigger) {
    Interval preTrigger = events.getPreTriggerPeriod();
    Figures before = measureTraffic(preTrigger);
    double rateBefore = before.get(Figure.REQUEST_RATE);
    double rate = measureTraffic(afterTrigger).get(Figure.REQUEST_RATE);
    double varianceAfter = rate / afterTrigger.getLengthSeconds();
    double varianceBefore = rateBefore / preTrigger.getLengthSeconds();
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
    for (RunDescription.TierSettings settings : run.tiers()) {
      Tier tier = settings.tier();
      List<Integer> nodes =
          events.samples().getPresence().filterPresent(run.findNodes(tier), events.endNanos());
      // The capacity is that of the initial nodes, so added nodes can make the share exceed 1.
      double share =
          tier == Tier.STORE
              ? getSurvivingShare(nodes, killed)
              : (double) nodes.stream().filter(node -> !killed.contains(node)).count()
                  / run.countGroups(tier);
      var load = tier == Tier.CACHE ? traffic.getReads() : traffic.getRequests();
      double rate = load.requests().sumInterval(afterTrigger) / afterTrigger.getLengthSeconds();
      boolean limited = tier != Tier.STORE && share < 1 && settings.capacity() > 0;
      if (share == 0 || (limited && settings.capacity() * share < rate)) {
        return Optional.of(
            "%s left the %s tier with less capacity than the load needs."
                .formatted(
                    nodes.stream().anyMatch(killed::contains) ? "A kill" : "Scaling",
                    tier.name().toLowerCase(Locale.ROOT)));
      }
    }
    return Optional.empty();
  }

  private static double getSurvivingShare(List<Integer> nodes, Set<Integer> killed) {
    return (double) nodes.stream().filter(node -> !killed.contains(node)).count() / nodes.size();
  }

  private Figures measureTraffic(Interval interval) {
    Figures figures = new Figures();
    traffic.addFigures(figures, interval);
    return figures;
  }
}
