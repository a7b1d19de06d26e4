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

/** {@code marisol scale}. */
@Command(
    name = "scale",
    description =
        "Resizes a tier of the cluster that is up, and returns once its keys have moved and any"
            + " removed node has stopped.",
    footerHeading = "%nExamples:%n",
    footer = {"  marisol scale demo booking 12"})
final class ScaleCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Parameters(index = "1", paramLabel = "TIER", description = "gateway, booking or cache.")
  private String tier = "";

  @Parameters(index = "2", paramLabel = "COUNT", description = "The new number of nodes.")
  private int count;

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().print(new ControlClient(directory).scaleTier(tier, count));
    return ExitStatus.EXPECTED;
  }
}
