package dev.marisol.checker.explanation;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.verdict.GeneratorHealth;
import dev.marisol.checker.verdict.RunEvents;
import dev.marisol.checker.verdict.ValidityCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Names what a run lacked before its trigger: a host's CPU or network, a tier, or a generator. */
public final class ScarceResources {
  private static final double FULL_CPU_UTILIZATION = 0.9;

  /** A healthy network retransmits well under 0.1% of its segments. */
  private static final double LOSSY_RETRANSMITTED_SHARE = 0.01;

  private static final long MIN_RETRANSMITTED_COUNT = 20;

  private final RunEvents events;
  private final Interval period;

  private ScarceResources(RunEvents events) {
    this.events = events;
    period = events.getUntriggeredPeriod().trimLastSample();
  }

  /**
   * Returns {@code reason}, and if it is about the goodput before the trigger, each resource that
   * was full then. A full host slows all that runs on it, so hosts come first.
   */
  public static String explainReason(String reason, RunEvents events, GeneratorHealth generators) {
    if (!reason.startsWith(ValidityCheck.UNHEALTHY_START) || events.run().isExternalService()) {
      return reason;
    }
    ScarceResources finder = new ScarceResources(events);
    List<String> resources = new ArrayList<>();
    finder.describeHostCpu().ifPresent(resources::add);
    finder.describeNetwork().ifPresent(resources::add);
    List<Resource> nodes = Resource.listResources(events);
    for (Tier tier : List.of(Tier.STORE, Tier.CACHE, Tier.BOOKING, Tier.GATEWAY)) {
      finder.describeTier(tier, nodes).ifPresent(resources::add);
    }
    generators.describeLagBeforeTrigger(events).ifPresent(resources::add);
    return reason
        + (resources.isEmpty()
            ? ", although no CPU, network, tier or generator was full on average"
            : ", limited by " + String.join(", and ", resources));
  }

  private Optional<String> describeHostCpu() {
    return describeWorst(
        events.hosts().stream().filter(host -> getCpu(host) >= FULL_CPU_UTILIZATION).toList(),
        this::getCpu,
        host -> format("the CPU of host %d (%.0f%% busy)", host.index(), 100 * getCpu(host)));
  }

  private double getCpu(RunEvents.Host host) {
    return listSamples(host, Event.HostSample.class).stream()
        .mapToDouble(Event.HostSample::cpuUtilization)
        .average()
        .orElse(0);
  }

  private Optional<String> describeNetwork() {
    return describeWorst(
        events.hosts().stream()
            .filter(host -> getRetransmittedShare(host) >= LOSSY_RETRANSMITTED_SHARE)
            .toList(),
        this::getRetransmittedShare,
        host ->
            format(
                "the network of host %d (%.0f%% of its TCP segments were retransmitted, at %,.0f packets/s)",
                host.index(),
                100 * getRetransmittedShare(host),
                listSamples(host, Event.NetworkSample.class).stream()
                    .mapToLong(ScarceResources::countPacketsOfBusiestInterface)
                    .average()
                    .orElse(0)));
  }

  /** The packets of a tunnel also pass the interface below it. */
  private static long countPacketsOfBusiestInterface(Event.NetworkSample sample) {
    return sample.packetsByInterface().values().stream().reduce(0L, Math::max);
  }

  private double getRetransmittedShare(RunEvents.Host host) {
    List<Event.NetworkSample> samples = listSamples(host, Event.NetworkSample.class);
    long retransmittedCount =
        samples.stream().mapToLong(Event.NetworkSample::retransmittedSegments).sum();
    long sentCount = samples.stream().mapToLong(Event.NetworkSample::sentSegments).sum();
    return retransmittedCount < MIN_RETRANSMITTED_COUNT
        ? 0
        : (double) retransmittedCount / (double) (sentCount + retransmittedCount);
  }

  private Optional<String> describeTier(Tier tier, List<Resource> resources) {
    return describeWorst(
        resources.stream()
            .filter(resource -> resource.tier() == tier)
            .filter(resource -> resource.isSaturated(period) || resource.isLimitedByPool(period))
            .toList(),
        resource -> resource.getUtilization(period),
        resource ->
            resource.isLimitedByPool(period)
                ? "the pool of " + resource.name()
                : format(
                    "the %s of %s (%.0f%% busy)",
                    resource.isOutOfCpu(period) ? "CPU" : "capacity",
                    resource.name(),
                    100 * resource.getUtilization(period)));
  }

  private <T extends Event> List<T> listSamples(RunEvents.Host host, Class<T> type) {
    return host.findEvents(type).stream()
        .filter(sample -> period.contains(sample.timeNanos()))
        .toList();
  }

  private static <T> Optional<String> describeWorst(
      List<T> full, ToDoubleFunction<T> severity, Function<T, String> describer) {
    return full.stream()
        .max(Comparator.comparingDouble(severity))
        .map(describer)
        .map(
            text ->
                full.size() == 1 ? text : text + " with " + (full.size() - 1) + " more like it");
  }

  private static String format(String template, Object... values) {
    return String.format(Locale.ROOT, template, values);
  }
}
