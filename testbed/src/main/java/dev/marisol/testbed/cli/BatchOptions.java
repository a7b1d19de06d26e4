package dev.marisol.testbed.cli;

import java.util.List;
import java.util.stream.LongStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of a command that makes many runs. */
final class BatchOptions {

  private static final int MAX_COUNT = 1_000;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "Runs N consecutive seeds, from --seed or the scenario's own. Default: 3.")
  private int seedCount = 3;

  @Mixin private JobsOption jobs = new JobsOption();

  List<Long> listSeeds(long firstSeed) {
    return LongStream.range(0, requireInRange("--seeds", seedCount, 1))
        .mapToObj(index -> firstSeed + index)
        .toList();
  }

  int getJobCount() {
    return jobs.getJobCount();
  }

  int requireInRange(String option, int count, int min) {
    return OptionRanges.requireInRange(spec, option, count, min, MAX_COUNT);
  }
}
