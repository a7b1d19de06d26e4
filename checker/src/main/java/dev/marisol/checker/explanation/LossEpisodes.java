package dev.marisol.checker.explanation;

import static dev.marisol.checker.result.Explanation.createStep;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.LossCause;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.LossTimeline;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.RunEvents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Says where and why requests were lost, for the periods that lost most.
 *
 * @param traffic that of the welcome riders
 * @param requests those of all riders
 */
record LossEpisodes(
    RunEvents events,
    Traffic traffic,
    BinnedCounter requests,
    LossTimeline losses,
    List<Resource> resources) {
  private static final int MAX_EPISODE_COUNT = 3;

  /** Losses that are closer together than this belong to one episode. */
  private static final long MAX_GAP_NANOS = 2 * Nanos.SECOND;

  /** One node or shard is named if it has this share of at least so many failures. */
  private static final double CONCENTRATED_SHARE = 0.8;

  private static final int MIN_CONCENTRATED_COUNT = 10;

  /** A rate is mentioned if it differs from its pre-trigger value by this factor. */
  private static final double NOTABLE_FACTOR = 1.2;

  /** Fewer requests than this do not measure a rate. */
  private static final int MIN_RATE_COUNT = 200;

  List<Explanation.Step> findSteps() {
    return findEpisodes().stream()
        .sorted(Comparator.comparingLong(traffic.getRequests()::countLost).reversed())
        .limit(MAX_EPISODE_COUNT)
        .map(this::describeEpisode)
        .toList();
  }

  private List<Interval> findEpisodes() {
    List<Interval> episodes = new ArrayList<>();
    for (long time = 0; time <= events.endNanos(); time += BinnedCounter.BIN_NANOS) {
      Interval bin = new Interval(time, time + BinnedCounter.BIN_NANOS);
      if (traffic.getRequests().countLost(bin) > 0) {
        int lastIndex = episodes.size() - 1;
        boolean continues =
            lastIndex >= 0 && time - episodes.get(lastIndex).endNanos() < MAX_GAP_NANOS;
        episodes.add(
            continues
                ? new Interval(episodes.remove(lastIndex).startNanos(), bin.endNanos())
                : bin);
      }
    }
    return episodes;
  }

  private Explanation.Step describeEpisode(Interval episode) {
    long lostCount = traffic.getRequests().countLost(episode);
    List<String> findings = new ArrayList<>(findLossesDuringActions(episode));
    findings.addAll(findLocations(episode));
    findRefusingTier(episode, lostCount).ifPresent(findings::add);
    findings.addAll(findShortage(episode));
    return createStep(
        findOnsetNanos(episode),
        "Lost %,d in %.1f s (bookings: %,d): %s.%s",
        lostCount,
        episode.getLengthSeconds(),
        traffic.getBookings().countLost(episode),
        describeCauses(episode),
        findings.stream().map(finding -> " " + finding).collect(Collectors.joining()));
  }

  /** An action such as a throttle loses requests on purpose, which are no fault of the chain. */
  private List<String> findLossesDuringActions(Interval episode) {
    List<String> findings = new ArrayList<>();
    for (Action action : events.actions()) {
      long startNanos = Math.max(episode.startNanos(), action.startNanos());
      long endNanos = Math.min(episode.endNanos(), action.endNanos());
      if (endNanos - startNanos >= Nanos.SECOND) {
        findings.add(
            String.format(
                Locale.ROOT,
                "%,d of them arrived during the action '%s'.",
                traffic.getRequests().countLost(new Interval(startNanos, endNanos)),
                action.label()));
      }
    }
    return findings;
  }

  /** Losses are timed by their arrival, which can be before the fault that they met in flight. */
  private long findOnsetNanos(Interval episode) {
    long startNanos = episode.startNanos();
    Interval inFlight =
        new Interval(
            startNanos, startNanos + events.run().riderTimeoutNanos() + BinnedCounter.BIN_NANOS);
    boolean hasEarlierCause =
        events.run().scheduledTrigger() != null
            || events.faults().stream()
                .anyMatch(fault -> fault.overlaps(startNanos - MAX_GAP_NANOS, startNanos));
    return hasEarlierCause
        ? startNanos
        : events.faults().stream()
            .mapToLong(Fault::startNanos)
            .filter(inFlight::contains)
            .findFirst()
            .orElse(startNanos);
  }

  private String describeCauses(Interval episode) {
    ToLongFunction<LossCause> counter = cause -> losses.getCounter(cause).sumInterval(episode);
    return Arrays.stream(LossCause.values())
        .filter(cause -> counter.applyAsLong(cause) > 0)
        .sorted(Comparator.comparingLong(counter).reversed())
        .map(
            cause ->
                String.format(
                    Locale.ROOT,
                    "%,d %s",
                    counter.applyAsLong(cause),
                    cause.name().toLowerCase(Locale.ROOT).replace('_', ' ')))
        .collect(Collectors.joining(", "));
  }

  private List<String> findLocations(Interval episode) {
    long failureCount = losses.getFailures().sumInterval(episode);
    List<String> locations = new ArrayList<>();
    for (Resource resource : resources) {
      double share =
          (double) losses.getCounter(resource.tier(), resource.group()).sumInterval(episode)
              / failureCount;
      if (share >= CONCENTRATED_SHARE
          && failureCount >= MIN_CONCENTRATED_COUNT
          && events.run().countGroups(resource.tier()) > 1) {
        locations.add(
            String.format(
                Locale.ROOT,
                "%.0f%% of the failed first attempts were %s %s.",
                Math.floor(100 * share),
                resource.tier() == Tier.GATEWAY ? "sent to" : "for keys of",
                resource.name()));
      }
    }
    return locations;
  }

  /** A refusal of a shared lookup loses several requests, so the nodes may count far fewer. */
  private Optional<String> findRefusingTier(Interval episode, long lostCount) {
    ClusterSamples samples = events.samples();
    Interval sampled =
        new Interval(episode.startNanos() - Nanos.SECOND, episode.endNanos() + Nanos.SECOND);
    Map<String, Double> counts = new TreeMap<>();
    for (Tier tier : Tier.values()) {
      String subject = "The " + tier.name().toLowerCase(Locale.ROOT) + " tier ";
      List<Integer> nodes = samples.getNodes(tier);
      counts.put(
          subject + "shed work on arrival.",
          samples.sumIncreases(nodes, SampledMetric.SHED, sampled));
      counts.put(
          subject + "dropped expired work.",
          samples.sumIncreases(nodes, SampledMetric.EXPIRED, sampled));
      counts.put(
          subject + "withheld fills for which the store had no headroom.",
          samples.sumIncreases(nodes, SampledMetric.FILLS_PACED, sampled));
    }
    return counts.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(entry -> entry.getValue() >= lostCount / 10.0)
        .map(Map.Entry::getKey);
  }

  /** Compares the load, the hit ratio and the busiest resource with those before the trigger. */
  private List<String> findShortage(Interval episode) {
    List<String> findings = new ArrayList<>();
    Interval before = events.getPreTriggerPeriod().trimLastSample();
    ClusterSamples samples = events.samples();
    if (requests.sumInterval(episode) >= MIN_RATE_COUNT) {
      double growth = requests.getRate(episode) / requests.getRate(before);
      if (growth > NOTABLE_FACTOR) {
        findings.add(
            String.format(Locale.ROOT, "The load was %.1f times that before the trigger.", growth));
      }
      if (1 - samples.getHitRatio(episode) > NOTABLE_FACTOR * (1 - samples.getHitRatio(before))) {
        findings.add(
            String.format(
                Locale.ROOT,
                "The hit ratio fell from %.1f%% to %.1f%%.",
                100 * samples.getHitRatio(before),
                100 * samples.getHitRatio(episode)));
      }
    }
    Resource.findBusiest(resources, episode)
        .filter(resource -> resource.isSaturated(episode))
        .ifPresent(busiest -> findings.add(describeSaturation(busiest, before, episode)));
    long electionCount =
        samples.countElections(
            new Interval(episode.startNanos(), episode.endNanos() + Nanos.SECOND));
    if (electionCount > 0) {
      findings.add("Leader elections: " + electionCount + ".");
    }
    return findings;
  }

  private String describeSaturation(Resource busiest, Interval before, Interval episode) {
    long otherCount =
        resources.stream()
                .filter(
                    resource -> resource.tier() == busiest.tier() && resource.isSaturated(episode))
                .count()
            - 1;
    double slowdown = busiest.getCapacity(before) / busiest.getCapacity(episode);
    return busiest.name()
        + (otherCount == 0 ? " was " : " and " + otherCount + " more of its tier were ")
        + (busiest.isOutOfCpu(episode) ? "out of CPU" : "saturated")
        + (slowdown > NOTABLE_FACTOR && Double.isFinite(slowdown)
            ? String.format(Locale.ROOT, ", serving %.1f times slower than before.", slowdown)
            : ".");
  }
}
