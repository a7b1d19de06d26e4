package dev.marisol.node.assembly;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.gateway.FailureHistory;
import dev.marisol.services.gateway.GatewayService;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.LatencyMetric;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The event loops with which one process serves requests. Only a gateway has several. Each runs a
 * whole {@link RunningNode} on its own connections, so a request never crosses a thread. Commands,
 * metrics and load reports pass through the first loop, which presents them as those of one node.
 * See journal/gateway-event-loops.md.
 */
public final class LoopGroup {
  /** The secret of a chain that no real client can reach. */
  public static final String SIMULATED_SECRET = "simulated";

  private final ChainSettings settings;
  private final String secret;
  private final int nodeIndex;
  private final List<Environment> environments;
  private final FailureHistory failures = new FailureHistory();

  /** Each element is confined to its loop. */
  private final RunningNode[] nodes;

  /**
   * Creates a group whose loops {@link #startLoop} must start before any other call.
   *
   * @param secret signs the waiting room's tickets, so all gateways must have the same
   */
  public LoopGroup(
      ChainSettings settings, int nodeIndex, List<Environment> environments, String secret) {
    this.secret = secret;
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    this.environments = List.copyOf(environments);
    nodes = new RunningNode[environments.size()];
  }

  /** Starts the services of one loop, which do not listen yet. Call it on that loop. */
  public RunningNode startLoop(int loopIndex) {
    var identity = new GatewayService.LoopIdentity(loopIndex, failures);
    nodes[loopIndex] =
        new RunningNode(settings, nodeIndex, identity, environments.get(loopIndex), secret);
    return nodes[loopIndex];
  }

  /** Returns {@code next} for the first loop's RPC port, with the load report of all loops. */
  public RequestHandler addLoadReports(RequestHandler next) {
    if (nodes.length == 1) {
      return next;
    }
    return (request, context, responder) -> {
      if (request instanceof ReadLoad) {
        collectResults(RunningNode::getLoadReport, loads -> responder.reply(mergeLoads(loads)));
      } else {
        next.handle(request, context, responder);
      }
    };
  }

  /** Runs {@code command} on every loop. This method and {@code onDone} run on the first. */
  public void runCommand(Consumer<RunningNode> command, Runnable onDone) {
    collectResults(
        node -> {
          command.accept(node);
          return node;
        },
        unusedNodes -> onDone.run());
  }

  /**
   * Reads the process's metrics, in the order of {@link Metric#values()}. This method and {@code
   * onDone} run on the first loop.
   */
  public void takeSnapshot(Consumer<long[]> onDone) {
    collectResults(
        node -> node.getMetrics().takeSnapshot(),
        snapshots -> onDone.accept(mergeSnapshots(snapshots)));
  }

  /** As {@link #takeSnapshot}, for the process's histograms. */
  public void readLatencies(Consumer<Map<LatencyMetric, LatencyMetric.Counts>> onDone) {
    collectResults(
        node -> node.getMetrics().readLatencies(),
        results ->
            onDone.accept(
                results.stream()
                    .flatMap(latencies -> latencies.entrySet().stream())
                    .collect(
                        Collectors.toMap(
                            Map.Entry::getKey,
                            Map.Entry::getValue,
                            LatencyMetric.Counts::addCounts))));
  }

  private <T> void collectResults(Function<RunningNode, T> query, Consumer<List<T>> onDone) {
    List<T> results = new ArrayList<>();
    Consumer<T> collector =
        result -> {
          results.add(result);
          if (results.size() == nodes.length) {
            onDone.accept(results);
          }
        };
    EventLoop firstLoop = environments.get(0).loop();
    for (int index = 1; index < nodes.length; index++) {
      int loopIndex = index;
      environments
          .get(loopIndex)
          .loop()
          .execute(
              () -> {
                T result = query.apply(nodes[loopIndex]);
                firstLoop.execute(() -> collector.accept(result));
              });
    }
    collector.accept(query.apply(nodes[0]));
  }

  /** The busiest loop sets the capacity, since its connections cannot use the others. */
  static LoadReport mergeLoads(List<LoadReport> loads) {
    double arrivalRate = loads.stream().mapToDouble(LoadReport::arrivalRate).sum();
    double utilization =
        loads.stream()
            .filter(load -> load.capacity() > 0)
            .mapToDouble(load -> load.arrivalRate() / load.capacity())
            .reduce(0, Math::max);
    return new LoadReport(
        arrivalRate,
        utilization > 0 ? arrivalRate / utilization : 0,
        loads.stream().mapToDouble(LoadReport::answerRate).sum());
  }

  /** Busy time and backlog are means, so that they keep their meaning. All else is a sum. */
  private static long[] mergeSnapshots(List<long[]> snapshots) {
    Metric[] metrics = Metric.values();
    long[] merged = new long[metrics.length];
    for (int index = 0; index < metrics.length; index++) {
      boolean isMean =
          metrics[index] == Metric.BUSY_NANOS || metrics[index] == Metric.BACKLOG_NANOS;
      for (long[] snapshot : snapshots) {
        merged[index] += snapshot[index];
      }
      merged[index] /= isMean ? snapshots.size() : 1;
    }
    return merged;
  }
}
