package dev.marisol.testbed.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --jobs} option. */
final class JobsOption {
  /** The heap that one collapsed full-scale simulation can fill with queued work. */
  private static final long HEAP_BYTES_PER_JOB = 1L << 30;

  private static final int MAX_JOB_COUNT = 1_000;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "The most runs at a time. Default: as many as the cores and the memory allow.")
  private int jobCount =
      (int)
          Math.max(
              1,
              Math.min(
                  Runtime.getRuntime().availableProcessors(),
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_JOB));

  int getJobCount() {
    return OptionRanges.requireInRange(spec, "--jobs", jobCount, 1, MAX_JOB_COUNT);
  }
}
