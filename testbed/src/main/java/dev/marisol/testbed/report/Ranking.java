package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders the variants of a scenario from best to worst. */
final class Ranking {
  private static final int VERDICT_COLUMN = 2;

  private static final List<Verdict> VERDICT_ORDER =
      List.of(Verdict.RECOVERED, Verdict.DEGRADED, Verdict.COLLAPSED, Verdict.INVALID);

  private static final Set<PromiseStatus> UNMET_STATUSES =
      Set.of(PromiseStatus.FAIL, PromiseStatus.UNKNOWN);

  private static final Comparator<RunResult> RECOVERED_ORDER =
      Comparator.<RunResult, Boolean>comparing(
              result -> streamUnmet(result).anyMatch(name -> !name.equals("verdict")))
          .thenComparingLong(RunResult::countLostJourneys)
          .thenComparingLong(RunResult::countWelcomeLostRequests)
          .thenComparingLong(RunResult::countWelcomeLostBookings)
          .thenComparingDouble(RunResult::recoverySeconds);

  /** Without a recovery, the loss grows with the length of the run, which differs by variant. */
  private static final Comparator<RunResult> UNRECOVERED_ORDER =
      Comparator.<RunResult>comparingDouble(
              result -> (double) result.countLostJourneys() / Math.max(1, result.countJourneys()))
          .thenComparingLong(result -> -Math.round(100 * getFinalGoodput(result)));

  private static final Comparator<RunResult> ORDER =
      Comparator.comparing(Ranking::isInvalid)
          .thenComparing(RunResult::violatesSafety)
          .thenComparingInt(result -> VERDICT_ORDER.indexOf(result.verdict()))
          .thenComparing(Ranking::compareWithinVerdict);

  /** One line of the table; {@code runIndex} is -1 for the headings. */
  record Row(int runIndex, List<String> cells) {
    boolean isFigureColumn(int column) {
      return column > VERDICT_COLUMN && column < cells.size() - 1;
    }
  }

  private Ranking() {}

  /**
   * Returns 1 for the best of {@code runs}, or null for an invalid run, which proves nothing. Runs
   * with equal results share a rank.
   */
  static @Nullable Integer findRank(LabelledRun run, List<LabelledRun> runs) {
    if (isInvalid(run.result())) {
      return null;
    }
    return 1
        + (int)
            runs.stream().filter(other -> ORDER.compare(other.result(), run.result()) < 0).count();
  }

  /** Returns the headings and the runs, best first; nothing if no run is a variant. */
  static List<Row> createRows(List<LabelledRun> runs) {
    if (runs.stream().allMatch(run -> run.notes().variant() == null)) {
      return List.of();
    }
    Map<String, Function<LabelledRun, String>> columns = createColumns(runs);
    return Stream.concat(
            Stream.of(new Row(-1, List.copyOf(columns.keySet()))),
            IntStream.range(0, runs.size())
                .boxed()
                .sorted(Comparator.comparing(index -> runs.get(index).result(), ORDER))
                .map(
                    index ->
                        new Row(
                            index,
                            columns.values().stream()
                                .map(format -> format.apply(runs.get(index)))
                                .toList())))
        .toList();
  }

  /** Returns the format of each column by its heading. */
  private static Map<String, Function<LabelledRun, String>> createColumns(List<LabelledRun> runs) {
    Map<String, Function<LabelledRun, String>> columns = new LinkedHashMap<>();
    BiConsumer<String, Function<RunResult, String>> addColumn =
        (heading, format) -> columns.put(heading, format.compose(LabelledRun::result));
    columns.put("rank", run -> Objects.toString(findRank(run, runs), Formats.NO_DATA));
    columns.put("variant", LabelledRun::label);
    addColumn.accept("verdict", result -> Formats.formatName(result.verdict()));
    if (runs.stream().anyMatch(run -> run.result().run().hasJourneys())) {
      addColumn.accept("lost journeys", PopulationReport::formatLostJourneys);
    }
    addColumn.accept(
        "lost requests", result -> Formats.formatLoss(result, result.countWelcomeLostRequests()));
    addColumn.accept(
        "lost bookings", result -> Formats.formatLoss(result, result.countWelcomeLostBookings()));
    addColumn.accept(
        "lost after 50 ms", result -> Formats.formatLoss(result, result.loss().slowLostRequests()));
    addColumn.accept("worst p99", Formats::formatMaxP99Latency);
    addColumn.accept(
        "recovery after trigger",
        result -> Formats.formatNumber(result.recoverySeconds(), 1, " s"));
    addColumn.accept(
        "after action", result -> Formats.formatNumber(result.actionRecoverySeconds(), 1, " s"));
    addColumn.accept("final goodput", result -> Formats.formatPercent(getFinalGoodput(result)));
    addColumn.accept("not met", result -> streamUnmet(result).collect(Collectors.joining(", ")));
    return columns;
  }

  /**
   * Names the required promises and the expectations that the run does not meet. A chain that
   * recovered competes with the others on every promise, whatever is required of it.
   */
  private static Stream<String> streamUnmet(RunResult result) {
    boolean competes = result.verdict() == Verdict.RECOVERED && !result.run().isExternalService();
    return Stream.concat(
            Assertion.listUnmetNames(result).stream(),
            Arrays.stream(Promise.values())
                .filter(
                    promise ->
                        competes && UNMET_STATUSES.contains(result.getPromise(promise).status()))
                .map(Formats::formatName))
        .distinct();
  }

  private static int compareWithinVerdict(RunResult first, RunResult second) {
    return (first.verdict() == Verdict.RECOVERED ? RECOVERED_ORDER : UNRECOVERED_ORDER)
        .compare(first, second);
  }

  private static boolean isInvalid(RunResult result) {
    return result.verdict() == Verdict.INVALID;
  }

  private static double getFinalGoodput(RunResult result) {
    return result.periods().last().get(Figure.GOODPUT);
  }
}
