package dev.marisol.testbed.chain;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Simulates a {@link RandomChainScenario} for each seed of a range, on all cores: even seeds with
 * controls off, odd seeds with controls on. Each runs without and with {@link RandomPauses}, and
 * both again with drains and resizes. One pair of seeds in eight also runs on two cells. It needs
 * no test library on the class path.
 */
final class RandomFaultsMain {
  private RandomFaultsMain() {}

  /** Takes FIRST_SEED and SEED_COUNT, and exits with status 1 if a seed fails. */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: RandomFaultsMain FIRST_SEED SEED_COUNT");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    Path outputDirectory = Files.createTempDirectory("marisol-seeds");
    List<String> failures = findFailures(firstSeed, seedCount, outputDirectory);
    PathUtils.deleteDirectory(outputDirectory);
    failures.forEach(System.out::println);
    System.out.printf("%d of %d seeds from %d failed%n", failures.size(), seedCount, firstSeed);
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  /** Returns the cause and the scenario of each seed that fails. */
  static List<String> findFailures(long firstSeed, long seedCount, Path outputDirectory) {
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(
            seed ->
                checkScenario(seed, RandomChainScenario.generateYaml(seed), outputDirectory)
                    .or(
                        () ->
                            checkScenario(
                                seed,
                                RandomChainScenario.generateYamlWithScaling(seed),
                                outputDirectory))
                    .or(
                        () ->
                            seed % 16 < 2
                                ? checkScenario(
                                    seed,
                                    RandomChainScenario.generateYamlWithCells(seed),
                                    outputDirectory)
                                : Optional.empty()))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> checkScenario(long seed, String scenario, Path outputDirectory) {
    String controls = seed % 2 == 0 ? "off" : "on";

    Optional<String> cause;
    try {
      int nodeCount = ScenarioDocument.parse(scenario, "seed").resolve().topology().countNodes();
      cause =
          findViolation(
              CheckedSimulation.runAndCheck(
                  scenario, controls, SimulationHooks.NONE, outputDirectory),
              controls.equals("on"));
      if (cause.isEmpty()) {
        // The checker is not told of these pauses, so it can judge only the safety promises.
        SimulationHooks pauses = new RandomPauses(seed, nodeCount);
        cause =
            findViolation(
                    CheckedSimulation.runAndCheck(scenario, controls, pauses, outputDirectory),
                    /* requiresAmplification= */ false)
                .map(text -> "with pauses, " + text);
      }
    } catch (IOException | InterruptedException | RuntimeException | AssertionError failure) {
      cause = Optional.of(ExceptionUtils.getStackTrace(failure));
    }
    return cause.map(
        text ->
            "seed %d with controls %s failed: %s%n%s".formatted(seed, controls, text, scenario));
  }

  private static Optional<String> findViolation(RunResult result, boolean requiresAmplification) {
    if (result.safety().acknowledgedBookings() == 0) {
      return Optional.of("no booking was acknowledged");
    }
    for (Promise promise : Promise.values()) {
      boolean isRequired =
          promise.isSafety() || (promise == Promise.AMPLIFICATION && requiresAmplification);
      if (isRequired && !isKept(result, promise)) {
        return Optional.of(promise + ": " + result.getPromise(promise));
      }
    }
    return Optional.empty();
  }

  /**
   * A drawn fault may name a node that a drawn resize has removed. That makes the run invalid and
   * its {@code amplification} unknown, but the summary of a check that passed follows unchanged.
   */
  private static boolean isKept(RunResult result, Promise promise) {
    boolean lacksOnlyTargets =
        !result.invalidReasons().isEmpty()
            && result.invalidReasons().stream()
                .allMatch(reason -> reason.endsWith("had no process"));
    return (lacksOnlyTargets && !promise.isSafety())
        ? result
            .getPromise(promise)
            .summary()
            .startsWith("The run is invalid. The worst 10 s window")
        : result.getPromise(promise).status() == PromiseStatus.PASS;
  }
}
