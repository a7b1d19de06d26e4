package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.protocol.StatusMessage.ReadPopularity;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One round of load reports from all nodes, and of popularity reports from some booking nodes. */
final class LoadSurvey {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /** A throttled gateway would otherwise time out on its own report, and advertise 0. */
  private static final long OWN_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  /** Keys are hashed to booking nodes, so a few of them stand for all. */
  private static final int MAX_SAMPLED_BOOKING_NODES = 16;

  private final Topology topology;
  private final KeyRouter router;
  private final int ownIndex;
  private final Consumer<LoadSurvey> onDone;
  private final LoadReport[] loads;
  private final Map<Integer, PopularityReport> popularityByNode = new TreeMap<>();
  private int openCount;

  LoadSurvey(KeyRouter router, int ownIndex, Consumer<LoadSurvey> onDone) {
    this.router = router;
    this.ownIndex = ownIndex;
    this.topology = router.getTopology();
    this.onDone = onDone;
    this.loads = new LoadReport[topology.countSlots()];
    Arrays.fill(loads, new LoadReport(0, 0, 0));
  }

  /** Asks {@code clients}, which are indexed by node. */
  void start(RpcClient[] clients) {
    for (Tier tier : Tier.values()) {
      listNodes(tier).forEach(nodeIndex -> askNode(clients, nodeIndex, new ReadLoad()));
    }
    listNodes(Tier.BOOKING)
        .limit(MAX_SAMPLED_BOOKING_NODES)
        .forEach(nodeIndex -> askNode(clients, nodeIndex, new ReadPopularity()));
  }

  double getAnswerRate() {
    return listNodes(Tier.GATEWAY).mapToDouble(nodeIndex -> loads[nodeIndex].answerRate()).sum();
  }

  /**
   * Returns that of the busiest node, whose keys or riders cannot use the spare capacity of others.
   * It exceeds 1 if more arrives than can be served.
   */
  double getUtilization() {
    return Arrays.stream(loads)
        .filter(load -> load.capacity() > 0)
        .mapToDouble(load -> load.arrivalRate() / load.capacity())
        .max()
        .orElse(0);
  }

  /**
   * Returns the queries per second of all shards if each were the busiest, or 0 if no replica is
   * serving.
   */
  double getStoreCapacity() {
    return topology.storeShards()
        * listNodes(Tier.STORE)
            .mapToObj(nodeIndex -> loads[nodeIndex])
            .filter(load -> load.arrivalRate() > 0 && load.capacity() > 0)
            .max(Comparator.comparingDouble(load -> load.arrivalRate() / load.capacity()))
            .map(LoadReport::capacity)
            .orElse(0.0);
  }

  List<RefillBound.RatedReport> listPopularityReports() {
    return popularityByNode.entrySet().stream()
        .map(
            entry ->
                new RefillBound.RatedReport(entry.getValue(), loads[entry.getKey()].arrivalRate()))
        .toList();
  }

  private IntStream listNodes(Tier tier) {
    return router.listServingNodes(tier).stream().mapToInt(Integer::intValue);
  }

  private void askNode(RpcClient[] clients, int nodeIndex, Message request) {
    openCount++;
    clients[nodeIndex].call(
        request,
        RequestContext.DEFAULT,
        nodeIndex == ownIndex ? OWN_TIMEOUT_NANOS : TIMEOUT_NANOS,
        ReplyHandler.of(
            reply -> {
              if (reply instanceof LoadReport load) {
                loads[nodeIndex] = load;
              } else if (reply instanceof PopularityReport report && !report.groups().isEmpty()) {
                popularityByNode.put(nodeIndex, report);
              }
              endCall();
            },
            failure -> endCall()));
  }

  private void endCall() {
    if (--openCount == 0) {
      onDone.accept(this);
    }
  }
}
