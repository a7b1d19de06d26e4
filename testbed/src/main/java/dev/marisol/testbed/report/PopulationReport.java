package dev.marisol.testbed.report;

import static dev.marisol.testbed.report.Formats.NO_DATA;
import static dev.marisol.testbed.report.Formats.formatCount;
import static dev.marisol.testbed.report.Formats.formatName;
import static dev.marisol.testbed.report.Formats.formatNumber;

import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the reports say about populations and their journeys. */
final class PopulationReport {
  /** The only loss among the headline figures that is not that of the welcome riders. */
  static final String UNWELCOME_LOSS = "unanswered requests of unwelcome riders";

  private final List<LabelledRun> runs;
  private final Table.Builder table;
  private final String name;

  private PopulationReport(List<LabelledRun> runs, String name) {
    this.runs = runs;
    this.name = name;
    table = new Table.Builder(runs, result -> result.loss().complete());
  }

  /** Returns a table for each population of any of {@code runs}. */
  static List<Table> createTables(List<LabelledRun> runs) {
    return runs.stream()
        .flatMap(run -> run.result().populations().stream())
        .map(PopulationResult::name)
        .distinct()
        .map(name -> new PopulationReport(runs, name).createTable())
        .filter(table -> !table.rows().isEmpty())
        .toList();
  }

  /** Formats the lost journeys of the welcome populations, which is no data without a journey. */
  static String formatLostJourneys(RunResult result) {
    return result.run().hasJourneys()
        ? Formats.formatLoss(result, result.countLostJourneys())
        : NO_DATA;
  }

  static String formatUnwelcomeLoss(RunResult result) {
    return result.run().hasUnwelcomeRiders()
        ? Formats.formatLoss(
            result, result.loss().lostRequests() - result.countWelcomeLostRequests())
        : NO_DATA;
  }

  static String formatSeatsSold(RunResult result) {
    Long seatCount = result.countSeatsSold();
    return seatCount == null ? NO_DATA : formatCount(seatCount);
  }

  /**
   * Returns a phrase such as {@code " for 'people'"} that names who did not recover, or nothing.
   */
  static String describeUnrecovered(RunResult result) {
    String phrases =
        streamUnrecovered(result)
            .map(population -> "'" + population.name() + "'")
            .collect(Collectors.joining(" and "));
    return phrases.isEmpty() ? "" : " for " + phrases;
  }

  /** Returns one line for each welcome population that did not recover. */
  static List<String> listUnrecoveredLines(RunResult result) {
    return streamUnrecovered(result).map(PopulationReport::describePopulation).toList();
  }

  private static Stream<PopulationResult> streamUnrecovered(RunResult result) {
    return result.populations().stream()
        .filter(population -> !population.unwelcome())
        .filter(
            population ->
                population.verdict() == Verdict.COLLAPSED
                    || population.verdict() == Verdict.DEGRADED);
  }

  /** Returns one line for each population, or nothing if the record is incomplete. */
  static List<String> listLines(RunResult result) {
    return result.loss().complete()
        ? result.populations().stream().map(PopulationReport::describePopulation).toList()
        : List.of();
  }

  private static String describePopulation(PopulationResult population) {
    return "%s: %s; lost %s%s requests"
        .formatted(
            population.name(),
            formatVerdict(population),
            population.steps().isEmpty()
                ? ""
                : formatShare(population.lostJourneys(), population.journeyCount())
                    + " journeys and ",
            formatShare(population.lostRequests(), population.requestCount()));
  }

  private Table createTable() {
    addRow("verdict", PopulationReport::formatVerdict);
    addRow("recovery time", population -> formatNumber(population.recoverySeconds(), 1, " s"));
    addRow(
        "lost requests",
        population -> formatShare(population.lostRequests(), population.requestCount()));
    addJourneyRow("journeys", population -> formatCount(population.journeyCount()));
    int stepCount =
        runs.stream()
            .flatMap(run -> findPopulation(run.result()).stream())
            .mapToInt(population -> population.steps().size())
            .max()
            .orElse(0);
    IntStream.range(0, stepCount).forEach(this::addStepRows);
    addJourneyRow("lost journeys", population -> formatCount(population.lostJourneys()));
    addJourneyRow("finished", population -> formatCount(population.finishedJourneys()));
    addRowIfAny("found no seat", PopulationResult::soldOutJourneys);
    addRowIfAny("in progress at the end", PopulationResult::journeysInProgress);
    addRow("time to finish, median / p99", each -> formatDurations(each.finishSeconds()));
    addRowIfAny("entered the waiting room", PopulationResult::waitingJourneys);
    addRowIfAny("lost in the waiting room", PopulationResult::lostWaitingJourneys);
    addRow("time in the room, median / p99", each -> formatDurations(each.waitSeconds()));
    addRowIfAny("seats sold", PopulationResult::seatsSold);
    addRowIfAny("seats sold without an acknowledgement", PopulationResult::unacknowledgedSeats);
    return table.build("Population '" + name + "'");
  }

  /** Variants may have other journeys, so each name of the step at {@code index} gets a row. */
  private void addStepRows(int index) {
    runs.stream()
        .flatMap(run -> findPopulation(run.result()).stream())
        .flatMap(population -> population.steps().stream().skip(index).limit(1))
        .map(PopulationResult.Step::name)
        .distinct()
        .forEach(
            stepName ->
                addRow(
                    "step %d, %s: reached (lost there)".formatted(index + 1, stepName),
                    population ->
                        population.steps().stream()
                            .skip(index)
                            .findFirst()
                            .filter(step -> step.name().equals(stepName))
                            .map(
                                step ->
                                    formatCount(step.journeyCount())
                                        + (" (" + formatCount(step.lostJourneys()) + ")"))
                            .orElse(NO_DATA)));
  }

  private void addJourneyRow(String label, Function<PopulationResult, String> format) {
    addRow(label, population -> population.steps().isEmpty() ? NO_DATA : format.apply(population));
  }

  /** Adds the row of a count, unless it is 0 or null in every run. */
  private void addRowIfAny(String label, Function<PopulationResult, @Nullable Long> counter) {
    if (runs.stream().anyMatch(run -> findPopulation(run.result()).map(counter).orElse(0L) > 0)) {
      table.addRow(
          label,
          result -> findPopulation(result).map(counter).map(Formats::formatCount).orElse(NO_DATA));
    }
  }

  private void addRow(String label, Function<PopulationResult, String> format) {
    table.addRow(label, result -> findPopulation(result).map(format).orElse(NO_DATA));
  }

  private Optional<PopulationResult> findPopulation(RunResult result) {
    return result.populations().stream().filter(each -> each.name().equals(name)).findFirst();
  }

  private static String formatVerdict(PopulationResult population) {
    return formatName(population.verdict()) + (population.unwelcome() ? " (unwelcome)" : "");
  }

  private static String formatShare(long count, long totalCount) {
    return formatCount(count) + " of " + formatCount(totalCount);
  }

  private static String formatDurations(PopulationResult.Durations seconds) {
    return Double.isNaN(seconds.p50())
        ? NO_DATA
        : formatNumber(seconds.p50(), 1, " / ") + formatNumber(seconds.p99(), 1, " s");
  }
}
