package dev.marisol.testbed.report;

import static dev.marisol.testbed.report.Formats.formatCount;
import static dev.marisol.testbed.report.Formats.formatMillis;
import static dev.marisol.testbed.report.Formats.formatName;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.ServiceResult.RequestKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the reports say about the kinds of request of a user's service, and about its verify. */
final class ServiceReport {
  private ServiceReport() {}

  /** Returns a phrase such as {@code " (status 401: 1,200)"}, or nothing without a loss. */
  static String describeLossStatuses(RunResult result) {
    return describeCounts(result.service().sumLostByStatus());
  }

  /** Returns a phrase that names the kinds that did not recover, or nothing. */
  static String describeUnrecoveredKinds(RunResult result) {
    List<RequestKind> kinds = result.service().listUnrecoveredKinds();
    return kinds.isEmpty()
        ? ""
        : kinds.stream()
            .map(kind -> "'" + kind.name() + "' " + formatName(kind.verdict()))
            .collect(Collectors.joining(" and ", " with ", ""));
  }

  /** Returns a paragraph for the terminal, or nothing for the chain. */
  static List<String> listKindLines(LabelledRun run) {
    List<RequestKind> kinds = run.result().service().requestKinds();
    if (kinds.isEmpty() || !run.result().loss().complete()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of("", run.label() + ": kinds of request"),
            describeKinds(kinds).stream().map(line -> "  " + line))
        .toList();
  }

  /** Returns one line for each of {@code kinds}. */
  static List<String> describeKinds(List<RequestKind> kinds) {
    return kinds.stream()
        .map(
            kind ->
                "%s: %s; lost %s%s; p99 latency %s"
                    .formatted(
                        kind.name(),
                        formatName(kind.verdict()),
                        formatLoss(kind),
                        describeCounts(kind.lostByStatus()),
                        formatMillis(kind.p99LatencyMs())))
        .toList();
  }

  static Optional<Assertion> assessVerify(RunResult result) {
    return Optional.ofNullable(result.service().verifyExitStatus())
        .map(
            exitStatus ->
                new Assertion(
                    "verify",
                    exitStatus == 0 ? Assertion.Status.PASSED : Assertion.Status.FAILED,
                    "service.verify exited with status %d; its output is in logs/verify.log."
                        .formatted(exitStatus),
                    List.of()));
  }

  /** Adds the rows of the kinds of all {@code runs}. */
  static Table createKindTable(List<LabelledRun> runs, Table.Builder table) {
    for (KindKey key :
        runs.stream().flatMap(run -> KindKey.listKeys(run.result()).stream()).distinct().toList()) {
      key.addRow(table, "verdict", kind -> formatName(kind.verdict()));
      key.addRow(table, "lost", kind -> formatLoss(kind) + describeCounts(kind.lostByStatus()));
      key.addRow(table, "latency, median", kind -> formatMillis(kind.p50LatencyMs()));
      key.addRow(table, "latency, p99", kind -> formatMillis(kind.p99LatencyMs()));
      key.addRow(table, "attempts", kind -> ServiceResponse.describeCounts(kind.statuses()));
    }
    return table.build("Kinds of request");
  }

  private static String formatLoss(RequestKind kind) {
    return formatCount(kind.lostRequests()) + " of " + formatCount(kind.requestCount());
  }

  private static String describeCounts(Map<String, Long> countsByLabel) {
    return countsByLabel.isEmpty()
        ? ""
        : " (" + ServiceResponse.describeCounts(countsByLabel) + ")";
  }

  /** Identifies a kind across runs. Names need not be distinct. */
  private record KindKey(int index, String name) {
    static List<KindKey> listKeys(RunResult result) {
      List<RequestKind> kinds = result.service().requestKinds();
      return IntStream.range(0, kinds.size())
          .mapToObj(index -> new KindKey(index, kinds.get(index).name()))
          .toList();
    }

    void addRow(Table.Builder table, String figure, Function<RequestKind, String> format) {
      table.addRow(
          name + ": " + figure,
          result ->
              listKeys(result).contains(this)
                  ? format.apply(result.service().requestKinds().get(index))
                  : Formats.NO_DATA);
    }
  }
}
