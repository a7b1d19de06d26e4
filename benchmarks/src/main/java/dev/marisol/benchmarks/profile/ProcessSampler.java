package dev.marisol.benchmarks.profile;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Samples the threads of one process from Linux's {@code /proc}. Not thread-safe. */
final class ProcessSampler {
  private static final Set<String> EVENT_LOOP_NAMES = Set.of("requests", "replication", "riders");
  private static final double SECONDS_PER_TICK = 0.01;

  /** The seconds of each activity in the sampling interval that ended at {@code timeSeconds}. */
  private record Sample(double timeSeconds, Map<Activity, Double> secondsByActivity) {
    double sumSeconds(Predicate<Activity> filter) {
      return secondsByActivity.entrySet().stream()
          .filter(entry -> filter.test(entry.getKey()))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    }
  }

  private record ThreadTimes(double userSeconds, double kernelSeconds, double runQueueSeconds) {}

  private final String name;
  private final Path taskDirectory;
  private final Map<Path, ThreadTimes> timesByThread = new HashMap<>();
  private final List<Sample> samples = new ArrayList<>();
  private double previousTimeSeconds;

  ProcessSampler(String name, long pid, double startSeconds) {
    this.name = name;
    taskDirectory = Path.of("/proc", Long.toString(pid), "task");
    previousTimeSeconds = startSeconds;
  }

  /** Returns the node's name, such as {@code store-0-2}. */
  String getName() {
    return name;
  }

  String getTier() {
    return name.substring(0, name.indexOf('-'));
  }

  void takeSample(double timeSeconds) {
    Map<Activity, Double> seconds = new EnumMap<>(Activity.class);
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        sampleThread(thread, timeSeconds - previousTimeSeconds, seconds);
      }
    } catch (IOException processOrThreadEnded) {
      // The counters are cumulative, so the next sample includes the threads that were not read.
    }
    samples.add(new Sample(timeSeconds, seconds));
    previousTimeSeconds = timeSeconds;
  }

  double sumSeconds(Phase phase, Predicate<Activity> filter) {
    return listSamples(phase).stream().mapToDouble(sample -> sample.sumSeconds(filter)).sum();
  }

  /** Returns the seconds into {@code phase} by which it had used {@code share} of its CPU there. */
  double findCompletionSeconds(Phase phase, double share) {
    double remainingSeconds = share * sumSeconds(phase, Activity::usesCpu);
    for (Sample sample : listSamples(phase)) {
      remainingSeconds -= sample.sumSeconds(Activity::usesCpu);
      if (remainingSeconds <= 0) {
        return sample.timeSeconds() - phase.startSeconds();
      }
    }
    return 0;
  }

  private List<Sample> listSamples(Phase phase) {
    return samples.stream().filter(sample -> phase.contains(sample.timeSeconds())).toList();
  }

  private void sampleThread(Path thread, double intervalSeconds, Map<Activity, Double> seconds)
      throws IOException {
    // See proc_pid_stat(5). The thread's name is in parentheses, and may contain spaces.
    String stat = Files.readString(thread.resolve("stat"));
    String threadName = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    String[] schedulerFields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
    ThreadTimes times =
        new ThreadTimes(
            (double) Long.parseLong(fields[11]) * SECONDS_PER_TICK,
            (double) Long.parseLong(fields[12]) * SECONDS_PER_TICK,
            (double) Long.parseLong(schedulerFields[1]) / 1e9);
    ThreadTimes previous = timesByThread.getOrDefault(thread, new ThreadTimes(0, 0, 0));
    timesByThread.put(thread, times);

    double userSeconds = times.userSeconds() - previous.userSeconds();
    double kernelSeconds = times.kernelSeconds() - previous.kernelSeconds();
    if (EVENT_LOOP_NAMES.contains(threadName.split("-", 2)[0])) {
      seconds.merge(Activity.USER, userSeconds, Double::sum);
      seconds.merge(Activity.KERNEL, kernelSeconds, Double::sum);
      seconds.merge(
          Activity.RUN_QUEUE, times.runQueueSeconds() - previous.runQueueSeconds(), Double::sum);
    } else {
      seconds.merge(classifyThread(threadName), userSeconds + kernelSeconds, Double::sum);
    }
    if (fields[0].equals("D")) {
      seconds.merge(Activity.DISK, intervalSeconds, Double::sum);
    }
  }

  private static Activity classifyThread(String threadName) {
    if (threadName.contains("Compiler")) {
      return Activity.COMPILER;
    }
    // The serial collector runs on the VM thread, and the names of ZGC's threads start with Z.
    return threadName.equals("VM Thread") || threadName.matches("(Z|G1|GC ).*")
        ? Activity.COLLECTOR
        : Activity.OTHER_THREADS;
  }
}
