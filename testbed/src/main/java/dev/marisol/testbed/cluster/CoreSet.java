package dev.marisol.testbed.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Cores for one run on real processes. */
public final class CoreSet {
  private final BitSet cores = new BitSet();

  private CoreSet(List<Integer> coreIndexes) {
    coreIndexes.forEach(cores::set);
  }

  /** Returns whether this system can confine a run to some of its cores. */
  public static boolean isSupported() {
    return LinuxCalls.isSupported();
  }

  /** Divides the calling thread's cores evenly. Hardware threads of one core stay together. */
  public static List<CoreSet> divideCores(int setCount) throws IOException {
    List<Integer> allowed = new ArrayList<>(ProcFiles.readAllowedCores().stream().boxed().toList());
    allowed.sort(Comparator.comparingInt(CoreSet::findFirstSibling));
    int size = allowed.size() / setCount;
    List<CoreSet> sets = new ArrayList<>();
    for (int index = 0; index < setCount; index++) {
      sets.add(new CoreSet(allowed.subList(index * size, (index + 1) * size)));
    }
    return sets;
  }

  /** Returns how many cores the calling thread, and what it starts, can use. */
  static int countUsableCores() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    try {
      return ProcFiles.isAvailable()
          ? Math.min(coreCount, ProcFiles.readAllowedCores().cardinality())
          : coreCount;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Confines the calling thread, and every thread and process that it starts afterwards. */
  public void confineThread() throws IOException {
    LinuxCalls.setThreadAffinity(cores);
  }

  private static int findFirstSibling(int core) {
    Path file = Path.of("/sys/devices/system/cpu/cpu" + core, "topology", "thread_siblings_list");
    try {
      return ProcFiles.parseCoreList(Files.readString(file).strip()).nextSetBit(0);
    } catch (IOException hiddenTopology) {
      return core;
    }
  }
}
