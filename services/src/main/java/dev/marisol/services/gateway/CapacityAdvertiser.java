package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StatusMessage.Capacity;
import dev.marisol.services.protocol.StatusMessage.LoadSummary;
import dev.marisol.services.protocol.StatusMessage.SurveyCells;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Computes the chain's capacity from the nodes' reports: the answered request rate divided by the
 * utilization of the busiest shard or tier, within the {@link RefillBound}. While the chain is
 * saturated, it is the answered rate. See journal/advertised-capacity.md.
 *
 * <p>The result is low at a low load, because misses, and under a CPU quota the cost of polls, are
 * taken as proportional to requests. A {@code cpu_limit} fault shows only once a node is throttled.
 */
final class CapacityAdvertiser {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds a gateway's surveys to 200 calls a second, each of which wakes a process. */
  private static final long INTERVAL_NANOS_PER_NODE = MILLISECONDS.toNanos(5);

  private static final int MAX_WAITER_COUNT = 1024;
  private static final double SATURATED_UTILIZATION = 0.95;

  /**
   * A chain that answers this multiple of a surveyed capacity was nearly idle at that survey, which
   * then measured only the CPU of polls and pings.
   */
  private static final double MAX_LOAD_RATIO = 10;

  private static final int MAX_BOOKING_SAMPLE_COUNT = 65_536;
  private static final int MAX_STORE_SAMPLE_COUNT = 16;

  /** A larger ratio between two measurements of the store is a change of its speed. */
  private static final double MAX_CHANCE_RATIO = 1.25;

  private final Topology topology;
  private final LoadSurvey.Surveyor surveyor;
  private final EventLoop loop;
  private final Environment environment;
  private final CacheLayout caches;
  private final long intervalNanos;
  private final RpcClient[] clients;

  /** By shard, how many of the last {@link #sampleCount} requests no cache can answer. */
  private final double[] bookingCounts;

  private final List<Responder> waiters = new ArrayList<>();
  private KeyRouter router;
  private long advertisedCapacity;
  private double unsaturatedCapacity;

  /** The same before the refill bound. */
  private double surveyedCapacity;

  private boolean hasUnsaturatedSurvey;
  private long surveyedNanos;
  private int sampleCount;
  private double meanStoreCapacity;
  private int storeSampleCount;

  CapacityAdvertiser(CacheLayout caches, int ownIndex, Environment environment) {
    ChainSettings settings = caches.settings();
    this.topology = settings.topology();
    this.loop = environment.loop();
    this.environment = environment;
    this.caches = caches;
    this.router = KeyRouter.createInitial(topology);
    this.intervalNanos =
        Math.max(
            MIN_INTERVAL_NANOS, INTERVAL_NANOS_PER_NODE * topology.countNodes() / topology.cells());
    this.clients = new RpcClient[topology.countSlots()];
    this.surveyor =
        new LoadSurvey.Surveyor(
            ownIndex, Arrays.asList(clients), IntArrayList.wrap(new int[topology.cells()]));
    this.bookingCounts = new double[topology.storeShards()];
    this.surveyedNanos = loop.nanoTime() - intervalNanos;
    Arrays.setAll(clients, nodeIndex -> new RpcClient(environment, nodeIndex));
  }

  /** Surveys the nodes of {@code newRouter} from now on, and stops reconnecting to the others. */
  void setMembership(KeyRouter newRouter) {
    KeyRouter previous = router;
    router = newRouter;
    for (Tier tier : ChainMembership.TIERS) {
      Set<Integer> formerNodes = new TreeSet<>(previous.listServingNodes(tier));
      router.listServingNodes(tier).forEach(formerNodes::remove);
      for (int nodeIndex : formerNodes) {
        clients[nodeIndex].close();
        clients[nodeIndex] = new RpcClient(environment, nodeIndex);
      }
    }
  }

  void recordRequest(RiderRequest request) {
    if (!(request instanceof ReadAvailability)) {
      bookingCounts[Placement.getShard(request.key(), topology)]++;
    }
    if (++sampleCount == MAX_BOOKING_SAMPLE_COUNT) {
      sampleCount /= 2;
      Arrays.setAll(bookingCounts, shard -> bookingCounts[shard] / 2);
    }
  }

  void readCapacity(Responder responder) {
    if (loop.nanoTime() - surveyedNanos < intervalNanos || waiters.size() >= MAX_WAITER_COUNT) {
      responder.reply(new Capacity(advertisedCapacity));
      return;
    }
    waiters.add(responder);
    if (waiters.size() == 1) {
      int ownCell = router.listCells(surveyor.nodeIndex()).stream().findFirst().orElse(0);
      new LoadSurvey(
              router, surveyor, new SurveyCells(ownCell, topology.cells()), this::finishSurvey)
          .start(/* samplesPopularity= */ true);
    }
  }

  /** Surveys {@code cells} for another gateway. */
  void surveyCells(SurveyCells cells, Responder responder) {
    if (cells.firstCell() >= topology.cells() || cells.cellCount() > topology.cells()) {
      responder.reply(Refusal.UNAVAILABLE);
      return;
    }
    new LoadSurvey(router, surveyor, cells, survey -> responder.reply(summarizeLoads(survey)))
        .start(/* samplesPopularity= */ false);
  }

  private LoadSummary summarizeLoads(LoadSurvey survey) {
    return survey.summarizeLoads(
        Arrays.stream(bookingCounts).mapToObj(count -> count / Math.max(1, sampleCount)).toList());
  }

  private void finishSurvey(LoadSurvey survey) {
    LoadSummary summary = summarizeLoads(survey);
    // The cells whose delegate did not answer are taken to be like the others.
    double answerRate = summary.answerRate() * topology.cells() / summary.cellCount();
    double utilization = summary.utilization();
    if (utilization > 0) {
      // The answers of a saturated chain include second answers to hedged requests.
      double capacity =
          utilization < 1 ? answerRate / utilization : SATURATED_UTILIZATION * answerRate;
      // Recovery is promised from the end of a trigger, so a slowed store must not set the bound.
      // Nor may a survey without answers, in which the gateways were too busy to report.
      boolean isUnsaturated = utilization < SATURATED_UTILIZATION;
      boolean isOutdated = capacity > MAX_LOAD_RATIO * surveyedCapacity;
      if (capacity > 0 && (isUnsaturated || !hasUnsaturatedSurvey || isOutdated)) {
        surveyedCapacity = capacity;
        hasUnsaturatedSurvey = isUnsaturated;
        unsaturatedCapacity =
            new RefillBound(caches, router)
                .limitCapacity(
                    capacity,
                    smoothStoreCapacity(topology.storeShards() * summary.shardCapacity()),
                    summary.bookingShares().stream()
                        .mapToDouble(share -> share)
                        .summaryStatistics(),
                    answerRate,
                    survey.estimateRunningBookingNodes(),
                    survey.listPopularityReports());
      }
      advertisedCapacity = Math.round(Math.min(capacity, unsaturatedCapacity));
    }
    surveyedNanos = loop.nanoTime();
    waiters.forEach(waiter -> waiter.reply(new Capacity(advertisedCapacity)));
    waiters.clear();
  }

  /**
   * Returns {@code measured}, up to the mean of the recent surveys. One survey of a small store
   * rests on few queries, and the refill bound doubles its error.
   */
  private double smoothStoreCapacity(double measured) {
    boolean isChance =
        measured < MAX_CHANCE_RATIO * meanStoreCapacity
            && meanStoreCapacity < MAX_CHANCE_RATIO * measured;
    storeSampleCount = isChance ? Math.min(storeSampleCount + 1, MAX_STORE_SAMPLE_COUNT) : 1;
    meanStoreCapacity += (measured - meanStoreCapacity) / storeSampleCount;
    return Math.min(measured, meanStoreCapacity);
  }
}
