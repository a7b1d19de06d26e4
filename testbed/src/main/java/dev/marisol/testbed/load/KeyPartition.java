package dev.marisol.testbed.load;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Demand;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys that one generator sends. Every attempt on a key comes from one generator, so that the
 * checker compares times of one clock only.
 */
public record KeyPartition(int generatorIndex, int generatorCount) {
  /** The share of a sole generator. */
  public static final KeyPartition ALL_KEYS = new KeyPartition(0, 1);

  /**
   * Leaves room for the retries of a collapse, which triple a generator's work, to about half a
   * core. See journal/generator-request-path.md.
   */
  private static final double RATE_PER_GENERATOR = 50_000;

  /**
   * For the first {@link #MAX_LIGHT_GENERATOR_COUNT} generators of a run, whose extra cost is
   * small. Such a generator keeps up while a hypervisor takes half of its CPU.
   */
  private static final double LIGHT_RATE_PER_GENERATOR = 25_000;

  /**
   * For cooperative riders with all controls on, who rarely retry. Each generator polls each
   * gateway, so once there are several, fewer and busier ones take much less CPU. Only for one
   * host: on several, the generators do not compete for cores, and must carry the retries of a
   * failed host or shard.
   */
  private static final double DENSE_RATE_PER_GENERATOR = 100_000;

  /** During a fault each HTTP/1.1 attempt has its own connection, and so a file descriptor. */
  private static final double HTTP1_ATTEMPT_RATE_PER_GENERATOR = 16_000;

  /** A connection costs a loop about 90 microseconds. */
  private static final double HTTP1_ATTEMPT_RATE_PER_LOOP = 8000;

  /** With its handshake, a connection costs 250 to 400 microseconds; see journal/https-load.md. */
  private static final double TLS_ATTEMPT_RATE_PER_LOOP = 2000;

  /** After a switch, a second's worth of open attempts is refused, retried and answered at once. */
  private static final double RESCUE_RATE_PER_GENERATOR = 12_500;

  /** The retries of each request for which the rates above leave room. */
  private static final int USUAL_RETRY_COUNT = 3;

  private static final int MAX_LIGHT_GENERATOR_COUNT = 4;

  /** Ordinary skew gives a generator up to this much more than an even share. */
  private static final double TOLERATED_EXCESS = 0.3;

  public KeyPartition {
    if (generatorIndex < 0 || generatorIndex >= generatorCount) {
      throw new IllegalArgumentException(
          "generatorIndex must be in [0, " + generatorCount + "), got " + generatorIndex);
    }
  }

  /** Returns how many generator processes a run on one host needs with {@code controls}. */
  public static int countGenerators(Scenario scenario, ControlSet controls) {
    return countGenerators(scenario, controls, /* hostCount= */ 1, /* loadHostCount= */ 0);
  }

  /**
   * Returns how many generator processes a run on {@code hostCount} hosts needs in total, if {@code
   * loadHostCount} of them run no node.
   */
  public static int countGenerators(
      Scenario scenario, ControlSet controls, int hostCount, int loadHostCount) {
    double peakRate = OfferedLoad.fromScenario(scenario).getPeakRate();
    if (hasConnectionPerAttempt(scenario)) {
      return Math.max(
          1,
          (int) Math.ceil(peakRate * countAttempts(scenario) / HTTP1_ATTEMPT_RATE_PER_GENERATOR));
    }
    peakRate += sumExtraRetryRates(scenario);
    if (!controls.equals(ControlSet.ON)) {
      peakRate += sumRefreshRates(scenario);
    }
    int lightCount = Math.max(1, (int) Math.ceil(peakRate / LIGHT_RATE_PER_GENERATOR));
    if (scenario.switchesControls(controls)) {
      double nominalRate = scenario.workload().rateProfile().getMaxRate();
      return Math.max(lightCount, (int) Math.ceil(nominalRate / RESCUE_RATE_PER_GENERATOR));
    }
    boolean isDense =
        hostCount == 1
            && controls.equals(ControlSet.ON)
            && scenario.listRiders().stream().allMatch(Scenario.Rider::cooperative);
    int count =
        Math.max(
            Math.min(lightCount, MAX_LIGHT_GENERATOR_COUNT),
            (int) Math.ceil(peakRate / (isDense ? DENSE_RATE_PER_GENERATOR : RATE_PER_GENERATOR)));
    // Each load host gets the same count.
    return loadHostCount == 0 ? count : count + Math.floorMod(-count, loadHostCount);
  }

  /**
   * Returns how many event loops this generator needs. It is more than one over HTTP/1.1, or if
   * popular keys give it far more than an even share of the peak load.
   */
  public int countLoops(Scenario scenario, ControlSet controls) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    KeyTables tables = new KeyTables(scenario);
    OwnedKeys keys = new OwnedKeys(scenario, tables, this);
    Map<OfferedLoad.Mix, Double> sharesByMix = new HashMap<>();
    double peakRate = 0;
    for (OfferedLoad.Level level : load.listExtremeLevels()) {
      double share =
          sharesByMix.computeIfAbsent(
              level.mix(),
              mix ->
                  Demand.listDemands(scenario, tables, mix).stream()
                      .mapToDouble(keys::getShare)
                      .sum());
      peakRate = Math.max(peakRate, level.rate() * share);
    }
    double ratePerLoop = load.getPeakRate() / countGenerators(scenario, controls);
    if (hasConnectionPerAttempt(scenario)) {
      double attemptRate =
          usesTls(scenario) ? TLS_ATTEMPT_RATE_PER_LOOP : HTTP1_ATTEMPT_RATE_PER_LOOP;
      ratePerLoop = Math.min(ratePerLoop, attemptRate / countAttempts(scenario));
    }
    return Math.max(1, (int) Math.ceil(peakRate / ratePerLoop - TOLERATED_EXCESS));
  }

  /** Returns the request rate that costs as much as the retries of bots beyond the usual count. */
  private static double sumExtraRetryRates(Scenario scenario) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    return scenario.workload().populations().stream()
        .filter(population -> !population.rider().cooperative())
        .mapToDouble(
            population ->
                load.selectStarts(population).getPeakRate()
                    * population.countRequestsPerStart()
                    * Math.max(0, population.rider().calls().retries() - USUAL_RETRY_COUNT)
                    / (USUAL_RETRY_COUNT + 1))
        .sum();
  }

  /**
   * Returns the requests/s that refreshes add at the start of a collapse. Riders who give up soon
   * offset them, so each request counts for half of one refresh.
   */
  private static double sumRefreshRates(Scenario scenario) {
    OfferedLoad load = OfferedLoad.fromScenario(scenario);
    return scenario.workload().populations().stream()
        .filter(population -> population.refreshCount() > 0)
        .mapToDouble(
            population ->
                load.selectStarts(population).getPeakRate()
                    * population.countRequestsPerStart()
                    / 2)
        .sum();
  }

  private static boolean hasConnectionPerAttempt(Scenario scenario) {
    return scenario.service() != null
        || scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1;
  }

  private static boolean usesTls(Scenario scenario) {
    ServiceSpec service = scenario.service();
    return service != null && service.urls().stream().anyMatch(ServiceSpec::usesTls);
  }

  /** Returns the attempts of a request to size for. The bounds keep the process count sane. */
  private static int countAttempts(Scenario scenario) {
    return 1 + Math.min(Math.max(scenario.summarizeRiderRetries().getMax(), USUAL_RETRY_COUNT), 7);
  }
}
