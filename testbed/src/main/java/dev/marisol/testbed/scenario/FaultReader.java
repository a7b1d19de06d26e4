package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one fault and checks it against the chain that it applies to. */
final class FaultReader {

  static final List<FaultType> TYPES = List.of(FaultType.values());
  static final Duration MIN_DURATION = Duration.ofMillis(1);

  private static final double MIN_FACTOR = 0.001;
  private static final double MAX_FACTOR = 10_000;
  private static final int MAX_PACKET_RATE = 10_000_000;

  /** Linux queues 1,000 packets, which take this long at 40,000 packets/s. */
  private static final Duration DEFAULT_MAX_QUEUE_DELAY = Duration.ofMillis(25);

  private final Scenario chain;

  FaultReader(Scenario chain) {
    this.chain = chain;
  }

  /** Returns the keys that a fault of {@code type} accepts. */
  static List<String> listKeys(FaultType type) {
    List<String> specificKeys =
        switch (type) {
          case KILL, FLUSH -> List.of("target");
          case RESTART -> List.of("duration", "target", "disk");
          case PAUSE, DRAIN, EXTERNAL -> List.of("duration", "target");
          case PARTITION -> List.of("duration", "target", "from", "direction");
          case DELAY -> List.of("duration", "target", "from", "latency");
          case SLOWDOWN -> List.of("duration", "target", "factor");
          case ERROR, PACKET_LOSS -> List.of("duration", "target", "share");
          case PACKET_LIMIT -> List.of("duration", "target", "packet_rate", "max_queue_delay");
          case SLOW_DISK -> List.of("duration", "target", "latency");
          case CPU_LIMIT -> List.of("duration", "target", "cpu");
          case SURGE -> List.of("duration", "factor", "train", "share", "skew", "population");
          case COMMAND -> List.of("duration", "start", "stop");
          case RELEASE -> List.of("duration", "day", "factor", "share", "booking_share");
        };
    return Stream.concat(Stream.of("at", "type"), specificKeys.stream()).toList();
  }

  Fault readFault(Field entry) {
    if (entry.get("type").isAbsent()) {
      entry.rejectUnknownKeys(
          TYPES.stream().flatMap(type -> listKeys(type).stream()).distinct().toList());
    }
    FaultType type = entry.get("type").readEnum(FaultType.class);
    if (chain.service() != null && type != FaultType.COMMAND && type != FaultType.SURGE) {
      throw entry.get("type").createError("must be command or surge for a service");
    }
    entry.rejectUnknownKeys(listKeys(type));
    Duration at = entry.get("at").readDuration(Duration.ZERO);
    Field target = entry.get("target");
    return switch (type) {
      case KILL -> new Fault.Kill(at, readTargets(target));
      case FLUSH ->
          new Fault.Flush(
              at,
              readTargets(
                  target, tier -> tier != Tier.STORE, "must name cache, booking or gateway nodes"));
      case RESTART -> readRestart(entry, at);
      case DRAIN -> readDrain(entry, at);
      case PAUSE -> new Fault.Pause(at, readDuration(entry), readTargets(target));
      case PARTITION -> readPartition(entry, at);
      case DELAY ->
          new Fault.Delay(
              at, readDuration(entry), readTargets(target), readFrom(entry), readLatency(entry));
      case PACKET_LOSS ->
          new Fault.PacketLoss(
              at, readDuration(entry), readPacketTargets(target), readShare(entry));
      case PACKET_LIMIT ->
          new Fault.PacketLimit(
              at,
              readDuration(entry),
              readPacketTargets(target),
              entry.get("packet_rate").readInt(1, MAX_PACKET_RATE),
              entry.get("max_queue_delay").isAbsent()
                  ? DEFAULT_MAX_QUEUE_DELAY
                  : entry.get("max_queue_delay").readDuration(Duration.ZERO));
      case SLOWDOWN ->
          new Fault.Slowdown(
              at,
              readDuration(entry),
              readTargets(
                  target, tier -> chain.getCapacity(tier) > 0, "must be in a tier with a capacity"),
              readFactor(entry));
      case ERROR ->
          new Fault.Errors(
              at,
              readDuration(entry),
              readTargets(target),
              entry.get("share").isAbsent() ? 1 : readShare(entry));
      case SLOW_DISK ->
          new Fault.SlowDisk(
              at,
              readDuration(entry),
              readTargets(target, tier -> tier == Tier.STORE, "must name store replicas"),
              readLatency(entry));
      case CPU_LIMIT ->
          new Fault.CpuLimit(
              at, readDuration(entry), readTargets(target), ScenarioReader.readCores(entry));
      case SURGE -> readSurge(entry, at);
      case RELEASE -> readRelease(entry, at);
      case COMMAND -> readCommand(entry, at);
      case EXTERNAL ->
          new Fault.External(
              at,
              readDuration(entry),
              target.readOneOrMore().stream().map(FaultReader::readHost).distinct().toList());
    };
  }

  private static int readHost(Field name) {
    if (name.isAbsent() || !name.readText().matches("host-(0|[1-9][0-9]{0,2})")) {
      throw name.createError("must be a host by its index in --hosts, such as host-2");
    }
    return Integer.parseInt(name.readText().substring("host-".length()));
  }

  private Fault readCommand(Field entry, Duration at) {
    if (chain.service() == null) {
      throw entry.get("type").createError("must not be command without a service");
    }
    Field stop = entry.get("stop");
    return new Fault.Command(
        at,
        readDuration(entry),
        readArguments(entry.get("start")),
        stop.isAbsent() ? List.of() : readArguments(stop));
  }

  static List<String> readArguments(Field list) {
    List<String> arguments = list.readList().stream().map(Field::readText).toList();
    if (arguments.isEmpty() || arguments.stream().anyMatch(argument -> argument.contains("\0"))) {
      throw list.createError("must list a program and its arguments");
    }
    return arguments;
  }

  private Fault readRestart(Field entry, Duration at) {
    Field diskField = entry.get("disk");
    Fault.Disk disk = diskField.isAbsent() ? Fault.Disk.KEEP : diskField.readEnum(Fault.Disk.class);
    List<Target> targets =
        readTargets(
            entry.get("target"),
            tier -> disk == Fault.Disk.KEEP || tier == Tier.STORE,
            "must name store replicas unless disk is keep");
    return new Fault.Restart(at, readDuration(entry), targets, disk);
  }

  private Fault readDrain(Field entry, Duration at) {
    Field names = entry.get("target");
    List<Target> targets =
        readTargets(names, tier -> tier != Tier.STORE, "must name gateway, booking or cache nodes");
    List<Integer> nodes =
        targets.stream().flatMap(target -> target.nodeIndexes().stream()).toList();
    for (Target target : targets) {
      if (nodes.containsAll(chain.topology().listSlots(target.tier()))) {
        throw names.createError(
            "must leave a node of the " + target.tier().getName() + " tier to take the traffic");
      }
    }
    return new Fault.Drain(at, readDuration(entry), targets);
  }

  private Fault readPartition(Field entry, Duration at) {

    Field direction = entry.get("direction");
    return new Fault.Partition(
        at,
        readDuration(entry),
        readTargets(entry.get("target")),
        readFrom(entry),
        direction.isAbsent() ? Fault.Direction.BOTH : direction.readEnum(Fault.Direction.class));
  }

  private Fault readSurge(Field entry, Duration at) {
    Field skew = entry.get("skew");
    Population population = readPopulation(entry.get("population"));
    if (!entry.get("train").isAbsent() || !entry.get("share").isAbsent()) {
      if (!skew.isAbsent()) {
        throw skew.createError("must not be set together with train and share");
      }
      Fault.HotTrain hotTrain =
          new Fault.HotTrain(
              entry.get("train").readInt(0, chain.inventory().trains() - 1), readShare(entry));
      return new Fault.Surge(
          at, readDuration(entry), readOptionalFactor(entry), hotTrain, null, population);
    }
    double factor = readFactor(entry);
    if (!skew.isAbsent() && factor <= 1) {
      throw entry.get("factor").createError("must be above 1 when skew is set");
    }
    return new Fault.Surge(
        at,
        readDuration(entry),
        factor,
        null,
        skew.isAbsent() ? null : skew.readDouble(0, 5),
        population);
  }

  private @Nullable Population readPopulation(Field name) {
    if (name.isAbsent()) {
      return null;
    }
    List<Population> populations = chain.workload().populations();
    if (populations.isEmpty()) {
      throw name.createError("must name an entry of populations, which has none");
    }
    List<String> names = populations.stream().map(Population::name).toList();
    return populations.get(names.indexOf(name.readChoice(names)));
  }

  private Fault readRelease(Field entry, Duration at) {
    Field bookingShare = entry.get("booking_share");
    return new Fault.Release(
        at,
        readDuration(entry),
        entry.get("day").readInt(0, chain.inventory().days() - 1),
        readOptionalFactor(entry),
        readShare(entry),
        bookingShare.isAbsent() ? null : bookingShare.readDouble(0, 1));
  }

  /** The emulated TCP has no handshake, which HTTP/1.1 riders repeat after each timeout. */
  private List<Target> readPacketTargets(Field names) {
    return readTargets(
        names,
        tier -> tier != Tier.GATEWAY || chain.rider().protocol() != Scenario.Rider.Protocol.HTTP1,
        "must not name a gateway when rider.protocol is http1");
  }

  private List<Target> readFrom(Field entry) {
    return entry.get("from").isAbsent() ? List.of() : readTargets(entry.get("from"));
  }

  private static Duration readLatency(Field entry) {
    return entry.get("latency").readDuration(Duration.ofNanos(1000));
  }

  private static double readShare(Field entry) {
    return entry.get("share").readDouble(0, 1);
  }

  private static double readOptionalFactor(Field entry) {
    return entry.get("factor").isAbsent() ? 1 : readFactor(entry);
  }

  static Duration readDuration(Field entry) {
    return entry.get("duration").readDuration(MIN_DURATION);
  }

  private static double readFactor(Field entry) {
    return entry.get("factor").readDouble(MIN_FACTOR, MAX_FACTOR);
  }

  List<Target> readTargets(Field names) {
    return names.readOneOrMore().stream().map(this::readTarget).distinct().toList();
  }

  private List<Target> readTargets(Field names, Predicate<Tier> isAllowed, String requirement) {
    for (Field name : names.readOneOrMore()) {
      if (!isAllowed.test(readTarget(name).tier())) {
        throw name.createError(requirement);
      }
    }
    return readTargets(names);
  }

  private Target readTarget(Field name) {
    try {
      return Target.parse(name.isAbsent() ? "" : name.readText(), chain.topology());
    } catch (IllegalArgumentException e) {
      throw name.createError(String.valueOf(e.getMessage()));
    }
  }
}
