package dev.marisol.testbed.cli;

import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.up.BackupClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol backup}. */
@Command(
    name = "backup",
    description =
        "Copies the bookings of a cluster that is up, from all of its hosts, while it serves. The"
            + " copy has every booking that was acknowledged before the command began.",
    footerHeading = "%nExamples:%n",
    footer = {"  marisol backup demo monday", "  marisol up --output monday    restores it"})
final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The --output of marisol up.")
  private Path directory = Path.of("");

  @Parameters(index = "1", paramLabel = "DESTINATION", description = "A new or empty directory.")
  private Path destination = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (BackupClient client = new BackupClient(directory)) {
      spec.commandLine()
          .getOut()
          .printf(
              "Saved %1$d bookings in %2$s. To restore them: marisol up --output %2$s%n",
              client.writeBackup(destination), destination);
    }
    return ExitStatus.EXPECTED;
  }
}
