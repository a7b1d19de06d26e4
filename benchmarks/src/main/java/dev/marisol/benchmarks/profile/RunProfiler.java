package dev.marisol.benchmarks.profile;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Shows where the time of {@code marisol run} goes: how long each phase takes, when its processes
 * finish, and what they do. The command's own output goes to standard error.
 */
public final class RunProfiler {
  private static final long SAMPLE_INTERVAL_MILLIS = 200;

  /** A process has finished a phase once it has used this share of its CPU time in that phase. */
  private static final double COMPLETION_SHARE = 0.95;

  private static final String MEASURED_PHASE = "measured";

  /** The progress table's header is printed when the first measured second has ended. */
  private static final double HEADER_DELAY_SECONDS = 1;

  private static final Map<String, String> PHASES_BY_LINE_PREFIX =
      Map.of(
          "starting", "start",
          "warming", "warm-up",
          "preloading", "preload",
          "time", MEASURED_PHASE,
          "draining", "drain",
          "reading", "read-back");

  private final long startNanos = System.nanoTime();
  private final Map<Long, ProcessSampler> samplersByPid = new HashMap<>();
  private final Pattern logFilePattern;
  private double lastProcessSeconds;

  private RunProfiler(String runName) {
    logFilePattern = Pattern.compile(".*/" + Pattern.quote(runName) + "/logs/(\\w+-[-\\d]+)\\.log");
  }

  /**
   * Takes the name of the command's first run, such as {@code off}, and then the command. Only the
   * first run prints its phases as they begin.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length < 2) {
      System.err.println("usage: benchmarks/profile-run FIRST_RUN ./marisol run [OPTION...]");
      System.exit(2);
    }
    List<String> command = List.of(arguments).subList(1, arguments.length);
    System.exit(new RunProfiler(arguments[0]).profileCommand(command));
  }

  private int profileCommand(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    CompletableFuture<Map<String, Double>> phaseStarts =
        CompletableFuture.supplyAsync(() -> readPhaseStarts(process.inputReader()));
    while (process.isAlive()) {
      process.descendants().forEach(child -> sampleProcess(child.pid()));
      Thread.sleep(SAMPLE_INTERVAL_MILLIS);
    }
    double endSeconds = getElapsedSeconds();
    if (samplersByPid.isEmpty()) {
      System.err.println("no process wrote to a log that matches " + logFilePattern);
      return 2;
    }
    List<Phase> phases = listPhases(phaseStarts.join());
    System.out.printf(
        "exit %d after %.1f s; %.1f s before the first phase, %.1f s after the last%n",
        process.exitValue(),
        endSeconds,
        phases.get(0).startSeconds(),
        endSeconds - lastProcessSeconds);
    System.out.println(
        "phase, seconds, 50% 90% and all finished, last process; then cores for "
            + List.of(Activity.values()).toString().toLowerCase(Locale.ROOT));
    phases.forEach(this::printPhase);
    phases.stream().filter(phase -> phase.name().equals(MEASURED_PHASE)).forEach(this::printTiers);
    return process.exitValue();
  }

  private Map<String, Double> readPhaseStarts(BufferedReader output) {
    Map<String, Double> startsByPhase = new LinkedHashMap<>();
    output
        .lines()
        .forEach(
            line -> {
              System.err.println(line);
              String phase = PHASES_BY_LINE_PREFIX.get(line.strip().split(" ", -1)[0]);
              if (phase != null) {
                double delaySeconds = phase.equals(MEASURED_PHASE) ? HEADER_DELAY_SECONDS : 0;
                startsByPhase.putIfAbsent(phase, getElapsedSeconds() - delaySeconds);
              }
            });
    return startsByPhase;
  }

  private void sampleProcess(long pid) {
    double nowSeconds = getElapsedSeconds();
    ProcessSampler sampler =
        samplersByPid.computeIfAbsent(
            pid,
            key ->
                findName(pid).map(name -> new ProcessSampler(name, pid, nowSeconds)).orElse(null));
    if (sampler != null) {
      sampler.takeSample(nowSeconds);
      lastProcessSeconds = nowSeconds;
    }
  }

  /** Each node and generator writes its standard error to {@code RUN/logs/NAME.log}. */
  private Optional<String> findName(long pid) {
    try {
      Path logFile = Files.readSymbolicLink(Path.of("/proc", Long.toString(pid), "fd", "2"));
      Matcher matcher = logFilePattern.matcher(logFile.toString());
      return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    } catch (IOException processEnded) {
      return Optional.empty();
    }
  }

  private List<Phase> listPhases(Map<String, Double> startsByPhase) {
    List<Map.Entry<String, Double>> starts = List.copyOf(startsByPhase.entrySet());
    List<Phase> phases = new ArrayList<>();
    for (int index = 0; index < starts.size(); index++) {
      double endSeconds =
          index + 1 < starts.size() ? starts.get(index + 1).getValue() : lastProcessSeconds;
      phases.add(new Phase(starts.get(index).getKey(), starts.get(index).getValue(), endSeconds));
    }
    return phases;
  }

  private void printPhase(Phase phase) {
    List<ProcessSampler> byCompletion =
        samplersByPid.values().stream()
            .sorted(
                Comparator.comparingDouble(
                    sampler -> sampler.findCompletionSeconds(phase, COMPLETION_SHARE)))
            .toList();
    System.out.printf("%s %.1f", phase.name(), phase.getDurationSeconds());
    for (double quantile : new double[] {0.5, 0.9, 1}) {
      ProcessSampler sampler = byCompletion.get((int) (quantile * (byCompletion.size() - 1)));
      System.out.printf(" %.1f", sampler.findCompletionSeconds(phase, COMPLETION_SHARE));
    }
    System.out.printf(
        " %s; %s%n",
        byCompletion.get(byCompletion.size() - 1).getName(), formatCores(byCompletion, phase));
  }

  private void printTiers(Phase phase) {
    samplersByPid.values().stream()
        .collect(Collectors.groupingBy(ProcessSampler::getTier))
        .forEach(
            (tier, samplers) ->
                System.out.printf(
                    "%s, %d of %s; %s%n",
                    phase.name(), samplers.size(), tier, formatCores(samplers, phase)));
  }

  private static String formatCores(List<ProcessSampler> samplers, Phase phase) {
    List<String> cells = new ArrayList<>();
    for (Activity activity : Activity.values()) {
      double seconds =
          samplers.stream()
              .mapToDouble(sampler -> sampler.sumSeconds(phase, Predicate.isEqual(activity)))
              .sum();
      cells.add("%.2f".formatted(seconds / phase.getDurationSeconds()));
    }
    return String.join(" ", cells);
  }

  private double getElapsedSeconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }
}
