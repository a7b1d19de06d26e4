package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.util.BitSet;
import java.util.OptionalLong;

/** The system calls that the JDK lacks. {@code /proc} reports CPU time only in steps of 10 ms. */
final class LinuxCalls {
  static final int SIGCONT = 18;
  static final int SIGSTOP = 19;

  private LinuxCalls() {}

  static boolean isSupported() {
    return Platform.isLinux() && Platform.is64Bit();
  }

  static void setThreadAffinity(BitSet cores) throws IOException {
    long[] mask = cores.toLongArray();
    if (Libc.sched_setaffinity(0, (long) Long.BYTES * mask.length, mask) != 0) {
      throw new IOException("cannot confine a run to the cores " + cores);
    }
  }

  /** Returns the CPU time of all threads of a process, in the kernel too, unless it has exited. */
  static OptionalLong readCpuNanos(long pid) {
    if (!isSupported()) {
      throw new IllegalStateException("a CPU limit on real processes needs 64-bit Linux");
    }
    int[] clockId = new int[1];
    long[] time = new long[2];
    return Libc.clock_getcpuclockid((int) pid, clockId) == 0
            && Libc.clock_gettime(clockId[0], time) == 0
        ? OptionalLong.of(SECONDS.toNanos(time[0]) + time[1])
        : OptionalLong.empty();
  }

  /** Has no effect on a process that has exited. */
  static void sendSignal(long pid, int signal) {
    Libc.kill((int) pid, signal);
  }

  private static final class Libc {
    static {
      Native.register(Platform.C_LIBRARY_NAME);
    }

    static native int clock_getcpuclockid(int pid, int[] clockId);

    static native int clock_gettime(int clockId, long[] time);

    static native int sched_setaffinity(int threadId, long maskBytes, long[] mask);

    static native int kill(int pid, int signal);
  }
}
