package dev.marisol.testbed.report;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** States the verdicts of a report in one sentence, and what was run in a few phrases. */
final class Headline {
  private static final int MAX_RUNS_NAMED = 2;
  private static final int MAX_SHARDS_NAMED = 3;

  private Headline() {}

  static String describeVerdicts(List<LabelledRun> runs) {
    List<Ranking.Row> ranking = Ranking.createRows(runs);
    if (runs.size() > MAX_RUNS_NAMED) {
      // The first row has the headings.
      return countVerdicts(runs)
          + ranking.stream()
              .skip(1)
              .findFirst()
              .map(row -> runs.get(row.runIndex()))
              .filter(run -> run.result().verdict() != Verdict.INVALID)
              .map(best -> " Best: " + describeRun(best) + ".")
              .orElse("");
    }
    String sentence = runs.stream().map(Headline::describeRun).collect(Collectors.joining("; "));
    return Character.toUpperCase(sentence.charAt(0)) + sentence.substring(1) + ".";
  }

  private static String countVerdicts(List<LabelledRun> runs) {
    String verdicts =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    run -> run.result().verdict(), TreeMap::new, Collectors.counting()))
            .entrySet()
            .stream()
            .map(entry -> entry.getValue() + " " + Formats.formatName(entry.getKey()))
            .collect(Collectors.joining(", "));
    long violatingCount =
        runs.stream().filter(run -> !describeViolations(run.result()).isEmpty()).count();
    return "Of %d runs: %s; %s violated a required promise or an expectation."
        .formatted(runs.size(), verdicts, violatingCount == 0 ? "none" : violatingCount);
  }

  private static String describeRun(LabelledRun run) {
    RunResult result = run.result();
    String subject =
        run.label().equals(result.run().controls())
            ? "with controls " + run.label()
            : "in '" + run.label() + "'";
    String loss =
        (result.run().hasJourneys()
                ? describeCount(result.countLostJourneys(), "journey") + " and "
                : "")
            + describeCount(result.countWelcomeLostRequests(), "request")
            + (result.run().hasUnwelcomeRiders() ? " of welcome riders" : "")
            + ServiceReport.describeLossStatuses(result);
    String system = result.run().isExternalService() ? "the service " : "the chain ";
    String outcome =
        switch (result.verdict()) {
          case RECOVERED -> system + describeRecovery(result) + " and lost " + loss;
          case COLLAPSED -> system + "stayed collapsed and lost " + loss;
          case DEGRADED ->
              "%sstayed degraded%s, ending at %s goodput, and lost %s"
                  .formatted(
                      system,
                      PopulationReport.describeUnrecovered(result)
                          + describeCollapsedShards(result)
                          + ServiceReport.describeUnrecoveredKinds(result),
                      Formats.formatPercent(result.periods().last().get(Figure.GOODPUT)),
                      loss);
          case INVALID -> "the run is invalid, because " + result.invalidReasons().get(0);
        };
    String violated = describeViolations(result);
    boolean named =
        !run.label().equals(ServiceSpec.CONTROLS.name()) || !result.run().isExternalService();
    return (named ? subject + " " : "")
        + outcome
        + (violated.isEmpty() ? "" : ", violating " + violated);
  }

  private static String describeCount(long count, String noun) {
    return (count == 0 ? "no" : Formats.formatCount(count)) + " " + noun + (count == 1 ? "" : "s");
  }

  /** Returns the names of all that makes the run exit 1, joined for a sentence. */
  private static String describeViolations(RunResult result) {
    return Assertion.assessRun(result).stream()
        .filter(assertion -> assertion.status() == Assertion.Status.FAILED)
        .map(Assertion::name)
        .filter(name -> !name.equals("verdict") || result.run().expectedVerdict() != null)
        .map(name -> name.equals("verdict") ? "the expected verdict" : name)
        .collect(Collectors.joining(" and "));
  }

  private static String describeCollapsedShards(RunResult result) {
    List<Integer> shards = result.collapsedShards();
    if (shards.size() > MAX_SHARDS_NAMED) {
      return " with " + shards.size() + " shards collapsed";
    }
    return shards.isEmpty()
        ? ""
        : shards.stream()
            .map(shard -> "store-" + shard)
            .collect(Collectors.joining(" and ", " with ", " collapsed"));
  }

  private static String describeRecovery(RunResult result) {
    Optional<Action> response =
        Action.findFirstResponse(result.actions(), result.trigger())
            .filter(action -> isRecoveryAfter(action, result));
    if (response.isPresent()) {
      return "recovered %s after the action '%s'"
          .formatted(formatSeconds(result.actionRecoverySeconds()), response.get().label());
    }
    if (result.outageSeconds() == 0) {
      return result.faults().isEmpty() ? "stayed healthy" : "recovered at once";
    }
    String outage = formatSeconds(result.outageSeconds());
    return result.recoverySeconds() > 0
        ? "recovered in %s (%s after the trigger began)"
            .formatted(formatSeconds(result.recoverySeconds()), outage)
        : "recovered " + outage + " into the trigger";
  }

  /** Goodput counts by arrival, so an action also saves requests from up to a timeout before it. */
  private static boolean isRecoveryAfter(Action action, RunResult result) {
    double recoveryNanos = (double) result.trigger().startNanos() + result.outageSeconds() * 1e9;
    return result.outageSeconds() > 0
        && action.startNanos() >= result.trigger().startNanos()
        && recoveryNanos >= (double) (action.startNanos() - result.run().riderTimeoutNanos());
  }

  private static String formatSeconds(double seconds) {
    return Formats.formatNumber(seconds, 1, " s");
  }

  /** Returns the distinct scenario names of {@code runs}. */
  static String describeScenarios(List<RunDescription> runs) {
    return runs.stream().map(RunDescription::scenario).distinct().collect(Collectors.joining(", "));
  }

  /** Returns phrases such as {@code simulated} and {@code seed 1}, each once. */
  static List<String> describeSettings(List<RunDescription> runs) {
    return runs.stream()
        .flatMap(
            run ->
                Stream.of(
                    run.simulated() ? "simulated" : "real processes",
                    (run.isExternalService() ? "own service" : run.countInitialNodes() + " nodes")
                        + (run.hostCount() > 1 ? " on " + run.hostCount() + " hosts" : ""),
                    "scale " + Formats.roundValue(run.scale()).toPlainString(),
                    "seed " + run.seed()))
        .distinct()
        .toList();
  }
}
