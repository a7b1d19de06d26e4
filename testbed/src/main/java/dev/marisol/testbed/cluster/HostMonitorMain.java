package dev.marisol.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.testbed.run.PinnedDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * An idle process beside the runner. It prints each stall of the host, which it sees as a late
 * wake-up. It also reads the pid of each child of the runner, and kills them all when its standard
 * input ends: a paused node cannot notice by itself that the runner has died. It then deletes the
 * files that say that the chain serves.
 */
public final class HostMonitorMain {
  private static final long SLEEP_NANOS = 5_000_000;
  private static final long MIN_STALL_NANOS = 20_000_000;

  /** A wake-up that was due at {@code startNanos} on {@link System#nanoTime}. */
  record Stall(long startNanos, long durationNanos) {
    static Stall parse(String line) {
      String[] fields = line.split(" ", -1);
      return new Stall(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    String format() {
      return startNanos + " " + durationNanos;
    }
  }

  private HostMonitorMain() {}

  /** Takes the cluster's directory, and then the names of the files to delete in it. */
  public static void main(String[] arguments) throws IOException {
    PinnedDirectory directory = new PinnedDirectory(Path.of(arguments[0]));
    // A handle knows its process's start time, so it never kills a later process with that pid.
    Queue<ProcessHandle> children = new ConcurrentLinkedQueue<>();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> children.forEach(ProcessHandle::destroyForcibly)));
    Thread detector = new Thread(HostMonitorMain::printStalls, "stall-detector");
    detector.setDaemon(true);
    detector.start();
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> ProcessHandle.of(Long.parseLong(line)).ifPresent(children::add));
    directory.deleteFiles(List.of(arguments).subList(1, arguments.length));
  }

  static List<String> buildCommand(Path directory, List<String> addressFiles) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xint",
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                HostMonitorMain.class.getName(),
                directory.toAbsolutePath().toString()));
    command.addAll(addressFiles);
    return command;
  }

  private static void printStalls() {
    long dueNanos = System.nanoTime() + SLEEP_NANOS;
    while (true) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long nowNanos = System.nanoTime();
      if (nowNanos - dueNanos >= MIN_STALL_NANOS) {
        System.out.println(new Stall(dueNanos, nowNanos - dueNanos).format());
        nowNanos = System.nanoTime();
      }
      dueNanos = nowNanos + SLEEP_NANOS;
    }
  }
}
