package dev.marisol.checker.bound;

import dev.marisol.checker.bound.Resource.Overload;
import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.verdict.RunEvents;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A lower bound on what any controls lose to a run's arrivals and faults: the requests that no path
 * can answer in time, plus those of the others that the scarcest resource cannot serve. See
 * docs/least-loss.md. Immutable.
 *
 * <p>Every request needs a gateway. Unless it is a read that an edge cache can answer (see {@link
 * UncommonReads}), it also needs a booking node and the links between them. A booking also needs a
 * replica that reaches a majority and their disks, unless its train may be sold out. A read needs a
 * confirmed poll of its shard within {@code max_staleness}, and an answer from that shard if no
 * cache held its key at the start, or after a flush of all of them. An uncooperative rider needs a
 * reply from its first gateway, and a running gateway before its retries end.
 *
 * <p>No key is loaded before its first request. Service times and the hits of an edge cache are
 * random, so each loss that depends on them is reduced by four standard deviations. A fault counts
 * from 1 ms after its start, or from 250 ms on real processes. With journeys, all riders count as
 * cooperative, with the longest timeout. The bound depends on the controls only through {@code
 * edge-cache}, and through which replica held a role such as {@code store-0-leader}.
 */
public final class LossBound {
  final RunDescription run;
  final TimeBins bins;
  final FaultTimeline faults;
  final ChainRoutes routes;
  final int shardCount;
  final boolean gatewayCaches;
  final long retrySpanNanos;

  private final ChainModel model;
  private final BitSet uncachedKeys;
  private final BitSet uncommonKeys;
  private final List<Resource> bookingResources;

  private LossBound(RunEvents events, ChainModel model) {
    this.model = model;
    // With populations, the riders that are easiest to serve stand for all, so the bound holds.
    run =
        events.run().populations().stream()
            .map(RunDescription.Population::timeoutNanos)
            .max(Long::compare)
            .map(timeoutNanos -> events.run().withRiders(timeoutNanos, true))
            .orElse(events.run());
    bins = TimeBins.covering(events.endNanos() + run.riderTimeoutNanos());
    faults =
        new FaultTimeline(
            run,
            events.findEvents(Event.FaultStarted.class),
            events.findRepairs(),
            model,
            events.samples().getPresence());
    gatewayCaches = model.gatewayCaches();
    retrySpanNanos = model.retrySpanNanos();
    routes = new ChainRoutes(run, faults, gatewayCaches);
    shardCount = run.countGroups(Tier.STORE);
    uncachedKeys = BitSet.valueOf(model.uncachedKeys());
    uncommonKeys = BitSet.valueOf(model.uncommonKeys());
    bookingResources = listResources(Tier.BOOKING, run.findNodes(Tier.BOOKING));
  }

  /** Returns empty for a user's service, a damaged log, or a log from before version 0.3.0. */
  public static Optional<LossBound> fromEvents(RunEvents events) {
    return events.findEvents(Event.ChainDescribed.class).stream()
        .findFirst()
        .filter(event -> events.logProblems().isEmpty())
        .map(event -> new LossBound(events, event.model()));
  }

  /** Returns an empty collector for one history. */
  public Arrivals createArrivals() {
    return new Arrivals(this);
  }

  /** Computes the bound for the {@code arrivals} of all histories. */
  public RunResult.MinLoss computeLoss(Arrivals arrivals) {
    OverloadTable requests = new OverloadTable();
    OverloadTable bookings = new OverloadTable();
    for (Resource resource : listResources(Tier.GATEWAY, run.findNodes(Tier.GATEWAY))) {
      requests.addAlternative(
          resource.findLostRequests(arrivals.readCounts, arrivals.bookingCounts));
      bookings.addAlternative(resource.findLostBookings(arrivals.bookingCounts));
    }
    for (Resource resource : bookingResources) {
      if (gatewayCaches) {
        addOverloads(
            requests,
            resource,
            new int[bins.count()],
            arrivals.uncommonReadCounts,
            arrivals.bookingCounts);
      } else {
        requests.addAlternative(
            resource.findLostRequests(arrivals.readCounts, arrivals.bookingCounts));
      }
      bookings.addAlternative(resource.findLostBookings(arrivals.bookingCounts));
    }
    List<Overload> storeRequests = new ArrayList<>();
    List<Overload> storeBookings = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      int[] reads = countBins(arrivals.shards.get(shard).firstReads());
      int[] uncommonReads = countBins(arrivals.shards.get(shard).uncommonFirstReads());
      int[] shardBookings = countBins(arrivals.shards.get(shard).bookings());
      OverloadTable ownRequests = new OverloadTable();
      OverloadTable ownBookings = new OverloadTable();
      for (Resource resource : listResources(Tier.STORE, run.findReplicas(shard))) {
        addOverloads(ownRequests, resource, reads, uncommonReads, shardBookings);
        ownBookings.addAlternative(resource.findLostBookings(shardBookings));
      }
      storeRequests.addAll(ownRequests.mergeOverloads());
      storeBookings.addAll(ownBookings.mergeOverloads());
    }
    requests.addAlternative(storeRequests);
    bookings.addAlternative(storeBookings);
    long lostBookings = bookings.sumLosses();
    double uncommonCount = (double) arrivals.unreachableUncommonReads;
    return new RunResult.MinLoss(
        arrivals.unreachableReads
            + (long) Math.max(0, uncommonCount - UncommonReads.getAllowance(uncommonCount))
            + arrivals.unreachableBookings
            + Math.max(lostBookings, requests.sumLosses()),
        arrivals.unreachableBookings + lostBookings);
  }

  long getKey(Attempt attempt) {
    return (long) attempt.train() * model.dayCount() + attempt.day();
  }

  boolean isUncached(long key) {
    return key < uncachedKeys.length() && uncachedKeys.get((int) key);
  }

  boolean isUncommon(long key) {
    return key < uncommonKeys.length() && uncommonKeys.get((int) key);
  }

  /**
   * Returns whether a read can be lost on the way to a booking node, or for lack of its capacity.
   */
  boolean limitsForwardedReads() {
    return !bookingResources.isEmpty() || !routes.getForwardedRead().isInstant();
  }

  /** Adds the bound without {@code uncommonReads}, and the one with them less their allowance. */
  private static void addOverloads(
      OverloadTable table, Resource resource, int[] reads, int[] uncommonReads, int[] bookings) {
    table.addAlternative(resource.findLostRequests(reads, bookings));
    if (Arrays.stream(uncommonReads).anyMatch(count -> count > 0)) {
      int[] allReads = new int[reads.length];
      Arrays.setAll(allReads, bin -> reads[bin] + uncommonReads[bin]);
      table.addAlternative(
          UncommonReads.subtractAllowances(
              resource.findLostRequests(allReads, bookings), uncommonReads));
    }
  }

  private List<Resource> listResources(Tier tier, List<Integer> nodes) {
    List<Resource> resources = new ArrayList<>();
    for (RunDescription.TierSettings settings : run.tiers()) {
      for (ChainModel.TierCosts costs : model.tiers()) {
        if (settings.tier() == tier && costs.tier() == tier) {
          resources.addAll(
              new TierResources(this, tier, new NodeCapacities(this, settings, costs))
                  .createResources(nodes));
        }
      }
    }
    return resources;
  }

  private int[] countBins(IntList arrivalBins) {
    int[] counts = new int[bins.count()];
    arrivalBins.forEach(bin -> counts[bin]++);
    return counts;
  }
}
