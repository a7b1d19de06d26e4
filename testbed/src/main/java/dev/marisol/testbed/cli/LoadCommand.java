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

/** {@code marisol load}. */
@Command(
    name = "load",
    description =
        "Sets the load that the scenario's riders send to the cluster that is up. They book real"
            + " seats.",
    footerHeading = "%nExamples:%n",
    footer = {"  marisol load demo 100%%", "  marisol load demo 0"})
final class LoadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "RATE",
      description = "Requests/s, or a percentage of the scenario's rate.")
  private String rate = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().print(new ControlClient(directory).setLoad(rate));
    return ExitStatus.EXPECTED;
  }
}
