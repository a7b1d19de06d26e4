package dev.marisol.testbed.scenario;

import dev.marisol.checker.verdict.RecoveryCheck;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.CostModel;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A validated scenario with its defaults filled in, its random faults drawn and {@code scale}
 * already applied to every value. {@code ScenarioDocument} creates it.
 *
 * @param duration the configured measured period; see {@link #getMeasuredDuration}
 * @param requestWeight the number of requests for whose CPU one simulated request pays, which is
 *     {@code cpu_scale / scale} and at least 1
 * @param cpuLimits the cores of each process, for the tiers that have a limit; not scaled
 * @param trigger null if only the faults make the trigger
 * @param faults in ascending order of start time
 * @param actions in ascending order of start time
 * @param expectations by control set name, such as {@code off}
 * @param service the user's service that takes the chain's place, if any
 */
public record Scenario(
    String name,
    String description,
    long seed,
    Duration duration,
    Duration recoveryWindow,
    double scale,
    double requestWeight,
    Topology topology,
    Inventory inventory,
    Workload workload,
    Rider rider,
    CallingTier gateway,
    CallingTier booking,
    Cache cache,
    Store store,
    Map<Tier, Double> cpuLimits,
    @Nullable Trigger trigger,
    List<Fault> faults,
    List<Action> actions,
    List<AutoscalerSettings> autoscalers,
    Map<String, String> controlParameters,
    Map<String, Expectation> expectations,
    @Nullable ServiceSpec service,
    ScenarioText text) {

  /** The start and end of the trigger in a steady scenario without faults. */
  private static final Duration IMPLICIT_TRIGGER_TIME = Duration.ofSeconds(10);

  /** The period after the recovery window over which the final state is measured. */
  public static final Duration FINAL_PERIOD = Duration.ofSeconds(10);

  /** A run is not prolonged by more than this. It is invalid if it would then be recovered. */
  public static final Duration MAX_EXTENSION = Duration.ofMinutes(15);

  /** With this mean, fewer than the five requests that a verdict needs arrive in 0.002% of runs. */
  private static final int EXPECTED_SAMPLE_SIZE = 20;

  /** The nominal service time of a tier other than the store, if it has a capacity. */
  public static final Duration TIER_SERVICE_TIME = Duration.ofMillis(1);

  /** The calls that a layer makes to the next one; {@code timeout} is per attempt. */
  public record Calls(Duration timeout, int retries, Backoff backoff) {
    /** Returns a bound on the time that all attempts of one call take. */
    public Duration getMaxDuration() {
      return timeout.plusNanos(backoff.getMaxDelayNanos(retries)).multipliedBy(retries + 1L);
    }

    ChainSettings.Calls toSettings() {
      return new ChainSettings.Calls(timeout.toNanos(), retries, backoff);
    }
  }

  /** Riders that are not {@code cooperative} retry as with controls off, whatever the controls. */
  public record Rider(Calls calls, boolean cooperative, Protocol protocol) {
    /** How riders reach the gateways on real processes. */
    public enum Protocol {
      /** One multiplexed connection from each generator to each gateway. */
      H2C,
      /** One request at a time on a connection, which a timeout closes. */
      HTTP1
    }
  }

  /**
   * The gateway or booking tier. {@code capacity} is the tier's requests/s, or 0 for no limit.
   * {@code eventLoopCount} is per process.
   */
  public record CallingTier(
      Calls calls,
      int maxConcurrency,
      Duration queueTimeout,
      double capacity,
      int eventLoopCount) {}

  /**
   * {@code maxEntries} is per node. {@code capacity} is the tier's requests/s, or 0 for no limit.
   */
  public record Cache(
      Duration ttl,
      Duration maxStaleness,
      boolean changeFeed,
      int maxEntries,
      Eviction eviction,
      Duration queueTimeout,
      double capacity) {

    /** Returns how long an entry is servable after its fill. */
    public Duration getEntryLifetime() {
      return changeFeed || ttl.compareTo(maxStaleness) < 0 ? ttl : maxStaleness;
    }
  }

  /** {@code capacity} is the queries/s of all shards together. */
  public record Store(
      double capacity,
      Duration serviceTime,
      Duration queueTimeout,
      CostModel costs,
      @Nullable Duration repairDelay) {}

  /** Returns the text of a self-contained scenario file that loads to an equal scenario. */
  public String yaml() {
    return text.toString();
  }

  /** Returns this scenario with other spares, for a chain that is scaled by command. */
  public Scenario withSpares(ToIntFunction<Tier> maxCountOfTier) {
    return new Scenario(
        name,
        description,
        seed,
        duration,
        recoveryWindow,
        scale,
        requestWeight,
        topology.withMaxCounts(maxCountOfTier),
        inventory,
        workload,
        rider,
        gateway,
        booking,
        cache,
        store,
        cpuLimits,
        trigger,
        faults,
        actions,
        autoscalers,
        controlParameters,
        expectations,
        service,
        text);
  }

  /** Returns the rider of each population, or the only one of a scenario without populations. */
  public List<Rider> listRiders() {
    return workload.populations().isEmpty()
        ? List.of(rider)
        : workload.populations().stream().map(Population::rider).toList();
  }

  /** Returns the number of retries of each of {@link #listRiders}. */
  public IntSummaryStatistics summarizeRiderRetries() {
    return listRiders().stream().mapToInt(each -> each.calls().retries()).summaryStatistics();
  }

  /** Returns the popularity of the keys before any day is released. */
  public KeyDistribution createKeyDistribution() {
    Set<Integer> unreleasedDays = Fault.Release.collectDays(faults.stream());
    return new KeyDistribution(inventory, workload.trainSkew(), workload.daySkew(), unreleasedDays);
  }

  /** Returns the scheduled start of the trigger. */
  public Duration getTriggerStart() {
    return streamTriggerTimes().min(Comparator.naturalOrder()).orElse(IMPLICIT_TRIGGER_TIME);
  }

  /** Returns the start of the trigger, or of a fault that precedes an explicit one. */
  public Duration getFirstFaultTime() {
    return faults.stream()
        .map(Fault::at)
        .reduce(getTriggerStart(), BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  /**
   * Returns the time before which losses end a run as unhealthy. For a user's service that is its
   * first fault, even if a rate profile has started the trigger earlier.
   */
  public Duration getHealthCheckTime() {
    return service == null || faults.isEmpty() ? getFirstFaultTime() : faults.get(0).at();
  }

  /** Returns the scheduled end of the trigger, or of a fault that outlasts an explicit one. */
  public Duration getTriggerEnd() {
    return Stream.concat(streamTriggerTimes(), faults.stream().map(Fault::getEnd))
        .max(Comparator.naturalOrder())
        .orElse(IMPLICIT_TRIGGER_TIME);
  }

  private Stream<Duration> streamTriggerTimes() {
    Stream<Duration> faultStarts = faults.stream().map(Fault::at);
    if (trigger == null) {
      return faultStarts;
    }
    Stream<Duration> bounds = Stream.of(trigger.start(), trigger.end());
    return trigger.explicit() ? bounds : Stream.concat(bounds, faultStarts);
  }

  /** Returns {@code triggerEnd}, or the scheduled end of the last action if that is later. */
  public Duration getRecoveryWindowStart(Duration triggerEnd) {
    return actions.stream()
        .map(Action::getEnd)
        .reduce(triggerEnd, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /** Returns the measured period of a run whose trigger ends at {@code triggerEnd}. */
  public Duration getMeasuredDuration(Duration triggerEnd) {
    Duration windowStart = getRecoveryWindowStart(triggerEnd);
    Duration shortest = getMinDuration(windowStart);
    return Stream.concat(
            Stream.of(getRelapseDelay())
                .filter(delay -> delay.compareTo(MAX_EXTENSION) <= 0)
                .map(FINAL_PERIOD::plus),
            streamSamplePeriods(shortest))
        .map(windowStart::plus)
        .reduce(shortest, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  private Duration getMinDuration(Duration windowStart) {
    return Collections.max(List.of(duration, windowStart.plus(recoveryWindow).plus(FINAL_PERIOD)));
  }

  /** Returns how long the rate at {@code time} takes for a sample of each kind and population. */
  private Stream<Duration> streamSamplePeriods(Duration time) {
    double rate = service == null ? workload.rateProfile().getRate(time.toNanos()) : 0;
    return JudgedTraffic.streamSampleShares(this)
        .mapToObj(share -> rate * share)
        .filter(
            classRate ->
                classRate * MAX_EXTENSION.toSeconds() >= RecoveryCheck.MIN_KIND_REQUEST_COUNT)
        .map(
            classRate ->
                Math.min(
                    MAX_EXTENSION.toSeconds(), (long) Math.ceil(EXPECTED_SAMPLE_SIZE / classRate)))
        .map(Duration::ofSeconds);
  }

  /**
   * Returns the longest time for which the load goes on after the measured period. It allows for
   * every timely journey, and for every attempt of a judged request, since late answers decide
   * between {@code degraded} and {@code collapsed}.
   */
  public Duration getMaxLoadTail() {
    return Stream.concat(
            workload.populations().stream().map(Population::getMaxTimelyDuration),
            JudgedTraffic.listPopulations(this).stream()
                .map(population -> population.rider().calls().getMaxDuration()))
        .max(Comparator.naturalOrder())
        .orElse(rider.calls().getMaxDuration());
  }

  /** Returns how long after the start of the recovery window the chain can still relapse. */
  public Duration getRelapseDelay() {
    return RelapseDelay.computeDelay(this);
  }

  /** Returns the scheduled measured period before any extension for a relapse or a sample. */
  Duration getUnextendedDuration() {
    return getMinDuration(getRecoveryWindowStart(getTriggerEnd()));
  }

  /** Returns the key of {@link #expectations} that applies to a run with {@code controls}. */
  public Optional<String> findExpectationKey(ControlSet controls) {
    return service == null
        ? Expectation.findKey(expectations, controls)
        : Expectation.findServiceKey(expectations, controls);
  }

  /** Returns the expectation of a run with {@code controls}, or {@link Expectation#NONE}. */
  public Expectation findExpectation(ControlSet controls) {
    return findExpectationKey(controls).map(expectations::get).orElse(Expectation.NONE);
  }

  /** Returns whether a run that starts with {@code controls} later switches to others. */
  public boolean switchesControls(ControlSet controls) {
    return controls.equals(ControlSet.RESCUE) || streamSwitchedControls().findAny().isPresent();
  }

  /** Returns the control sets that the actions switch to. */
  public Stream<ControlSet> streamSwitchedControls() {
    return actions.stream()
        .filter(Action.SetControls.class::isInstance)
        .map(action -> ((Action.SetControls) action).controls());
  }

  /** Returns the requests/s of a whole tier, or 0 if only the CPU limits it. */
  public double getCapacity(Tier tier) {
    return switch (tier) {
      case GATEWAY -> gateway.capacity();
      case BOOKING -> booking.capacity();
      case CACHE -> cache.capacity();
      case STORE -> store.capacity();
    };
  }

  /** Returns the cores of each process of {@code tier}: infinity if it has no limit. */
  public double getCpuLimit(Tier tier) {
    return cpuLimits.getOrDefault(tier, Double.POSITIVE_INFINITY);
  }

  /** Returns the settings of every node for a run with {@code controls}. */
  public ChainSettings toChainSettings(ControlSet controls) {
    return new ChainSettings(
        seed,
        topology,
        inventory,
        rider.calls().timeout().toNanos(),
        gateway.calls().toSettings(),
        booking.calls().toSettings(),
        createStage(Tier.GATEWAY, gateway.maxConcurrency(), gateway.queueTimeout()),
        createStage(Tier.BOOKING, booking.maxConcurrency(), booking.queueTimeout()),
        createStage(Tier.CACHE, Integer.MAX_VALUE, cache.queueTimeout()),
        createStage(Tier.STORE, Integer.MAX_VALUE, store.queueTimeout()),
        new ChainSettings.Cache(
            cache.ttl().toNanos(),
            cache.maxStaleness().toNanos(),
            cache.changeFeed(),
            cache.maxEntries(),
            cache.eviction(),
            recoveryWindow.toNanos()),
        controls,
        controlParameters,
        rider.protocol() == Rider.Protocol.HTTP1);
  }

  private ChainSettings.Stage createStage(Tier tier, int maxConcurrency, Duration queueTimeout) {
    boolean isStore = tier == Tier.STORE;
    return new ChainSettings.Stage(
        getCapacity(tier) / (isStore ? topology.storeShards() : topology.countNodes(tier)),
        (isStore ? store.serviceTime() : TIER_SERVICE_TIME).toNanos(),
        maxConcurrency,
        queueTimeout.toNanos(),
        isStore ? store.costs() : CostModel.DEFAULT,
        cpuLimits.getOrDefault(tier, 0.0),
        tier == Tier.GATEWAY ? gateway.eventLoopCount() : 1);
  }
}
