package dev.marisol.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reads the Linux {@code /proc} file system. A read about a process that has exited throws. */
final class ProcFiles {
  private static final Path ROOT = Path.of("/proc");

  /** The unit of CPU times, USER_HZ, is part of the kernel's ABI. */
  private static final long NANOS_PER_TICK = 10_000_000;

  /** Cumulative CPU time of some cores. Time stolen by a hypervisor counts as busy. */
  record CpuTimes(long busyNanos, long stolenNanos, long totalNanos) {}

  /** Cumulative counts of this network namespace; see {@code Event.NetworkSample}. */
  record NetworkCounts(
      Map<String, Long> packetsByInterface, long sentSegments, long retransmittedSegments) {}

  private ProcFiles() {}

  static boolean isAvailable() {
    return Files.exists(ROOT.resolve("stat"));
  }

  /** Returns the user plus system time of a process. */
  static long readCpuNanos(long pid) throws IOException {
    String stat = Files.readString(ROOT.resolve(pid + "/stat"));
    String[] fieldsFromState = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fieldsFromState[11]) + Long.parseLong(fieldsFromState[12]))
        * NANOS_PER_TICK;
  }

  static long readResidentBytes(long pid) throws IOException {
    return readBytes(pid + "/status", "VmRSS:");
  }

  /** Returns the proportional set size. The kernel walks the process's pages for it. */
  static long readProportionalBytes(long pid) throws IOException {
    return readBytes(pid + "/smaps_rollup", "Pss:");
  }

  static long readAvailableMemoryBytes() throws IOException {
    return readBytes("meminfo", "MemAvailable:");
  }

  static long countSockets(long pid) throws IOException {
    long socketCount = 0;
    try (Stream<Path> descriptors = Files.list(ROOT.resolve(pid + "/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        socketCount += Files.readSymbolicLink(descriptor).toString().startsWith("socket:") ? 1 : 0;
      }
    }
    return socketCount;
  }

  /** Returns the cores that the calling thread may run on. */
  static BitSet readAllowedCores() throws IOException {
    return parseCoreList(readField("thread-self/status", "Cpus_allowed_list:"));
  }

  /** Returns the times of those cores. */
  static CpuTimes readCpuTimes() throws IOException {
    return parseCpuTimes(Files.readAllLines(ROOT.resolve("stat")), readAllowedCores());
  }

  static CpuTimes parseCpuTimes(List<String> statLines, BitSet allowedCores) {
    long idleTicks = 0;
    long stolenTicks = 0;
    long totalTicks = 0;
    for (String line : statLines) {
      List<String> fields = List.of(line.split(" +", -1));
      String name = fields.get(0);
      if (name.matches("cpu[0-9]+") && allowedCores.get(Integer.parseInt(name.substring(3)))) {
        // user, nice, system, idle, iowait, irq, softirq, steal
        idleTicks += fields.subList(4, 6).stream().mapToLong(Long::parseLong).sum();
        stolenTicks += Long.parseLong(fields.get(8));
        totalTicks += fields.subList(1, 9).stream().mapToLong(Long::parseLong).sum();
      }
    }
    return new CpuTimes(
        (totalTicks - idleTicks) * NANOS_PER_TICK,
        stolenTicks * NANOS_PER_TICK,
        totalTicks * NANOS_PER_TICK);
  }

  static NetworkCounts readNetworkCounts() throws IOException {
    return parseNetworkCounts(
        Files.readAllLines(ROOT.resolve("net/dev")), Files.readAllLines(ROOT.resolve("net/snmp")));
  }

  static NetworkCounts parseNetworkCounts(List<String> deviceLines, List<String> snmpLines) {
    Map<String, Long> packetsByInterface = new TreeMap<>();
    for (String line : deviceLines) {
      if (line.contains(":")) {
        // The name, and then eight counters of each direction, of which the second counts packets.
        String[] fields = line.strip().split("[: ]+", -1);
        packetsByInterface.put(fields[0], Long.parseLong(fields[2]) + Long.parseLong(fields[10]));
      }
    }
    List<List<String>> namesAndValues =
        snmpLines.stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ", -1)))
            .toList();
    ToLongFunction<String> counter =
        name -> Long.parseLong(namesAndValues.get(1).get(namesAndValues.get(0).indexOf(name)));
    return new NetworkCounts(
        packetsByInterface, counter.applyAsLong("OutSegs"), counter.applyAsLong("RetransSegs"));
  }

  /** Parses a list such as {@code 0-3,8}. */
  static BitSet parseCoreList(String text) {
    BitSet cores = new BitSet();
    for (String range : text.split(",", -1)) {
      String[] bounds = range.split("-", -1);
      cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
    }
    return cores;
  }

  private static long readBytes(String file, String label) throws IOException {
    return Long.parseLong(readField(file, label).replace(" kB", "")) * 1024;
  }

  private static String readField(String file, String label) throws IOException {
    return Files.readAllLines(ROOT.resolve(file)).stream()
        .filter(line -> line.startsWith(label))
        .map(line -> line.substring(label.length()).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(ROOT.resolve(file) + " has no " + label));
  }
}
