package dev.marisol.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * Reads how close this process is to the CPU and memory limits of its Linux control groups, of
 * version 1 or 2. In a container, {@code /proc} shows only the host, which may be idle while the
 * container is exhausted. The limit of every visible ancestor applies too. Not thread-safe.
 */
final class ControlGroups {
  /** The names of the memory controller's files, and the prefix of its hierarchical statistics. */
  private record MemoryFiles(String limit, String usage, String statisticPrefix) {}

  private static final List<MemoryFiles> MEMORY_FILES_BY_VERSION =
      List.of(
          new MemoryFiles("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
          new MemoryFiles("memory.max", "memory.current", ""));

  private final List<Path> directories = new ArrayList<>();
  private final Map<Path, Map<String, Long>> cpuStatisticsByDirectory = new HashMap<>();

  /**
   * Finds the groups below {@code mountRoot}.
   *
   * @param membershipLines as in {@code /proc/self/cgroup}: {@code ID:CONTROLLERS:PATH}, with no
   *     controllers in version 2
   */
  ControlGroups(Path mountRoot, List<String> membershipLines) {
    for (String line : membershipLines) {
      String[] fields = line.split(":", 3);
      for (String controller : fields[1].split(",", -1)) {
        if (List.of("", "cpu", "memory").contains(controller)) {
          addAncestors(mountRoot.resolve(controller), fields[2]);
        }
      }
    }
  }

  static ControlGroups findOwnGroups() throws IOException {
    return new ControlGroups(Path.of("/sys/fs/cgroup"), readLines(Path.of("/proc/self/cgroup")));
  }

  /** A container may have its own group mounted as the root, and then lacks those on the path. */
  private void addAncestors(Path hierarchy, String groupPath) {
    for (Path directory = Path.of(hierarchy + groupPath).normalize();
        directory != null && directory.startsWith(hierarchy);
        directory = directory.getParent()) {
      directories.add(directory);
    }
  }

  /**
   * Returns the share of the scheduler's periods since the previous call in which a group used up
   * its CPU quota. It is 0 without a quota, and in the first call.
   */
  double measureThrottledShare() throws IOException {
    double maxShare = 0;
    for (Path directory : directories) {
      Map<String, Long> current = readStatistics(directory.resolve("cpu.stat"));
      Map<String, Long> previous = cpuStatisticsByDirectory.getOrDefault(directory, current);
      cpuStatisticsByDirectory.put(directory, current);
      long periodCount =
          current.getOrDefault("nr_periods", 0L) - previous.getOrDefault("nr_periods", 0L);
      long throttledCount =
          current.getOrDefault("nr_throttled", 0L) - previous.getOrDefault("nr_throttled", 0L);
      maxShare = Math.max(maxShare, (double) throttledCount / (double) Math.max(1, periodCount));
    }
    return maxShare;
  }

  /**
   * Returns the memory below the tightest limit, or {@link Long#MAX_VALUE} without any. Cached
   * files count as available, as they do in {@code MemAvailable}.
   */
  long readAvailableMemoryBytes() throws IOException {
    long minBytes = Long.MAX_VALUE;
    for (Path directory : directories) {
      for (MemoryFiles files : MEMORY_FILES_BY_VERSION) {
        long limitBytes = readNumber(directory.resolve(files.limit()), Long.MAX_VALUE);
        if (limitBytes < Long.MAX_VALUE) {
          Map<String, Long> statistics = readStatistics(directory.resolve("memory.stat"));
          long cachedBytes =
              statistics.getOrDefault(files.statisticPrefix() + "active_file", 0L)
                  + statistics.getOrDefault(files.statisticPrefix() + "inactive_file", 0L);
          long usedBytes =
              Math.max(0, readNumber(directory.resolve(files.usage()), 0) - cachedBytes);
          minBytes = Math.min(minBytes, Math.max(0, limitBytes - usedBytes));
        }
      }
    }
    return minBytes;
  }

  /** Returns {@code defaultValue} for a missing file, and for the text {@code max}. */
  private static long readNumber(Path file, long defaultValue) throws IOException {
    return NumberUtils.toLong(String.join("", readLines(file)), defaultValue);
  }

  private static Map<String, Long> readStatistics(Path file) throws IOException {
    Map<String, Long> valuesByName = new HashMap<>();
    for (String line : readLines(file)) {
      String[] fields = line.split(" ", 2);
      valuesByName.put(fields[0], NumberUtils.toLong(fields[fields.length - 1]));
    }
    return valuesByName;
  }

  /** A group has the files of a controller only if that is enabled for it. */
  private static List<String> readLines(Path file) throws IOException {
    return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
  }
}
