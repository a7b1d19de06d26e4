package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.report.ResultCommands;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Compares the report of several hosts with what {@code marisol check} makes of their files. */
final class CheckedShares {
  private CheckedShares() {}

  /** Returns the exit status of the check of the output directories {@code shares}. */
  static int assertReportEqualsCheck(Path reporterDirectory, List<Path> shares) throws IOException {
    Path merged = Files.createTempDirectory(reporterDirectory.getParent(), "merged");
    int exitStatus =
        ResultCommands.checkDirectories(shares, merged, new PrintWriter(Writer.nullWriter()));
    assertThat(reporterDirectory.resolve("result.json"))
        .hasSameTextualContentAs(merged.resolve("result.json"));
    return exitStatus;
  }
}
