package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.up.ClusterData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol restore}. */
@Command(
    name = "restore",
    description =
        "Lets the next marisol up serve whatever DIR/data holds, even if it is old, empty or from"
            + " another chain. The seats of the bookings that it lacks are then sold again. The"
            + " DESTINATION of marisol backup does not need this.")
final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The --output of a marisol up that is stopped.")
  private Path directory = Path.of("");

  @Option(
      names = "--shard",
      paramLabel = "N",
      description =
          "Restores only store-N, and keeps the other shards' marks. Repeatable. Default: all.")
  private Set<Integer> shards = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    spec.commandLine()
        .getOut()
        .printf(
            "Discarded the high-water marks of %d bookings. The next marisol up serves %s as it is.%n",
            ClusterData.acceptPresentData(directory, shards),
            shards.isEmpty() ? directory : "the shards %s of %s".formatted(shards, directory));
    return ExitStatus.EXPECTED;
  }
}
