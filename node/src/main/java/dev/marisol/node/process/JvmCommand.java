package dev.marisol.node.process;

import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.replication.AwaitedReplicas;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Builds the command lines of a run's child JVMs, which use this JVM's JDK and class path.
 * journal/jvm-options.md has the measurements behind the options.
 */
public final class JvmCommand {
  /** From this many nodes on a host, memory per node matters more than CPU per request. */
  public static final int MIN_COMPACT_NODE_COUNT = 128;

  /** Past this size of the booking pool, only timeouts bound the work that a collapse holds. */
  public static final int MAX_BOUNDING_POOL_SIZE = 65_536;

  static final List<Path> CLASS_PATH =
      Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
          .map(entry -> Path.of(entry).toAbsolutePath())
          .toList();

  /**
   * C2 inlines only small methods, and so compiles fewer copies of the request path. That halves
   * its work. A gateway's loop would be a fifth slower, so it keeps the defaults. See
   * journal/warm-up.md.
   */
  private static final List<String> REDUCED_INLINING_OPTIONS =
      List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

  /** Initialized on first use, so that one archive serves every run of this JVM. */
  private static final class Archive {
    static final CompletableFuture<List<String>> OPTIONS = ClassArchive.prepareOptions();
  }

  private JvmCommand() {}

  /**
   * Returns the command that starts a node on a host that runs {@code localNodeCount} of them. If
   * no class archive is saved, the first call starts building one. Only compact nodes wait for it,
   * for some seconds; others use it once it exists, which shortens their restarts.
   *
   * @param requestRate the nominal requests per second of the whole chain
   * @param bookingShare the share of those requests that are bookings
   * @param isRescued whether the run switches controls, which copying pauses would delay; see
   *     journal/rescue.md
   */
  public static List<String> buildNodeCommand(
      ChainSettings settings,
      Tier tier,
      double requestRate,
      double bookingShare,
      int localNodeCount,
      boolean isRescued) {
    JvmProfile profile =
        JvmProfile.selectProfile(
            settings, tier, requestRate, bookingShare, localNodeCount, isRescued);
    List<String> options = new ArrayList<>(profile.listOptions());
    if (tier != Tier.GATEWAY) {
      options.addAll(REDUCED_INLINING_OPTIONS);
    }
    if (tier == Tier.STORE) {
      // A replica's bookings may take half of its heap, up to 2 GiB. Unused heap costs no memory.
      options.add("-Xmx4200m");
    }
    if (profile == JvmProfile.COMPACT) {
      options.addAll(Archive.OPTIONS.join());
    } else if (profile == JvmProfile.LARGE_HEAP) {
      // ZGC cannot use an archive that was written with compressed pointers.
      options.add("-XX:SoftMaxHeapSize=" + getSoftMaxHeapMebibytes(requestRate) + "m");
    } else {
      options.addAll(Archive.OPTIONS.getNow(List.of()));
    }
    List<String> command = buildCommand(options, NodeMain.class);
    if (profile == JvmProfile.COMPACT) {
      // Each would otherwise preempt the booking node that wakes it, in the middle of a batch.
      command.addAll(0, List.of("nice", "-n", "10"));
    }
    return command;
  }

  /** Returns whether the nodes of {@code tier} use the C2 compiler, when all run on one host. */
  public static boolean usesOptimizingCompiler(
      ChainSettings settings, Tier tier, double requestRate, double bookingShare) {
    return selectLocalProfile(settings, tier, requestRate, bookingShare).usesOptimizingCompiler();
  }

  /** Returns the size of the young generation of those nodes. */
  public static int getYoungGenerationMebibytes(
      ChainSettings settings, Tier tier, double requestRate, double bookingShare) {
    return selectLocalProfile(settings, tier, requestRate, bookingShare)
        .getYoungGenerationMebibytes();
  }

  private static JvmProfile selectLocalProfile(
      ChainSettings settings, Tier tier, double requestRate, double bookingShare) {
    return JvmProfile.selectProfile(
        settings,
        tier,
        requestRate,
        bookingShare,
        settings.topology().countNodes(),
        /* isRescued= */ false);
  }

  /** Returns the command that starts a load generator whose collector does not pause. */
  public static List<String> buildGeneratorCommand(Class<?> mainClass, int loopCount) {
    return buildGeneratorCommand(
        mainClass, loopCount, /* isHighRate= */ false, /* journeyBytes= */ 0);
  }

  /**
   * Returns the command that starts a load generator with {@code loopCount} event loops.
   *
   * @param isHighRate whether to accept short pauses, which add to recorded latencies, in order to
   *     keep the schedule with many open requests or journeys
   * @param journeyBytes the memory of the riders who are between two requests
   */
  public static List<String> buildGeneratorCommand(
      Class<?> mainClass, int loopCount, boolean isHighRate, long journeyBytes) {
    return buildGeneratorCommand(
        mainClass,
        isHighRate ? JvmProfile.HIGH_RATE_GENERATOR : JvmProfile.LARGE_HEAP,
        loopCount,
        journeyBytes);
  }

  /** The same for a user's service. Its loops need no more memory together than one has. */
  public static List<String> buildServiceGeneratorCommand(Class<?> mainClass, long journeyBytes) {
    return buildGeneratorCommand(
        mainClass, JvmProfile.SERVICE_GENERATOR, /* loopCount= */ 1, journeyBytes);
  }

  private static List<String> buildGeneratorCommand(
      Class<?> mainClass, JvmProfile profile, int loopCount, long journeyBytes) {
    List<String> options = new ArrayList<>(profile.listOptions());
    options.addAll(REDUCED_INLINING_OPTIONS);
    // Page faults on the sending thread would put the generator behind its schedule.
    String heapSize = (640L * loopCount + (journeyBytes >> 20)) + "m";
    options.addAll(
        List.of("-Xms" + heapSize, "-XX:SoftMaxHeapSize=" + heapSize, "-XX:+AlwaysPreTouch"));
    options.addAll(
        List.of(
            "-Xmx" + (2048L * loopCount + 2 * (journeyBytes >> 20)) + "m",
            "-XX:ActiveProcessorCount=" + 2 * loopCount));
    return buildCommand(options, mainClass);
  }

  /** Returns the command of the class archive's training run, which {@code option} records. */
  static List<String> buildTrainingCommand(String option) {
    List<String> options = new ArrayList<>(JvmProfile.COMPACT.listOptions());
    options.add(option);
    return buildCommand(options, ArchiveTrainingMain.class);
  }

  /** A limit near what a retry storm keeps alive would make ZGC collect without a break. */
  private static long getSoftMaxHeapMebibytes(double requestRate) {
    return Math.max(640, Math.min(3072, Math.round(requestRate / 30)));
  }

  private static List<String> buildCommand(List<String> options, Class<?> mainClass) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx2g",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            // Loading classes must not trigger a full collection.
            "-XX:MetaspaceSize=128m",
            // Code that a fault runs for the first time must not discard the compiled request path.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:-UseTypeSpeculation",
            // Relocation would give each process a private copy of the class archive.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // By default an idle thread of each JVM wakes four times a second.
            "-XX:AsyncDeflationInterval=60000",
            // Standard output carries the pipe protocol.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-XX:CompileCommand=quiet",
            // Reflection would otherwise generate classes for each signature that it calls.
            "-Djdk.reflect.useNativeAccessorOnly=true",
            // Netty would otherwise set up an unused pool, and list the network interfaces.
            "-Dio.netty.allocator.type=unpooled",
            "-Dio.netty.machineId=02:00:00:00:00:01",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.buffer.checkAccessible=false",
            "-Dio.netty.jfr.enabled=false",
            "-Dorg.slf4j.simpleLogger.log.io.microraft=error",
            "-Dorg.slf4j.simpleLogger.log." + AwaitedReplicas.class.getName() + "=warn"));
    if (Runtime.version().feature() >= 24) {
      command.add("--enable-native-access=ALL-UNNAMED");
      command.add("--sun-misc-unsafe-memory-access=allow");
    }
    command.addAll(options);
    String classPath =
        CLASS_PATH.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    command.addAll(List.of("-cp", classPath, mainClass.getName()));
    return command;
  }
}
