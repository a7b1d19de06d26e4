package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of a cluster that is up, as its clients see it.
 *
 * @param figures those of the last few seconds
 * @param silentNodes the nodes that have stopped sending samples
 * @param delaysReplies whether a fault delays answers after a gateway has counted them
 */
record LiveStatus(
    RunDescription run,
    String controls,
    Figures figures,
    List<String> silentNodes,
    List<String> activeFaults,
    boolean delaysReplies) {
  private static final int MAX_NODES_NAMED = 4;

  String describeStatus() {
    double failureRate = figures.get(Figure.GATEWAY_FAILURE_RATE);
    double replyRate = failureRate + figures.get(Figure.GATEWAY_ANSWER_RATE);
    String traffic;
    if (failureRate > 0) {
      traffic = Formats.formatPercent(failureRate / replyRate) + " of requests fail.";
    } else if (lacksRequiredNodes()) {
      traffic = "Too few nodes run to answer every request.";
    } else if (!silentNodes.isEmpty()) {
      // A silent gateway counts none of the requests that it fails.
      traffic = "No running gateway reports a failed request.";
    } else if (delaysReplies) {
      traffic = "Gateways answer, but their replies reach riders late.";
    } else if (replyRate > 0) {
      traffic = "The chain answers every request.";
    } else {
      traffic =
          figures.get(Figure.GATEWAY_RATE) > 0
              ? "Requests arrive and get no reply."
              : "No requests arrive.";
    }
    return describeSilentNodes()
        + traffic
        + (activeFaults.isEmpty()
            ? " No fault is active."
            : " Active faults: " + String.join(", ", activeFaults) + ".");
  }

  private String describeSilentNodes() {
    if (silentNodes.isEmpty()) {
      return "";
    }
    return "Down or paused: %s%s. "
        .formatted(
            silentNodes.stream().limit(MAX_NODES_NAMED).collect(Collectors.joining(", ")),
            silentNodes.size() > MAX_NODES_NAMED
                ? " and " + (silentNodes.size() - MAX_NODES_NAMED) + " more"
                : "");
  }

  Page.RunCard createCard() {
    return new Page.RunCard(
        "controls " + controls,
        RunColors.assignIndexes(List.of(controls)).get(0),
        getState(),
        List.of(),
        List.of(
            new Page.KeyFigure(
                "answered", Formats.formatNumber(figures.get(Figure.GATEWAY_ANSWER_RATE), 1, "/s")),
            new Page.KeyFigure(
                "failed", Formats.formatNumber(figures.get(Figure.GATEWAY_FAILURE_RATE), 1, "/s")),
            new Page.KeyFigure(
                "mean latency of answers",
                Formats.formatMillis(figures.get(Figure.GATEWAY_ANSWER_LATENCY_MS))),
            new Page.KeyFigure(
                "nodes running",
                (run.nodes().size() - silentNodes.size()) + " of " + run.nodes().size())),
        List.of(),
        List.of(),
        List.of());
  }

  /** Returns whether no gateway or no booking node runs, or a shard has no majority. */
  private boolean lacksRequiredNodes() {
    return Stream.of(RunDescription.Tier.GATEWAY, RunDescription.Tier.BOOKING)
            .map(run::findNodes)
            .anyMatch(nodes -> !nodes.isEmpty() && countRunning(nodes) == 0)
        || IntStream.range(0, run.countGroups(RunDescription.Tier.STORE))
            .mapToObj(run::findReplicas)
            .anyMatch(replicas -> 2 * countRunning(replicas) <= replicas.size());
  }

  private long countRunning(List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> !silentNodes.contains(run.nodes().get(node).name()))
        .count();
  }

  private String getState() {
    if (figures.get(Figure.GATEWAY_FAILURE_RATE) > 0 || lacksRequiredNodes()) {
      return "failing";
    }
    if (!silentNodes.isEmpty() || delaysReplies) {
      return "degraded";
    }
    return figures.get(Figure.GATEWAY_ANSWER_RATE) > 0 ? "serving" : "idle";
  }
}
