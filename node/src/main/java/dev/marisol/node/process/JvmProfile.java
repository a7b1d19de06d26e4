package dev.marisol.node.process;

import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The collector and compiler of a child JVM. journal/jvm-options.md has the measurements. */
enum JvmProfile {
  /**
   * One of hundreds of nodes, where memory per node matters most. Its few requests would stay
   * interpreted for minutes, so their code is compiled early. The JDK's start-up code is not.
   */
  COMPACT(
      "-XX:+UseSerialGC -Xms24m -Xmn2m -XX:TieredStopAtLevel=1"
          + " -XX:CompileCommand=CompileThresholdScaling,dev.marisol.*::*,0.1"
          + " -XX:CompileCommand=CompileThresholdScaling,io.netty.*::*,0.1"
          + " -XX:CompileCommand=CompileThresholdScaling,it.unimi.*::*,0.1"),

  /** A node with too few requests to repay the seconds of CPU that C2 takes to compile it. */
  LIGHT("-XX:+UseSerialGC -Xms256m -Xmn4m -XX:MaxTenuringThreshold=2 -XX:TieredStopAtLevel=1"),

  /**
   * A light store replica. Its log entries live until the next snapshot, and must stay young for
   * that long, since the old generation is not collected.
   */
  REPLICA(
      "-XX:+UseSerialGC -Xms1g -Xmn24m -XX:SurvivorRatio=6 -XX:TargetSurvivorRatio=90 -XX:TieredStopAtLevel=1"),

  /** The old generation is large so that it is not collected; unused pages cost nothing. */
  BUSY("-XX:+UseSerialGC -Xms512m -Xmn16m -XX:MaxTenuringThreshold=2"),

  /**
   * A gateway. Under latency, its open requests would be copied several times in the young
   * generation of BUSY.
   */
  BUSY_GATEWAY("-XX:+UseSerialGC -Xms768m -Xmn192m -XX:MaxTenuringThreshold=2"),

  /**
   * A gateway with a large share of a core's work. Its pooled requests are scattered over hundreds
   * of megabytes in a collapse, so huge pages save many misses of the TLB.
   */
  VERY_BUSY_GATEWAY(
      "-XX:+UseSerialGC -Xms1g -Xmx8g -Xmn192m -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages"),

  /**
   * The same for a booking node. In a collapse, each query of the store outlives a young
   * collection. A larger young generation would copy them less often, but in pauses of a second.
   */
  VERY_BUSY_BOOKING(
      "-XX:+UseSerialGC -Xms768m -Xmn64m -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages"),

  /** A cache node, whose table of rows gains from huge pages too. */
  VERY_BUSY_CACHE(
      "-XX:+UseSerialGC -Xms512m -Xmn16m -XX:MaxTenuringThreshold=2 -XX:+UseTransparentHugePages"),

  /**
   * A generator that may hold hundreds of thousands of open requests or journeys. ZGC would move
   * them all at once, and put it up to a second behind its schedule. G1 moves them in pauses of
   * about 10 ms. Its heap grows only when it is full, since G1 touches new pages within a pause,
   * and would add hundreds of megabytes at a time. See journal/million-requests.md.
   */
  HIGH_RATE_GENERATOR(
      "-XX:+UseG1GC -Xmn6m -XX:MaxTenuringThreshold=0 -XX:ParallelGCThreads=1"
          + " -XX:MaxGCPauseMillis=10 -XX:G1MixedGCCountTarget=64"
          + " -XX:+UseTransparentHugePages -XX:MinHeapFreeRatio=0 -XX:GCTimeRatio=1"
          + " -XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=0"),

  /**
   * A generator for a user's service, which opens few connections until a fault makes it open
   * thousands a second. C2, and the profiling for it, would then take as much CPU as the
   * connections do. See journal/https-load.md.
   */
  SERVICE_GENERATOR("-XX:+UseZGC -XX:-ZUncommit -XX:-ZProactive -XX:TieredStopAtLevel=1"),

  /** A process that a collapse fills with live objects, which a copying pause would stall. */
  LARGE_HEAP("-XX:+UseZGC -Xms256m -Xmx4g -XX:-ZUncommit -XX:-ZProactive");

  /** A smaller tier adds little memory, and needs a heap that no full collection stalls. */
  private static final int MIN_COMPACT_TIER_SIZE = 32;

  private static final double MIN_BUSY_REQUEST_RATE = 4000;
  private static final double MIN_VERY_BUSY_REQUEST_RATE = 40_000;

  /** The misses of the reads and a few bookings. No cache absorbs a larger share of bookings. */
  private static final double MIN_STORE_QUERIES_PER_REQUEST = 0.1;

  /**
   * With trap limits of 0, C2 of JDK 25 allocates each capturing lambda through a native call,
   * unless this method has no profile. These options keep C1 and the interpreter from creating one,
   * and let C2 inline the method. See journal/cost-of-a-run.md.
   */
  private static final String LAMBDA_ALLOCATION_OPTIONS =
      (" -XX:CompileCommand=exclude,%1$s -XX:CompileCommand=inline,%1$s"
              + " -XX:CompileCommand=CompileThresholdScaling,%1$s,1000000000.0")
          .formatted("java.lang.invoke.DirectMethodHandle::allocateInstance");

  private static final Pattern YOUNG_GENERATION_OPTION = Pattern.compile("-Xmn([0-9]+)m");

  private final String options;

  JvmProfile(String options) {
    this.options = options;
  }

  static JvmProfile selectProfile(
      ChainSettings settings,
      Tier tier,
      double requestRate,
      double bookingShare,
      int localNodeCount,
      boolean isRescued) {
    Topology topology = settings.topology();
    double nodeRate =
        tier == Tier.STORE
            ? requestRate
                * Math.max(MIN_STORE_QUERIES_PER_REQUEST, bookingShare)
                / topology.storeShards()
            : requestRate / topology.countNodes(tier);
    boolean isBusy = nodeRate >= MIN_BUSY_REQUEST_RATE;
    if (localNodeCount >= JvmCommand.MIN_COMPACT_NODE_COUNT
        && topology.countNodes(tier) >= MIN_COMPACT_TIER_SIZE
        && !isBusy) {
      return COMPACT;
    } else if (settings.bookingStage().maxConcurrency() > JvmCommand.MAX_BOUNDING_POOL_SIZE) {
      return tier == Tier.CACHE ? BUSY : LARGE_HEAP;
    } else if (nodeRate >= MIN_VERY_BUSY_REQUEST_RATE && tier != Tier.STORE) {
      return tier == Tier.GATEWAY
          ? VERY_BUSY_GATEWAY
          : tier == Tier.BOOKING ? VERY_BUSY_BOOKING : VERY_BUSY_CACHE;
    } else if (isBusy && tier == Tier.GATEWAY) {
      return isRescued ? LARGE_HEAP : BUSY_GATEWAY;
    }
    return isBusy ? BUSY : tier == Tier.STORE ? REPLICA : LIGHT;
  }

  boolean usesOptimizingCompiler() {
    return !options.contains("-XX:TieredStopAtLevel=1");
  }

  /** ZGC sizes its young generation itself, and costs about as much as {@link #BUSY} does. */
  int getYoungGenerationMebibytes() {
    Matcher size = YOUNG_GENERATION_OPTION.matcher(options);
    return size.find() ? Integer.parseInt(size.group(1)) : BUSY.getYoungGenerationMebibytes();
  }

  List<String> listOptions() {
    return List.of(
        (usesOptimizingCompiler() ? options + LAMBDA_ALLOCATION_OPTIONS : options).split(" "));
  }
}
