package dev.marisol.checker.explanation;

import static dev.marisol.checker.result.Explanation.createStep;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.RunEvents;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Finds how an overload that never ended began. */
final class OverloadOnset {
  private static final long STEP_NANOS = 200 * Nanos.MILLISECOND;
  private static final double HEALTHY_GOODPUT = 0.99;

  /** The time from which a condition held for a resource. */
  private record Onset(Resource resource, long timeNanos) {}

  private final RunEvents events;
  private final RequestCounts requests;
  private final List<Resource> resources;

  /** The start of the last healthy second; the chain recovered from whatever came before it. */
  private final long healthyNanos;

  OverloadOnset(RunEvents events, Traffic traffic, List<Resource> resources) {
    this.events = events;
    this.resources = resources;
    requests = traffic.getRequests();
    long timeNanos = events.getFinalPeriod().startNanos();
    long triggerNanos = events.getTrigger().startNanos();
    while (timeNanos > triggerNanos
        && !(requests.getGoodput(createSecondFrom(timeNanos)) >= HEALTHY_GOODPUT)) {
      timeNanos -= STEP_NANOS;
    }
    healthyNanos = Math.max(triggerNanos, timeNanos);
  }

  List<Explanation.Step> findSteps() {
    List<Explanation.Step> steps = new ArrayList<>();
    List<Onset> saturations =
        findOnsets(resources, (resource, time) -> resource.isSaturated(createSecondFrom(time)));
    if (!saturations.isEmpty()) {
      Onset first = saturations.get(0);
      long otherCount =
          saturations.stream()
              .skip(1)
              .filter(
                  onset ->
                      onset.resource().tier() == first.resource().tier()
                          && onset.timeNanos() <= first.timeNanos() + Nanos.SECOND)
              .count();
      steps.add(
          createStep(
              first.timeNanos(),
              "%s %s first%s.",
              first.resource().name(),
              first.resource().isOutOfCpu(createSecondFrom(first.timeNanos() + Nanos.SECOND))
                  ? "ran out of CPU"
                  : "saturated",
              otherCount == 0 ? "" : ", and " + otherCount + " more of its tier within 1 s"));
    }
    events.run().tiers().forEach(tier -> findTimeoutStep(tier).ifPresent(steps::add));
    findTime(time -> requests.getGoodput(createSecondFrom(time - Nanos.SECOND / 2)) < 0.5)
        .ifPresent(time -> steps.add(createStep(time, "Goodput fell under 50%%.")));
    return steps;
  }

  private Optional<Explanation.Step> findTimeoutStep(RunDescription.TierSettings settings) {
    String key =
        switch (settings.tier()) {
          case GATEWAY -> "rider.timeout";
          case BOOKING -> "gateway.timeout";
          case CACHE, STORE -> "booking.timeout";
        };
    long timeoutNanos = settings.callerTimeoutNanos();
    return findOnsets(
            resources.stream().filter(resource -> resource.tier() == settings.tier()).toList(),
            (resource, time) ->
                resource.getQueueDelayNanos(new Interval(time - STEP_NANOS, time)) > timeoutNanos)
        .stream()
        .findFirst()
        .map(
            onset ->
                createStep(
                    onset.timeNanos(),
                    "The queue delay of %s passed %s (%,d ms).",
                    onset.resource().name(),
                    key,
                    timeoutNanos / Nanos.MILLISECOND));
  }

  /**
   * Returns the onsets of those {@code candidates} for which {@code condition} held, earliest
   * first.
   */
  private List<Onset> findOnsets(List<Resource> candidates, BiPredicate<Resource, Long> condition) {
    return candidates.stream()
        .flatMap(
            resource ->
                findTime(time -> condition.test(resource, time)).stream()
                    .mapToObj(time -> new Onset(resource, time)))
        .sorted(Comparator.comparingLong(Onset::timeNanos))
        .toList();
  }

  /**
   * Returns the start of the first period with {@code condition} that outlasts the healthy time.
   */
  private OptionalLong findTime(LongPredicate condition) {
    long timeNanos = healthyNanos;
    long triggerNanos = events.getTrigger().startNanos();
    while (timeNanos - STEP_NANOS >= triggerNanos && condition.test(timeNanos)) {
      timeNanos -= STEP_NANOS;
    }
    return LongStream.iterate(
            timeNanos, time -> time + Nanos.SECOND <= events.endNanos(), time -> time + STEP_NANOS)
        .filter(condition)
        .findFirst();
  }

  private static Interval createSecondFrom(long startNanos) {
    return new Interval(startNanos, startNanos + Nanos.SECOND);
  }
}
