package dev.marisol.testbed.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.ServiceResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes {@code result.json}. Its keys are a public interface: add freely, rename none. */
final class ResultFile {
  private static final int FORMAT_VERSION = 3;

  private record PeriodEntry(String label, double startSeconds, double endSeconds) {}

  private ResultFile() {}

  static void writeFile(Path file, List<LabelledRun> runs, int exitStatus) throws IOException {
    writeRoot(file, describeSetup(runs.get(0).result().run()), runs, exitStatus);
  }

  /** Writes the file of a command on a user's own service that finished no run. */
  static void writeEmptyFile(Path file, String scenario, long seed, double scale, int exitStatus)
      throws IOException {
    writeRoot(file, describeSetup(scenario, seed, scale, 0, false), List.of(), exitStatus);
  }

  private static void writeRoot(
      Path file, Map<String, Object> setup, List<LabelledRun> runs, int exitStatus)
      throws IOException {
    Map<String, @Nullable Object> root = new LinkedHashMap<>();
    root.put("format_version", FORMAT_VERSION);
    root.putAll(setup);
    root.put("exit_status", exitStatus);
    root.put(
        "runs", runs.stream().map(run -> describeRun(run, Ranking.findRank(run, runs))).toList());
    ReportJson.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), root);
  }

  private static Map<String, Object> describeSetup(RunDescription run) {
    return describeSetup(
        run.scenario(), run.seed(), run.scale(), run.countInitialNodes(), run.simulated());
  }

  private static Map<String, Object> describeSetup(
      String scenario, long seed, double scale, int nodeCount, boolean isSimulated) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("scenario", scenario);
    entry.put("seed", seed);
    entry.put("scale", scale);
    entry.put("node_count", nodeCount);
    entry.put("simulated", isSimulated);
    return entry;
  }

  private static Map<String, @Nullable Object> describeRun(
      LabelledRun run, @Nullable Integer rank) {
    RunResult result = run.result();
    Map<Promise, PromiseStatus> statuses = new EnumMap<>(Promise.class);
    result.promises().forEach((promise, checked) -> statuses.put(promise, checked.status()));
    double capacity = result.periods().preTrigger().get(Figure.ADVERTISED_CAPACITY);

    Map<String, @Nullable Object> entry = new LinkedHashMap<>();
    entry.put("controls", result.run().controls());
    entry.put("verdict", result.verdict());
    entry.put("recovery_seconds", result.recoverySeconds());
    entry.put("outage_seconds", result.outageSeconds());
    entry.put("action_recovery_seconds", result.actionRecoverySeconds());
    boolean complete = result.loss().complete();
    entry.put("request_count", complete ? result.countWelcomeRequests() : null);
    entry.put("lost_requests", complete ? result.countWelcomeLostRequests() : null);
    entry.put("lost_bookings", complete ? result.countWelcomeLostBookings() : null);
    entry.put("journey_count", complete ? result.countJourneys() : null);
    entry.put("lost_journeys", complete ? result.countLostJourneys() : null);
    entry.put("seats_sold", result.countSeatsSold());
    entry.put("populations", complete ? result.populations() : null);
    RunResult.MinLoss minLoss = result.findWelcomeMinLoss();
    entry.put("min_lost_requests", minLoss == null ? null : minLoss.lostRequests());
    entry.put("min_lost_bookings", minLoss == null ? null : minLoss.lostBookings());
    entry.put("slow_lost_requests", complete ? result.loss().slowLostRequests() : null);
    entry.put(
        "max_p99_latency_ms", complete ? NoAnswer.toFileValue(result.getMaxP99LatencyMs()) : null);
    entry.put(
        "max_answer_p99_latency_ms",
        complete ? result.findMaximum(Figure.ANSWER_P99_LATENCY_MS) : null);
    entry.put("late_failures", complete ? result.refusals().lateFailures() : null);
    entry.put("exempt_late_failures", complete ? result.refusals().exemptLateFailures() : null);
    entry.put("max_shed_latency_ms", result.refusals().maxMs());
    entry.put("max_staleness_ms", result.safety().maxStalenessMs());
    entry.put("max_amplification", result.amplification().checkedRatio());
    entry.put("advertised_capacity", Double.isNaN(capacity) ? null : Math.round(capacity));
    entry.put("promises", statuses);
    entry.put("unmet", Assertion.listUnmetNames(result));
    entry.put("expected_verdict", result.run().expectedVerdict());
    entry.put("invalid_reasons", result.invalidReasons());
    entry.put("expected_limits", result.run().limits());
    entry.put("collapsed_shards", result.collapsedShards());
    entry.put(
        "request_kinds",
        complete
            ? result.service().requestKinds().stream().map(ResultFile::describeKind).toList()
            : null);
    entry.put("verify_exit_status", result.service().verifyExitStatus());
    entry.put("warnings", result.warnings());
    entry.put("explanation", result.explanation());
    entry.put("label", run.label());
    entry.put("variant", run.notes().variant());
    entry.put("rank", rank);
    entry.putAll(describeSetup(result.run()));
    entry.put(
        "trigger",
        describePeriod("trigger", result.trigger().startNanos(), result.trigger().endNanos()));
    entry.put(
        "faults",
        result.faults().stream()
            .map(fault -> describePeriod(fault.getLabel(), fault.startNanos(), fault.endNanos()))
            .toList());
    entry.put(
        "actions",
        result.actions().stream()
            .map(action -> describePeriod(action.label(), action.startNanos(), action.endNanos()))
            .toList());
    entry.put("pre_trigger", describeFigures(result.periods().preTrigger()));
    entry.put("during_trigger", describeFigures(result.periods().duringTrigger()));
    entry.put("final", describeFigures(result.periods().last()));
    entry.put("promise_details", result.promises());
    entry.put("loss", result.loss());
    entry.put("refusals", result.refusals());
    entry.put("amplification", result.amplification());
    entry.put("safety", result.safety());
    entry.put("chain", result.chain());
    return entry;
  }

  private static ObjectNode describeKind(ServiceResult.RequestKind kind) {
    return ReportJson.MAPPER
        .<ObjectNode>valueToTree(kind)
        .putPOJO("p50_latency_ms", NoAnswer.toFileValue(kind.p50LatencyMs()))
        .putPOJO("p99_latency_ms", NoAnswer.toFileValue(kind.p99LatencyMs()));
  }

  private static PeriodEntry describePeriod(String label, long startNanos, long endNanos) {
    return new PeriodEntry(
        label,
        Nanos.toSeconds((double) startNanos),
        endNanos == Fault.NOT_REMOVED ? Double.NaN : Nanos.toSeconds((double) endNanos));
  }

  private static Map<Figure, Double> describeFigures(Figures figures) {
    Map<Figure, Double> values = new EnumMap<>(Figure.class);
    for (Figure figure : Figure.values()) {
      values.put(figure, NoAnswer.toFileValue(figures.get(figure)));
    }
    return values;
  }
}
