package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the content of {@code report.html} from checked runs. */
final class ReportPage {
  private ReportPage() {}

  static Page createPage(List<LabelledRun> runs) {
    List<RunDescription> descriptions = runs.stream().map(run -> run.result().run()).toList();
    List<Timelines.Source> sources =
        IntStream.range(0, runs.size())
            .mapToObj(index -> createSource(runs.get(index), index))
            .toList();
    List<Integer> colors =
        RunColors.assignIndexes(descriptions.stream().map(RunDescription::controls).toList());
    List<String> sharedOverrides = new ArrayList<>(runs.get(0).notes().overrides());
    runs.forEach(run -> sharedOverrides.retainAll(run.notes().overrides()));
    return new Page(
        false,
        Headline.describeScenarios(descriptions),
        runs.stream()
            .map(run -> run.notes().description())
            .distinct()
            .collect(Collectors.joining(" ")),
        Stream.concat(
                Headline.describeSettings(descriptions).stream(),
                sharedOverrides.stream().filter(override -> !override.matches("(scale|seed)=.*")))
            .toList(),
        Headline.describeVerdicts(runs),
        Timelines.create(ChartDefinition.RUN_CHARTS, 0, sources),
        IntStream.range(0, runs.size())
            .mapToObj(index -> createCard(runs.get(index), colors.get(index), sharedOverrides))
            .toList(),
        Ranking.createRows(runs),
        Arrays.stream(Promise.values()).map(promise -> createPromiseRow(promise, runs)).toList(),
        DetailTables.createTables(runs),
        null);
  }

  private static Timelines.Source createSource(LabelledRun run, int runIndex) {
    return new Timelines.Source(
        run.label(),
        run.result().timeline(),
        Stream.concat(
                run.result().faults().stream().map(fault -> Band.fromFault(fault, runIndex)),
                run.result().actions().stream().map(action -> Band.fromAction(action, runIndex)))
            .toList());
  }

  private static Page.RunCard createCard(
      LabelledRun run, int colorIndex, List<String> sharedOverrides) {
    RunResult result = run.result();
    List<String> problems = new ArrayList<>();
    for (Assertion assertion : Assertion.assessRun(result)) {
      if (assertion.status().exitStatus != 0) {
        problems.add(assertion.name() + ": " + assertion.message());
      }
    }
    problems.addAll(result.invalidReasons());
    return new Page.RunCard(
        run.label(),
        ControlSetDescriptions.describeRun(result.run()),
        colorIndex,
        Formats.formatName(result.verdict()),
        Stream.concat(
                Stream.ofNullable(run.notes().variant())
                    .map(variant -> "controls " + result.run().controls()),
                run.notes().overrides().stream()
                    .filter(override -> !sharedOverrides.contains(override)))
            .toList(),
        listKeyFigures(result),
        problems,
        result.warnings(),
        result.explanation().formatLines());
  }

  private static List<Page.KeyFigure> listKeyFigures(RunResult result) {
    List<Page.KeyFigure> figures = new ArrayList<>();
    BiConsumer<String, String> addFigure =
        (label, value) -> figures.add(new Page.KeyFigure(label, value));
    if (result.run().hasJourneys()) {
      addFigure.accept("lost journeys", PopulationReport.formatLostJourneys(result));
    }

    addFigure.accept(
        "lost requests", Formats.formatLoss(result, result.countWelcomeLostRequests()));
    addFigure.accept(
        "lost bookings", Formats.formatLoss(result, result.countWelcomeLostBookings()));
    if (result.run().hasUnwelcomeRiders()) {
      addFigure.accept(
          PopulationReport.UNWELCOME_LOSS, PopulationReport.formatUnwelcomeLoss(result));
    }
    if (!result.run().isExternalService()) {
      addFigure.accept("seats sold", PopulationReport.formatSeatsSold(result));
    }
    addFigure.accept("least possible loss (bookings)", Formats.formatMinLoss(result));
    addFigure.accept(
        "lost after over 50 ms", Formats.formatLoss(result, result.loss().slowLostRequests()));
    addFigure.accept("p99 of the worst second", Formats.formatMaxP99Latency(result));
    addFigure.accept(
        "recovery time from the trigger's end",
        formatRecoveryTime(result, result.recoverySeconds()));
    if (!result.actions().isEmpty()) {
      addFigure.accept(
          "recovery time from the first action",
          formatRecoveryTime(result, result.actionRecoverySeconds()));
    }
    addFigure.accept(
        "final goodput", Formats.formatPercent(result.periods().last().get(Figure.GOODPUT)));
    return figures;
  }

  private static String formatRecoveryTime(RunResult result, double seconds) {
    return switch (result.verdict()) {
      case COLLAPSED, DEGRADED -> "never";
      case RECOVERED, INVALID -> Formats.formatNumber(seconds, 1, " s");
    };
  }

  private static Page.PromiseRow createPromiseRow(Promise promise, List<LabelledRun> runs) {
    String statement =
        switch (promise) {
          case DURABILITY -> "An acknowledged booking survives, and a refused one does not exist.";
          case NO_DOUBLE_SALE -> "No seat is sold twice, and no 409 is false.";
          case STALENESS -> "No availability reply is older than the bound, or than it says.";
          case SHED_LATENCY -> "An attempt that is not answered is refused within 50 ms.";
          case AMPLIFICATION -> "The store gets at most 1.1 attempts per request in any 10 s.";
          case RECOVERY -> "Goodput returns to 90% within the recovery window.";
        };
    return new Page.PromiseRow(
        Formats.formatName(promise),
        promise.isSafety() ? statement + " Always required." : statement,
        runs.stream().map(run -> createPromiseCell(run.result(), promise)).toList());
  }

  private static Page.PromiseCell createPromiseCell(RunResult result, Promise promise) {
    PromiseResult checked = result.getPromise(promise);
    boolean isUnmet =
        checked.status() == PromiseStatus.FAIL || checked.status() == PromiseStatus.UNKNOWN;
    return new Page.PromiseCell(
        checked.status(),
        checked.summary(),
        checked.examples(),
        isUnmet ? Assertion.findWaiver(result, promise).orElse("") : "");
  }
}
