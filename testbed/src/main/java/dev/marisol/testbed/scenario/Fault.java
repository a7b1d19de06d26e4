package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.FaultType;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** One entry of a scenario's fault schedule. Times count from the start of the measured period. */
public sealed interface Fault {

  FaultType type();

  /** Returns the scheduled start. */
  Duration at();

  /** Returns how long the fault is active: zero for {@link Kill} and {@link Flush}. */
  default Duration duration() {
    return Duration.ZERO;
  }

  /** Returns the nodes that the fault applies to: empty for a {@link LoadChange}. */
  default List<Target> targets() {
    return List.of();
  }

  /** Returns the other ends of the affected links. An empty list is all of them. */
  default List<Target> from() {
    return List.of();
  }

  /** Returns the multiplier of the service time or of the arrival rate. */
  default double factor() {
    return 1;
  }

  /** Returns the time added to each message or sync. */
  default Duration latency() {
    return Duration.ZERO;
  }

  /** A power loss is no damage: it drops only writes that the replica never acknowledged. */
  default boolean damagesDisk() {
    return this instanceof Restart restart
        && (restart.disk() == Disk.EMPTY || restart.disk() == Disk.OLD);
  }

  /** Returns the scheduled end. The confirmed end of a run can be later. */
  default Duration getEnd() {
    return at().plus(duration());
  }

  /** Returns a short label, such as {@code restart cache-3}. */
  default String getLabel() {
    return (formatType(type()) + " " + describeTarget()).strip();
  }

  /** Returns the part of the label that follows the type. */
  default String describeTarget() {
    return Target.joinNames(targets());
  }

  /** Returns the value of the {@code type} key. */
  static String formatType(FaultType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }

  /** A fault that the load generators apply. It multiplies the arrival rate by its factor. */
  sealed interface LoadChange extends Fault {
    /** Returns the only population whose rate changes, or null if that of all riders does. */
    default @Nullable Population population() {
      return null;
    }
  }

  /** State of a store replica's data directory when it restarts. */
  enum Disk {
    KEEP,
    EMPTY,
    OLD,
    POWER_LOSS
  }

  /** Traffic that a partition drops, seen from its targets. */
  enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }

  /** SIGKILL, then a new process after {@code duration}. */
  record Restart(Duration at, Duration duration, List<Target> targets, Disk disk) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.RESTART;
    }
  }

  /**
   * A graceful stop, then a new process after {@code duration}, or after the stop if that is later.
   */
  record Drain(Duration at, Duration duration, List<Target> targets) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.DRAIN;
    }
  }

  /** SIGKILL with no restart. */
  record Kill(Duration at, List<Target> targets) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.KILL;
    }
  }

  /** Empties cache nodes with no downtime. */
  record Flush(Duration at, List<Target> targets) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.FLUSH;
    }
  }

  /** SIGSTOP, then SIGCONT after {@code duration}. */
  record Pause(Duration at, Duration duration, List<Target> targets) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.PAUSE;
    }
  }

  /** Drops traffic between {@code targets} and {@code from}; an empty list is every other node. */
  record Partition(
      Duration at, Duration duration, List<Target> targets, List<Target> from, Direction direction)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.PARTITION;
    }
  }

  /** Adds {@code latency} to what the targets send to {@code from}; an empty list is everyone. */
  record Delay(
      Duration at, Duration duration, List<Target> targets, List<Target> from, Duration latency)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.DELAY;
    }
  }

  /** Drops {@code share} of the packets that each target sends, which TCP then sends again. */
  record PacketLoss(Duration at, Duration duration, List<Target> targets, double share)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.PACKET_LOSS;
    }
  }

  /**
   * Lets each target send {@code packetRate} packets per second, as if it had a host to itself. A
   * packet that would wait longer than {@code maxQueueDelay} is dropped.
   */
  record PacketLimit(
      Duration at, Duration duration, List<Target> targets, int packetRate, Duration maxQueueDelay)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.PACKET_LIMIT;
    }
  }

  /** Multiplies the service time of the targets by {@code factor}. */
  record Slowdown(Duration at, Duration duration, List<Target> targets, double factor)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.SLOWDOWN;
    }
  }

  /** The targets refuse {@code share} of their requests at once, and still answer health checks. */
  record Errors(Duration at, Duration duration, List<Target> targets, double share)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.ERROR;
    }
  }

  /** Adds {@code latency} to each sync of the target replicas. */
  record SlowDisk(Duration at, Duration duration, List<Target> targets, Duration latency)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.SLOW_DISK;
    }
  }

  /** Limits each target process to {@code cores}, unless it has a lower limit. */
  record CpuLimit(Duration at, Duration duration, List<Target> targets, double cores)
      implements Fault {
    @Override
    public FaultType type() {
      return FaultType.CPU_LIMIT;
    }
  }

  /**
   * Puts {@code day} on sale. It has no requests before, {@code share} of all requests for {@code
   * duration}, and its usual share afterwards.
   *
   * @param bookingShare the share of that day's requests that are bookings, for {@code duration};
   *     null for the usual share
   */
  record Release(
      Duration at,
      Duration duration,
      int day,
      double factor,
      double share,
      @Nullable Double bookingShare)
      implements LoadChange {
    public double getBookingShare(double usualShare) {
      return bookingShare == null ? usualShare : bookingShare;
    }

    @Override
    public FaultType type() {
      return FaultType.RELEASE;
    }

    /** Returns the days of the releases among {@code faults}. */
    public static Set<Integer> collectDays(Stream<? extends Fault> faults) {
      return faults
          .filter(Release.class::isInstance)
          .map(fault -> ((Release) fault).day())
          .collect(Collectors.toSet());
    }
  }

  /**
   * Multiplies the arrival rate by {@code factor}, and optionally concentrates it on one train.
   *
   * @param skew the Zipf exponent of the added requests over trains and days, if not the workload's
   * @param population the only population whose rate changes; null for all
   */
  record Surge(
      Duration at,
      Duration duration,
      double factor,
      @Nullable HotTrain hotTrain,
      @Nullable Double skew,
      @Nullable Population population)
      implements LoadChange {
    @Override
    public String describeTarget() {
      return population == null ? "" : population.name();
    }

    @Override
    public FaultType type() {
      return FaultType.SURGE;
    }
  }

  /** Runs the user's programs, given as argument lists. {@code stop} may be empty. */
  record Command(Duration at, Duration duration, List<String> start, List<String> stop)
      implements Fault {
    /** How long a {@code start} without {@code stop} may run past the duration. */
    public static final Duration MAX_OVERRUN = Duration.ofHours(1);

    private static final int MAX_LABEL_LENGTH = 40;

    @Override
    public FaultType type() {
      return FaultType.COMMAND;
    }

    @Override
    public String describeTarget() {
      String line = String.join(" ", start).substring(start.get(0).lastIndexOf('/') + 1);
      return StringUtils.abbreviate(line.replaceAll("\\p{Cc}", " "), MAX_LABEL_LENGTH);
    }
  }

  /** Declares a fault that something else applies to {@code hosts}, by index in {@code --hosts}. */
  record External(Duration at, Duration duration, List<Integer> hosts) implements Fault {
    @Override
    public FaultType type() {
      return FaultType.EXTERNAL;
    }

    @Override
    public String describeTarget() {
      return hosts.stream()
          .map(dev.marisol.checker.events.Fault::formatHost)
          .collect(Collectors.joining(","));
    }

    /** Throws {@link ScenarioException} if one of {@code faults} names a host that a run lacks. */
    public static void checkHosts(List<Fault> faults, int hostCount) {
      for (Fault fault : faults) {
        if (fault instanceof External external && Collections.max(external.hosts()) >= hostCount) {
          throw new ScenarioException(
              hostCount == 0
                  ? "the fault '%s' cannot be simulated".formatted(fault.getLabel())
                  : "the fault '%s' must name hosts of --hosts, from host-0 to host-%d"
                      .formatted(fault.getLabel(), hostCount - 1));
        }
      }
    }
  }

  /** Sends {@code share} of all requests to {@code train} on day 0. */
  record HotTrain(int train, double share) {}
}
