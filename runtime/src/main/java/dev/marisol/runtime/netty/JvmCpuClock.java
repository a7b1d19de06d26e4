package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/** The clock of the calling thread in this JVM. */
final class JvmCpuClock implements CpuClock {
  /** A class of its own, so that only a process with a paced loop loads the management classes. */
  private static final class Beans {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A concurrent collector reports its cycles, which pause nothing, in beans of their own. */
    static final List<GarbageCollectorMXBean> PAUSES =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith(" Cycles"))
            .toList();
  }

  @Override
  public long getCpuNanos() {
    return Beans.THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public long getCollectionNanos() {
    long totalMillis = 0;
    for (GarbageCollectorMXBean collector : Beans.PAUSES) {
      totalMillis += collector.getCollectionTime();
    }
    return MILLISECONDS.toNanos(totalMillis);
  }
}
