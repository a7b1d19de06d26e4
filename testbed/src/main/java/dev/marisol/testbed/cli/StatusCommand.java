package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.up.ControlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol status}. */
@Command(
    name = "status",
    description =
        "Shows the nodes, leaders, limits and advertised capacity of a cluster that is up.")
final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().print(new ControlClient(directory).getStatus());
    return ExitStatus.EXPECTED;
  }
}
