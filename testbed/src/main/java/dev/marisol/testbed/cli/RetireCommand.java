package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.up.ControlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol retire}. */
@Command(
    name = "retire",
    description = "Moves every store replica off a host of the cluster that is up.",
    footerHeading = "%nExamples:%n",
    footer = {"  marisol retire chain host-2", "  marisol retire chain host-2 --undo"})
final class RetireCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "The --output of marisol up, on any host.")
  private Path directory = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "HOST",
      description = "host-N, where N is its --host-index.")
  private String host = "";

  @Option(names = "--undo", description = "Let the host take replicas again.")
  private boolean isUndone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().print(new ControlClient(directory).setRetired(host, !isUndone));
    return ExitStatus.EXPECTED;
  }
}
