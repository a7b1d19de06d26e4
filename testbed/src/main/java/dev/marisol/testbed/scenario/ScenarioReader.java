package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.CachePlacement;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts a document, with its defaults filled in, to a scaled {@link Scenario}. */
final class ScenarioReader {
  static final double MIN_SCALE = 0.001;
  static final double MAX_RATE = 10_000_000;
  static final int MAX_PROFILE_POINTS = 100_000;
  static final int MAX_NODES = 2_000;

  private static final int FORMAT_VERSION = 1;
  private static final double MIN_RATE = 0.001;
  private static final int MAX_NAME_LENGTH = 200;
  private static final int MAX_KEYS = 20_000_000;
  private static final int MAX_SEATS = 8_192;
  private static final int MAX_RETRIES = 15;
  private static final double MIN_CORES = 0.001;
  private static final double MAX_CORES = 1_000;

  /** A restart of a replica's process takes about this long, and needs no repair. */
  private static final Duration MIN_REPAIR_DELAY = Duration.ofSeconds(1);

  private static final Duration MIN_TIMEOUT = Duration.ofMillis(1);

  private final Field root;
  private final double scale;
  private final @Nullable ServiceSpec service;
  private final Scenario.Rider rider;
  private final Workload workload;

  private ScenarioReader(Field root) {
    this.root = root;
    scale = root.get("scale").readDouble(MIN_SCALE, 1000);
    service = ServiceReader.readService(root);
    Workload whole =
        service == null
            ? readWorkload(root.get("workload"))
            : service.toWorkload(readRateProfile(root.get("workload")));
    // Errors in the shared keys are reported under their own path, not under a population's.
    rider = readRider(root.get("rider"));
    workload =
        whole.withPopulations(
            new PopulationReader(root, scale, whole, service).readPopulations(this::readRider));
  }

  static Scenario readScenario(Field root) {
    root.get("format_version").readInt(FORMAT_VERSION, FORMAT_VERSION);
    ScenarioReader reader = new ScenarioReader(root);
    Scenario chain = reader.createScenario(List.of(), List.of());
    return reader.createScenario(
        FaultScheduleReader.readFaults(root.get("faults"), chain),
        new ActionReader(root, chain).readActions());
  }

  /** Reads everything but the faults and the actions. */
  static Scenario readChain(Field root) {
    return new ScenarioReader(root).createScenario(List.of(), List.of());
  }

  private Scenario createScenario(List<Fault> faults, List<Action> actions) {
    Field cpuScale = root.get("cpu_scale");
    Field description = root.get("description");
    double requestWeight =
        cpuScale.isAbsent() ? 1 : Math.max(1, cpuScale.readDouble(MIN_SCALE, 1000) / scale);
    Topology topology =
        service == null
            ? ScalingReader.addSpares(
                root, readTopology(root.get("topology"), root.get("cache").get("placement")))
            : service.toTopology();
    return new Scenario(
        root.get("name").readLine(MAX_NAME_LENGTH),
        description.isAbsent() ? "" : description.readText(),
        root.get("seed").readLong(Long.MIN_VALUE, Long.MAX_VALUE),
        root.get("duration").readDuration(Duration.ofSeconds(1)),
        root.get("recovery_window").readDuration(Duration.ofSeconds(1)),
        scale,
        requestWeight,
        topology,
        service == null ? readInventory(root.get("inventory")) : service.toInventory(),
        workload,
        rider,
        readCallingTier(
            root.get("gateway"),
            EventLoopReader.readCount(
                root, topology, requestWeight * workload.rateProfile().getMaxRate())),
        readCallingTier(root.get("booking"), /* eventLoopCount= */ 1),
        readCache(root.get("cache")),
        readStore(root.get("store")),
        readCpuLimits(),
        Trigger.readTrigger(root.get("trigger"), workload.rateProfile(), !faults.isEmpty()),
        faults,
        actions,
        ScalingReader.readAutoscalers(root),
        ControlKeysReader.readParameters(root.get("control_parameters")),
        service == null
            ? ControlKeysReader.readExpectations(root.get("expect"))
            : ServiceReader.readExpectations(root.get("expect"), service),
        service,
        new ScenarioText(
            service == null ? root.value() : ServiceReader.createEffectiveDocument(root)));
  }

  private static Topology readTopology(Field section, Field placement) {
    int gatewayCount = section.get("gateways").readInt(1, MAX_NODES);
    int bookingNodeCount = section.get("booking_nodes").readInt(1, MAX_NODES);
    Field cells = section.get("cells");
    int cellCount =
        cells.isAbsent()
            ? Cells.getDefaultCount(gatewayCount, bookingNodeCount)
            : cells.readInt(1, MAX_NODES);
    if (cellCount > Math.min(gatewayCount, bookingNodeCount)) {
      throw cells.createError(
          "must be at most topology.gateways (%d) and topology.booking_nodes (%d)"
              .formatted(gatewayCount, bookingNodeCount));
    }
    Topology topology =
        new Topology(
            gatewayCount,
            bookingNodeCount,
            section.get("cache_nodes").readInt(1, MAX_NODES),
            section.get("store_shards").readInt(1, MAX_NODES),
            Integer.parseInt(section.get("replicas").readChoice(List.of("1", "3", "5"))),
            cellCount,
            placement.isAbsent()
                ? CachePlacement.getDefault(cellCount)
                : placement.readEnum(CachePlacement.class),
            Topology.Spares.NONE);
    if (topology.countNodes() > MAX_NODES) {
      throw findLargestCount(section, topology)
          .createError(
              "must keep the total at or below %d nodes (it is %d)"
                  .formatted(MAX_NODES, topology.countNodes()));
    }
    return topology;
  }

  /** Returns the key of the {@code topology} section that contributes the most nodes. */
  static Field findLargestCount(Field section, Topology topology) {
    Tier largest =
        Collections.max(List.of(Tier.values()), Comparator.comparingInt(topology::countNodes));
    return section.get(getCountKey(largest));
  }

  static String getCountKey(Tier tier) {
    return switch (tier) {
      case GATEWAY -> "gateways";
      case BOOKING -> "booking_nodes";
      case CACHE -> "cache_nodes";
      case STORE -> "store_shards";
    };
  }

  private Inventory readInventory(Field section) {
    Field trains = section.get("trains");
    Inventory inventory =
        new Inventory(
            readScaledCount(trains),
            section.get("days").readInt(1, 10_000),
            section.get("seats").readInt(1, MAX_SEATS));
    if ((long) inventory.trains() * inventory.days() > MAX_KEYS) {
      throw trains.createError("times inventory.days and scale must be at most " + MAX_KEYS);
    }
    return inventory;
  }

  private Workload readWorkload(Field section) {
    return new Workload(
        readScaledCount(section.get("riders")),
        readRateProfile(section),
        section.get("booking_share").readDouble(0, 1),
        section.get("train_skew").readDouble(0, 5),
        section.get("day_skew").readDouble(0, 5));
  }

  private RateProfile readRateProfile(Field workload) {
    double factor = scale * workload.get("rate_factor").readDouble(0.001, 1000);
    Field rate = workload.get("rate");
    Field pointList = workload.get("rate_profile");
    double constantRate = factor * rate.readDouble(MIN_RATE, MAX_RATE);
    if (pointList.readList().size() > MAX_PROFILE_POINTS) {
      throw pointList.createError("must have at most " + MAX_PROFILE_POINTS + " points");
    }
    List<RateProfile.Point> points = new ArrayList<>();
    for (Field point : pointList.readList()) {
      point.rejectUnknownKeys(List.of("at", "rate"));
      Duration at = point.get("at").readDuration(Duration.ZERO);
      if (!points.isEmpty() && at.compareTo(points.get(points.size() - 1).at()) <= 0) {
        throw point.get("at").createError("must be later than the point before it");
      }
      points.add(new RateProfile.Point(at, factor * point.get("rate").readDouble(0, MAX_RATE)));
    }
    RateProfile profile =
        points.isEmpty()
            ? RateProfile.constant(constantRate)
            : new RateProfile(List.copyOf(points));
    if (profile.getMaxRate() == 0 || profile.getMaxRate() > MAX_RATE) {
      throw (points.isEmpty() ? rate : pointList)
          .createError(
              "times scale and workload.rate_factor must peak above 0 and at or below "
                  + Field.formatNumber(MAX_RATE));
    }
    return profile;
  }

  private Scenario.Rider readRider(Field section) {
    Field protocol = service == null ? section.get("protocol") : ServiceReader.getProtocol(root);
    return new Scenario.Rider(
        readCalls(section),
        section.get("cooperative").readBoolean(),
        protocol.readEnum(Scenario.Rider.Protocol.class));
  }

  private static Scenario.Calls readCalls(Field section) {
    return new Scenario.Calls(
        section.get("timeout").readDuration(MIN_TIMEOUT),
        section.get("retries").readInt(0, MAX_RETRIES),
        BackoffReader.readBackoff(section.get("backoff")));
  }

  private Scenario.CallingTier readCallingTier(Field section, int eventLoopCount) {
    return new Scenario.CallingTier(
        readCalls(section),
        readScaledCount(section.get("max_concurrency")),
        section.get("queue_timeout").readDuration(MIN_TIMEOUT),
        readOptionalCapacity(section),
        eventLoopCount);
  }

  private Scenario.Cache readCache(Field section) {
    return new Scenario.Cache(
        section.get("ttl").readDuration(MIN_TIMEOUT),
        section.get("max_staleness").readDuration(MIN_TIMEOUT),
        section.get("change_feed").readBoolean(),
        readScaledCount(section.get("max_entries")),
        section.get("eviction").readEnum(Eviction.class),
        section.get("queue_timeout").readDuration(MIN_TIMEOUT),
        readOptionalCapacity(section));
  }

  private Scenario.Store readStore(Field section) {
    return new Scenario.Store(
        readCapacity(section),
        section.get("service_time").readDuration(Duration.ofNanos(1000)),
        section.get("queue_timeout").readDuration(MIN_TIMEOUT),
        CostModelReader.readCosts(section),
        readRepairDelay(section.get("repair_delay")));
  }

  private static @Nullable Duration readRepairDelay(Field delay) {
    return delay.isAbsent() ? null : delay.readDuration(MIN_REPAIR_DELAY);
  }

  private Map<Tier, Double> readCpuLimits() {
    return Arrays.stream(Tier.values())
        .filter(tier -> !root.get(tier.getName()).get("cpu").isAbsent())
        .collect(
            Collectors.toUnmodifiableMap(
                tier -> tier, tier -> readCores(root.get(tier.getName()))));
  }

  /** Reads the {@code cpu} key of a tier or a fault. */
  static double readCores(Field section) {
    return section.get("cpu").readDouble(MIN_CORES, MAX_CORES);
  }

  private double readOptionalCapacity(Field section) {
    return section.get("capacity").isAbsent() ? 0 : readCapacity(section);
  }

  private double readCapacity(Field section) {
    return scale * section.get("capacity").readDouble(MIN_RATE, MAX_RATE);
  }

  private int readScaledCount(Field field) {
    return readScaledCount(field, scale);
  }

  static int readScaledCount(Field field, double scale) {
    long count = Math.round(scale * field.readInt(1, Integer.MAX_VALUE));
    return (int) Math.max(1, Math.min(Integer.MAX_VALUE, count));
  }
}
