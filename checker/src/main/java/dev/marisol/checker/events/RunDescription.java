package dev.marisol.checker.events;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the checker needs to know about a run. Every host records an equal description.
 *
 * @param controls the entry of {@code --controls}, such as {@code off} or {@code on}
 * @param finalControls the names of the controls in effect at the end; only the explanation uses it
 * @param expectedVerdict the scenario's {@code expect} for these controls, if it has one
 * @param limits the numeric limits of that {@code expect}
 * @param scheduledTrigger the part of the trigger that no fault event records, if there is one
 * @param faultCount faults in the schedule; each index below this must be recorded by some host
 * @param actionCount the same for actions
 * @param finalQueryRatio a healthy chain's predicted store load per request at the run's last rate,
 *     as a multiple of that at its rate before the trigger; only the explanation uses it
 * @param nodes every node of the run, in the order of the node indexes that events use
 * @param tiers one entry for each tier
 * @param metricNames the name of each position in {@link Event.NodeSample#values}
 * @param requestKinds those of a user's service; empty for the chain
 * @param populations empty if the scenario names none
 */
public record RunDescription(
    String scenario,
    String controls,
    List<String> finalControls,
    long seed,
    double scale,
    boolean simulated,
    @Nullable Verdict expectedVerdict,
    Limits limits,
    @Nullable ScheduledTrigger scheduledTrigger,
    int hostCount,
    int generatorCount,
    int faultCount,
    int actionCount,
    int seatCount,
    long riderTimeoutNanos,
    boolean cooperativeRiders,
    long maxStalenessNanos,
    long recoveryWindowNanos,
    double finalQueryRatio,
    List<Node> nodes,
    List<TierSettings> tiers,
    List<String> metricNames,
    List<RequestKind> requestKinds,
    List<Population> populations) {

  public static final int MAX_PROCESS_COUNT = 10_000;
  private static final int MAX_FAULT_COUNT = 1_000_000;

  public RunDescription {
    finalControls = List.copyOf(finalControls);
    nodes = List.copyOf(nodes);
    tiers = List.copyOf(tiers);
    metricNames = List.copyOf(metricNames);
    requestKinds = List.copyOf(requestKinds);
    populations = List.copyOf(populations);
    requireNonNull(scenario, "scenario");
    requireNonNull(controls, "controls");
    requireNonNull(limits, "limits");
    checkRange("hostCount", hostCount, 1, MAX_PROCESS_COUNT);
    checkRange("generatorCount", generatorCount, 1, MAX_PROCESS_COUNT);
    checkRange("faultCount", faultCount, 0, MAX_FAULT_COUNT);
    checkRange("actionCount", actionCount, 0, MAX_FAULT_COUNT);
    checkRange("seatCount", seatCount, 1, RiderHistoryFormat.MAX_SEAT_COUNT);
    checkRange("riderTimeoutNanos", riderTimeoutNanos, 1, RiderHistoryFormat.MAX_TIME_NANOS);
    checkRange("maxStalenessNanos", maxStalenessNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
    checkRange("recoveryWindowNanos", recoveryWindowNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
  }

  /** Returns whether the run is of a user's service, of which only the URLs are known. */
  @JsonIgnore
  public boolean isExternalService() {
    return nodes.stream().allMatch(node -> node.tier() == Tier.GATEWAY);
  }

  /** Returns whether a population that is not unwelcome has a journey. */
  public boolean hasJourneys() {
    return populations.stream()
        .anyMatch(population -> population.hasJourney() && !population.unwelcome());
  }

  public boolean hasUnwelcomeRiders() {
    return populations.stream().anyMatch(Population::unwelcome);
  }

  /** Returns this description as it would be if all riders had the given settings. */
  public RunDescription withRiders(long timeoutNanos, boolean cooperative) {
    return new RunDescription(
        scenario,
        controls,
        finalControls,
        seed,
        scale,
        simulated,
        expectedVerdict,
        limits,
        scheduledTrigger,
        hostCount,
        generatorCount,
        faultCount,
        actionCount,
        seatCount,
        timeoutNanos,
        cooperative,
        maxStalenessNanos,
        recoveryWindowNanos,
        finalQueryRatio,
        nodes,
        tiers,
        metricNames,
        requestKinds,
        populations);
  }

  /** Returns the number of nodes at the start. */
  public int countInitialNodes() {
    return (int) nodes.stream().filter(node -> !node.spare()).count();
  }

  /** Returns the number of shards of the store, or the initial number of nodes of another tier. */
  public int countGroups(Tier tier) {
    return nodes.stream()
        .filter(node -> node.tier() == tier && !node.spare())
        .mapToInt(node -> node.group() + 1)
        .max()
        .orElse(0);
  }

  /** Returns the indexes of the nodes of {@code tier}. */
  public List<Integer> findNodes(Tier tier) {
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index).tier() == tier)
        .boxed()
        .toList();
  }

  /** Returns the indexes of the replicas of {@code shard}. */
  public List<Integer> findReplicas(int shard) {
    return findNodes(Tier.STORE).stream()
        .filter(index -> nodes.get(index).group() == shard)
        .toList();
  }

  static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be in [" + minimum + ", " + maximum + "], got " + value);
    }
  }

  /**
   * The highest figures with which a run passes; null for no limit.
   *
   * @param brokenPromises the names of the promises whose failure does not fail the run
   */
  public record Limits(
      @Nullable Long maxLostRequests,
      @Nullable Long maxLostBookings,
      @Nullable Long maxLostJourneys,
      @Nullable Double maxRecoverySeconds,
      @Nullable Double maxP99LatencyMs,
      List<String> brokenPromises) {
    public static final Limits NONE = new Limits(null, null, null, null, null, List.of());

    public Limits {
      brokenPromises = List.copyOf(brokenPromises);
    }
  }

  /**
   * The scenario's {@code trigger}, or else the ramps and spikes of its rate profile.
   *
   * @param explicit whether this is the whole trigger, whatever faults the run has
   */
  public record ScheduledTrigger(long startNanos, long endNanos, boolean explicit) {
    public ScheduledTrigger {
      checkRange("startNanos", startNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
      checkRange("endNanos", endNanos, startNanos, RiderHistoryFormat.MAX_TIME_NANOS);
    }
  }

  /** One entry of {@code service.requests}. */
  public record RequestKind(String name, boolean critical) {
    public RequestKind {
      requireNonNull(name, "name");
    }
  }

  /**
   * One entry of {@code populations}.
   *
   * @param unwelcome whether its losses affect neither the verdict nor a limit
   * @param timeoutNanos the time within which its requests must be answered
   * @param cooperative as {@link RunDescription#cooperativeRiders}, for this population
   * @param retryCount the attempts that a request may make after its first
   * @param steps those of its journey; empty if it sends single requests
   */
  public record Population(
      String name,
      boolean unwelcome,
      long timeoutNanos,
      boolean cooperative,
      int retryCount,
      List<Step> steps) {
    public Population {
      steps = List.copyOf(steps);
      requireNonNull(name, "name");
      checkRange("timeoutNanos", timeoutNanos, 1, RiderHistoryFormat.MAX_TIME_NANOS);
      checkRange(
          "requests of a journey",
          steps.stream().mapToLong(Step::repeatCount).sum(),
          0,
          Integer.MAX_VALUE);
    }

    public boolean hasJourney() {
      return !steps.isEmpty();
    }

    /** Returns the number of requests that one start causes in a healthy run. */
    public int countRequestsPerStart() {
      return Math.max(1, steps.stream().mapToInt(Step::repeatCount).sum());
    }
  }

  /**
   * One step of a journey.
   *
   * @param name the name of its request, such as {@code availability}
   * @param repeatCount the answers that a rider needs before the next step
   */
  public record Step(String name, int repeatCount) {
    public Step {
      requireNonNull(name, "name");
      checkRange("repeatCount", repeatCount, 1, Integer.MAX_VALUE);
    }
  }

  /** The tiers of the chain. */
  public enum Tier {
    GATEWAY,
    BOOKING,
    CACHE,
    STORE
  }

  /**
   * One node.
   *
   * @param name such as {@code cache-3} or {@code store-1-2}
   * @param group the shard of a store replica; for another node, its index within its tier
   * @param spare whether it has no process at the start, and may be added later
   */
  public record Node(String name, Tier tier, int group, boolean spare) {
    public Node(String name, Tier tier, int group) {
      this(name, tier, group, false);
    }

    public Node {
      requireNonNull(name, "name");
      requireNonNull(tier, "tier");
      checkRange("group", group, 0, MAX_PROCESS_COUNT);
    }
  }

  /**
   * The configured service of one tier.
   *
   * @param capacity the requests/s of the tier's initial nodes together, or 0 if only the CPU
   *     limits it
   * @param serviceTimeNanos the mean service time, or 0 without a capacity
   * @param callerTimeoutNanos the per-attempt timeout of the layer that calls this tier
   */
  public record TierSettings(
      Tier tier, double capacity, long serviceTimeNanos, long callerTimeoutNanos) {}
}
