package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of a cluster that is up. Its sources are the riders of the cluster's own load, what the
 * gateways count, and probes from outside. None sees every rider, so each sentence says whose
 * observation it is, and the gateways' counts are taken as complete only while every gateway
 * reports and answers its probes promptly.
 *
 * @param figures those of the last few seconds
 * @param presentNodes the nodes that scaling and drains have left in the chain
 * @param silentNodes the nodes that have stopped sending samples
 * @param probeMillisByGateway the slowest recent probe of each gateway, infinite if one failed
 * @param delaysReplies whether a fault delays answers after a gateway has counted them
 * @param hasLoadFailed whether a generator of the cluster's own load has died
 */
record LiveStatus(
    RunDescription run,
    String controls,
    Figures figures,
    Set<Integer> presentNodes,
    List<String> silentNodes,
    Map<String, Double> probeMillisByGateway,
    List<String> activeFaults,
    boolean delaysReplies,
    boolean hasLoadFailed) {
  private static final int MAX_NODES_NAMED = 4;

  /** A probe takes a few milliseconds unless it waits in the gateway's sockets. */
  private static final double SLOW_PROBE_MILLIS = 100;

  /** The share that the checker requires of a recovered chain. */
  private static final double MIN_DEGRADED_GOODPUT = 0.9;

  String describeStatus() {
    return describeRiders()
        + describeNodes("No report from %s. ", silentNodes)
        + describeNodes("Probes of %s fail. ", listGateways(millis -> Double.isInfinite(millis)))
        + describeNodes(
            "Probes of %s are slow. ",
            listGateways(millis -> millis > SLOW_PROBE_MILLIS && Double.isFinite(millis)))
        + describeTraffic()
        + (activeFaults.isEmpty()
            ? " No fault is active."
            : " Active faults: " + String.join(", ", activeFaults) + ".");
  }

  private String describeRiders() {
    if (hasLoadFailed) {
      return "A load generator has died; set the load again. ";
    }
    if (!hasRiders()) {
      return "";
    }
    double goodput = figures.get(Figure.GOODPUT);
    return goodput == 1
        ? "The built-in load gets every answer in time. "
        : "The built-in load loses " + Formats.formatPercent(1 - goodput) + " of its requests. ";
  }

  private boolean hasRiders() {
    return !Double.isNaN(figures.get(Figure.GOODPUT));
  }

  private String describeTraffic() {
    double failureRate = figures.get(Figure.GATEWAY_LOSS_RATE);
    double answerRate = figures.get(Figure.GATEWAY_TIMELY_ANSWER_RATE);
    double invalidRate = figures.get(Figure.GATEWAY_INVALID_RATE);
    String invalid =
        invalidRate > 0
            ? " Gateways reject " + formatRate(invalidRate) + " as invalid, such as with 404."
            : "";
    if (failureRate > 0) {
      String share = Formats.formatPercent(failureRate / (failureRate + answerRate));
      return "Gateways fail "
          + share
          + " of the requests that they read"
          + (failureRate > figures.get(Figure.GATEWAY_FAILURE_RATE)
              ? ", counting answers after the riders' timeout"
              : "")
          + (hasCompleteCounts() ? "." : ", and riders may lose more.")
          + invalid;
    }
    if (lacksRequiredNodes()) {
      return "Too few nodes report to answer every request." + invalid;
    }
    if (!hasCompleteCounts()) {
      return (hasRiders() ? "Other clients" : "Riders")
          + " may lose requests that no gateway counts."
          + invalid;
    }
    if (delaysReplies) {
      return "Gateways answer, but their replies reach riders late." + invalid;
    }
    if (answerRate > 0) {
      return "Gateways report answers and no failure." + invalid;
    }
    if (figures.get(Figure.GATEWAY_RATE) > 0) {
      return "Requests arrive and get no reply." + invalid;
    }
    return "No gateway reports a valid request." + invalid;
  }

  private static String describeNodes(String format, List<String> nodes) {
    if (nodes.isEmpty()) {
      return "";
    }
    return format.formatted(
        nodes.stream().limit(MAX_NODES_NAMED).collect(Collectors.joining(", "))
            + (nodes.size() > MAX_NODES_NAMED
                ? " and " + (nodes.size() - MAX_NODES_NAMED) + " more"
                : ""));
  }

  private List<String> listGateways(DoublePredicate matchesProbeMillis) {
    return probeMillisByGateway.entrySet().stream()
        .filter(probe -> matchesProbeMillis.test(probe.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A gateway counts no request that it does not read, and reports no count while it is silent. */
  private boolean hasCompleteCounts() {
    List<Integer> gateways =
        run.findNodes(RunDescription.Tier.GATEWAY).stream().filter(presentNodes::contains).toList();
    return countRunning(gateways) == gateways.size()
        && listGateways(millis -> millis > SLOW_PROBE_MILLIS).isEmpty();
  }

  Page.RunCard createCard() {
    double slowestProbeMillis =
        probeMillisByGateway.values().stream().max(Double::compare).orElse(Double.NaN);
    return new Page.RunCard(
        "controls " + controls,
        ControlSetDescriptions.describeControls(controls),
        RunColors.assignIndexes(List.of(controls)).get(0),
        getState(),
        List.of(),
        Stream.concat(
                streamRiderFigures(),
                Stream.of(
                    new Page.KeyFigure(
                        "gateways' timely answers",
                        formatRate(figures.get(Figure.GATEWAY_TIMELY_ANSWER_RATE))),
                    new Page.KeyFigure("gateways' failures", formatFailureRate()),
                    new Page.KeyFigure(
                        "gateways' mean latency",
                        Formats.formatMillis(figures.get(Figure.GATEWAY_ANSWER_LATENCY_MS))),
                    new Page.KeyFigure(
                        "slowest probe of a gateway", Formats.formatMillis(slowestProbeMillis)),
                    new Page.KeyFigure(
                        "nodes that report",
                        (presentNodes.size() - silentNodes.size()) + " of " + presentNodes.size())))
            .toList(),
        List.of(),
        List.of(),
        List.of());
  }

  private Stream<Page.KeyFigure> streamRiderFigures() {
    return !hasRiders()
        ? Stream.empty()
        : Stream.of(
            new Page.KeyFigure(
                "riders' goodput", Formats.formatPercent(figures.get(Figure.GOODPUT))),
            new Page.KeyFigure("riders' requests", formatRate(figures.get(Figure.REQUEST_RATE))),
            new Page.KeyFigure(
                "riders' median latency", Formats.formatMillis(figures.get(Figure.P50_LATENCY_MS))),
            new Page.KeyFigure(
                "riders' p99 latency", Formats.formatMillis(figures.get(Figure.P99_LATENCY_MS))));
  }

  private String formatFailureRate() {
    double failureRate = figures.get(Figure.GATEWAY_LOSS_RATE);
    if (hasCompleteCounts()) {
      return formatRate(failureRate);
    }
    return failureRate > 0 ? "at least " + formatRate(failureRate) : "unknown";
  }

  private static String formatRate(double rate) {
    return Formats.formatNumber(rate, 1, "/s");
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
        .filter(presentNodes::contains)
        .filter(node -> !silentNodes.contains(run.nodes().get(node).name()))
        .count();
  }

  /** With riders of its own, a failure that their retries make up for only degrades the chain. */
  private String getState() {
    double goodput = figures.get(Figure.GOODPUT);
    boolean hasFailures = figures.get(Figure.GATEWAY_LOSS_RATE) > 0;
    boolean hasFailedProbe = !listGateways(millis -> Double.isInfinite(millis)).isEmpty();
    if ((hasRiders() ? goodput < MIN_DEGRADED_GOODPUT : hasFailures || hasFailedProbe)
        || lacksRequiredNodes()) {
      return "failing";
    }
    if (goodput < 1
        || hasFailures
        || hasLoadFailed
        || !silentNodes.isEmpty()
        || delaysReplies
        || !hasCompleteCounts()) {
      return "degraded";
    }
    if (figures.get(Figure.GATEWAY_TIMELY_ANSWER_RATE) > 0) {
      return "serving";
    }
    if (figures.get(Figure.GATEWAY_RATE) > 0) {
      return "degraded";
    }
    return figures.get(Figure.GATEWAY_INVALID_RATE) > 0 ? "rejecting" : "idle";
  }
}
