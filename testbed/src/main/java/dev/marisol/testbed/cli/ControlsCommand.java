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

/** {@code marisol controls}. */
@Command(
    name = "controls",
    description = "Switches the controls of the cluster that is up, without restarting a node.",
    footerHeading = "%nExamples:%n",
    footer = {"  marisol controls demo on", "  marisol controls demo off-with-deadlines+admission"})
final class ControlsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Parameters(index = "1", paramLabel = "SET", description = "One entry of --controls.")
  private String controls = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().print(new ControlClient(directory).setControls(controls));
    return ExitStatus.EXPECTED;
  }
}
