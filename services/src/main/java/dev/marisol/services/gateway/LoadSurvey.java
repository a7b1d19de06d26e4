package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.LoadSummary;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.protocol.StatusMessage.ReadPopularity;
import dev.marisol.services.protocol.StatusMessage.SurveyCells;
import dev.marisol.services.settings.Tier;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One round of load reports from the nodes of some cells. The gateway that runs it asks the nodes
 * of the first cell, and delegates the other cells to at most {@link #MAX_DELEGATE_COUNT} gateways,
 * which do the same. So its calls do not grow with the chain.
 */
final class LoadSurvey {
  private static final int MAX_DELEGATE_COUNT = 4;

  /** For a node's report, and for each further level of delegates. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /** A throttled gateway would otherwise time out on its own report, and advertise 0. */
  private static final long OWN_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  /** Keys are hashed to booking nodes, so a few of them stand for all. */
  private static final int MAX_SAMPLED_BOOKING_NODES = 16;

  /**
   * What the surveys of one gateway share.
   *
   * @param clients indexed by node
   * @param failureCounts by cell, how often its delegate did not answer. It selects the next one
   */
  record Surveyor(int nodeIndex, List<RpcClient> clients, IntList failureCounts) {}

  private final KeyRouter router;
  private final Surveyor surveyor;
  private final SurveyCells cells;
  private final int chainCellCount;
  private final Consumer<LoadSurvey> onDone;
  private final Map<Integer, LoadReport> loadsByNode = new TreeMap<>();
  private final Map<Integer, PopularityReport> popularityByNode = new TreeMap<>();
  private final List<LoadSummary> delegatedSummaries = new ArrayList<>();
  private int openCount;

  LoadSurvey(KeyRouter router, Surveyor surveyor, SurveyCells cells, Consumer<LoadSurvey> onDone) {
    this.router = router;
    this.surveyor = surveyor;
    this.cells = cells;
    this.chainCellCount = router.getCells().getCount();
    this.onDone = onDone;
  }

  /**
   * With {@code samplesPopularity}, it also asks some booking nodes for their popularity reports.
   */
  void start(boolean samplesPopularity) {
    // A cell's part of a tier can be empty, so the survey holds one count until all calls are sent.
    openCount++;
    for (Tier tier : Tier.values()) {
      listNodes(tier).forEach(nodeIndex -> askNode(nodeIndex, new ReadLoad()));
    }
    listNodes(Tier.BOOKING).stream()
        .limit(samplesPopularity ? MAX_SAMPLED_BOOKING_NODES : 0)
        .forEach(nodeIndex -> askNode(nodeIndex, new ReadPopularity()));
    int otherCount = cells.cellCount() - 1;
    int delegateCount = Math.min(MAX_DELEGATE_COUNT, otherCount);
    for (int index = 0; index < delegateCount; index++) {
      int start = index * otherCount / delegateCount;
      int end = (index + 1) * otherCount / delegateCount;
      delegateCells(new SurveyCells((cells.firstCell() + 1 + start) % chainCellCount, end - start));
    }
    endCall();
  }

  /**
   * Returns the summary of all cells that answered.
   *
   * @param bookingShares those of this gateway's own requests, which stand for its cell's
   */
  LoadSummary summarizeLoads(List<Double> bookingShares) {
    Optional<LoadReport> busiestShard =
        listLoads(Tier.STORE)
            .filter(load -> load.arrivalRate() > 0 && load.capacity() > 0)
            .max(Comparator.comparingDouble(LoadSurvey::getUtilization));
    LoadSummary ownSummary =
        new LoadSummary(
            1,
            listLoads(Tier.GATEWAY).mapToDouble(LoadReport::answerRate).sum(),
            loadsByNode.values().stream().mapToDouble(LoadSurvey::getUtilization).max().orElse(0),
            busiestShard.map(LoadSurvey::getUtilization).orElse(0.0),
            busiestShard.map(LoadReport::capacity).orElse(0.0),
            bookingShares);
    return delegatedSummaries.stream().reduce(ownSummary, LoadSurvey::mergeSummaries);
  }

  /** Returns the chain's running booking nodes, from the share of the first cell's that replied. */
  double estimateRunningBookingNodes() {
    List<Integer> askedNodes = listNodes(Tier.BOOKING);
    return (double) router.listServingNodes(Tier.BOOKING).size()
        * (double) askedNodes.stream().filter(loadsByNode::containsKey).count()
        / askedNodes.size();
  }

  List<RefillBound.RatedReport> listPopularityReports() {
    return popularityByNode.entrySet().stream()
        .map(
            entry ->
                new RefillBound.RatedReport(
                    entry.getValue(), getLoad(entry.getKey()).arrivalRate()))
        .toList();
  }

  private static LoadSummary mergeSummaries(LoadSummary first, LoadSummary second) {
    double answerRate = first.answerRate() + second.answerRate();
    double secondWeight = answerRate == 0 ? 0 : second.answerRate() / answerRate;
    LoadSummary busierStore = second.shardUtilization() > first.shardUtilization() ? second : first;
    return new LoadSummary(
        first.cellCount() + second.cellCount(),
        answerRate,
        Math.max(first.utilization(), second.utilization()),
        busierStore.shardUtilization(),
        busierStore.shardCapacity(),
        IntStream.range(0, first.bookingShares().size())
            .mapToObj(
                shard ->
                    (1 - secondWeight) * first.bookingShares().get(shard)
                        + secondWeight * second.bookingShares().get(shard))
            .toList());
  }

  private static double getUtilization(LoadReport load) {
    return load.capacity() > 0 ? load.arrivalRate() / load.capacity() : 0;
  }

  private Stream<LoadReport> listLoads(Tier tier) {
    return listNodes(tier).stream().map(this::getLoad);
  }

  private LoadReport getLoad(int nodeIndex) {
    return loadsByNode.getOrDefault(nodeIndex, new LoadReport(0, 0, 0));
  }

  /** Returns the first cell's even part of a tier, so that no node is counted for two cells. */
  private List<Integer> listNodes(Tier tier) {
    List<Integer> nodes = router.listServingNodes(tier);
    return nodes.subList(
        cells.firstCell() * nodes.size() / chainCellCount,
        (cells.firstCell() + 1) * nodes.size() / chainCellCount);
  }

  private void askNode(int nodeIndex, Message request) {
    sendCall(
        nodeIndex,
        request,
        nodeIndex == surveyor.nodeIndex() ? OWN_TIMEOUT_NANOS : TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof LoadReport load) {
            loadsByNode.put(nodeIndex, load);
          } else if (reply instanceof PopularityReport report && !report.groups().isEmpty()) {
            popularityByNode.put(nodeIndex, report);
          }
        });
  }

  /** The first choice is a gateway in the middle of the cell, which gets only that cell's keys. */
  private void delegateCells(SurveyCells delegated) {
    int cell = delegated.firstCell();
    List<Integer> gateways = List.copyOf(router.listCellNodes(Tier.GATEWAY, cell));
    int position =
        Math.floorMod(gateways.size() / 2 + surveyor.failureCounts().getInt(cell), gateways.size());
    long timeoutNanos = TIMEOUT_NANOS;
    for (int count = delegated.cellCount();
        count > 0;
        count = (count + MAX_DELEGATE_COUNT - 2) / MAX_DELEGATE_COUNT) {
      timeoutNanos += TIMEOUT_NANOS;
    }
    sendCall(
        router.getTopology().getNodeIndex(Tier.GATEWAY, gateways.get(position)),
        delegated,
        timeoutNanos,
        reply -> {
          if (reply instanceof LoadSummary summary
              && summary.bookingShares().size() == router.getTopology().storeShards()) {
            delegatedSummaries.add(summary);
          } else {
            surveyor.failureCounts().set(cell, surveyor.failureCounts().getInt(cell) + 1);
          }
        });
  }

  /** Passes a failure to {@code responder} as a refusal. */
  private void sendCall(int nodeIndex, Message request, long timeoutNanos, Responder responder) {
    openCount++;
    Responder counted =
        reply -> {
          responder.reply(reply);
          endCall();
        };
    surveyor
        .clients()
        .get(nodeIndex)
        .call(
            request,
            RequestContext.DEFAULT,
            timeoutNanos,
            ReplyHandler.of(counted::reply, failure -> counted.reply(Refusal.UNAVAILABLE)));
  }

  private void endCall() {
    if (--openCount == 0) {
      onDone.accept(this);
    }
  }
}
