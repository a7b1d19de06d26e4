package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Orders the variants of a scenario from best to worst. */
final class Ranking {
  private static final List<String> HEADINGS =
      List.of(
          "rank",
          "variant",
          "verdict",
          "lost requests",
          "lost bookings",
          "lost after 50 ms",
          "worst p99",
          "recovery after trigger",
          "after action",
          "final goodput",
          "not met");

  private static final List<Verdict> VERDICT_ORDER =
      List.of(Verdict.RECOVERED, Verdict.DEGRADED, Verdict.COLLAPSED, Verdict.INVALID);

  private static final Set<PromiseStatus> UNMET_STATUSES =
      Set.of(PromiseStatus.FAIL, PromiseStatus.UNKNOWN);

  private static final Comparator<RunResult> RECOVERED_ORDER =
      Comparator.<RunResult, Boolean>comparing(
              result -> streamUnmet(result).anyMatch(name -> !name.equals("verdict")))
          .thenComparingLong(result -> result.loss().lostRequests())
          .thenComparingLong(result -> result.loss().lostBookings())
          .thenComparingDouble(RunResult::recoverySeconds);

  private static final Comparator<RunResult> ORDER =
      Comparator.comparing(RunResult::violatesSafety)
          .thenComparingInt(result -> VERDICT_ORDER.indexOf(result.verdict()))
          .thenComparing(Ranking::compareWithinVerdict);

  /** One line of the table; {@code runIndex} is -1 for the headings. */
  record Row(int runIndex, List<String> cells) {}

  private Ranking() {}

  /** Returns 1 for the best of {@code runs}. Runs with equal results share a rank. */
  static int getRank(LabelledRun run, List<LabelledRun> runs) {
    return 1
        + (int)
            runs.stream().filter(other -> ORDER.compare(other.result(), run.result()) < 0).count();
  }

  /** Returns the headings and the runs, best first; nothing if no run is a variant. */
  static List<Row> createRows(List<LabelledRun> runs) {
    if (runs.stream().allMatch(run -> run.notes().variant() == null)) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(new Row(-1, HEADINGS)),
            IntStream.range(0, runs.size())
                .boxed()
                .sorted(Comparator.comparing(index -> runs.get(index).result(), ORDER))
                .map(index -> new Row(index, formatCells(runs.get(index), runs))))
        .toList();
  }

  static boolean isFigureColumn(int column) {
    return column > HEADINGS.indexOf("verdict") && column < HEADINGS.size() - 1;
  }

  private static List<String> formatCells(LabelledRun run, List<LabelledRun> runs) {
    RunResult result = run.result();
    return List.of(
        Integer.toString(getRank(run, runs)),
        run.label(),
        Formats.formatName(result.verdict()),
        Formats.formatLoss(result, result.loss().lostRequests()),
        Formats.formatLoss(result, result.loss().lostBookings()),
        Formats.formatLoss(result, result.loss().slowLostRequests()),
        Formats.formatMaxP99Latency(result),
        Formats.formatNumber(result.recoverySeconds(), 1, " s"),
        Formats.formatNumber(result.actionRecoverySeconds(), 1, " s"),
        Formats.formatPercent(getFinalGoodput(result)),
        streamUnmet(result).collect(Collectors.joining(", ")));
  }

  /**
   * Names the required promises and the expectations that the run does not meet. A chain that
   * recovered competes with the others on every promise, whatever is required of it.
   */
  private static Stream<String> streamUnmet(RunResult result) {
    boolean competes = result.verdict() == Verdict.RECOVERED && !result.run().isExternalService();
    return Stream.concat(
            Assertion.assessRun(result).stream()
                .filter(assertion -> assertion.status().exitStatus != 0)
                .map(Assertion::name),
            Arrays.stream(Promise.values())
                .filter(
                    promise ->
                        competes && UNMET_STATUSES.contains(result.getPromise(promise).status()))
                .map(Formats::formatName))
        .distinct();
  }

  /** Without a recovery, the loss grows with the length of the run, which differs by variant. */
  private static int compareWithinVerdict(RunResult first, RunResult second) {
    return first.verdict() == Verdict.RECOVERED
        ? RECOVERED_ORDER.compare(first, second)
        : Long.compare(
            Math.round(100 * getFinalGoodput(second)), Math.round(100 * getFinalGoodput(first)));
  }

  private static double getFinalGoodput(RunResult result) {
    return result.periods().last().get(Figure.GOODPUT);
  }
}
