package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.run.LockedDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputInUseTest {
  @TempDir Path directory;

  @Test
  void runMovesNoDirectoryThatIsInUseOrHoldsBookings() throws IOException {
    String command = "run bronson-retries --simulate --controls=on";
    try (LockedDirectory chain = LockedDirectory.acquire(directory.resolve("on"))) {
      assertThat(runRefusedCommand(command)).contains(chain.getPath().toRealPath() + " is in use");
    }
    Files.createFile(directory.resolve("on/data-layout.json"));

    assertThat(runRefusedCommand(command)).contains("holds the bookings of marisol up");
    assertThat(directory.resolve("previous")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"benchmark bronson-retries --simulate --controls=on --seeds=1", "calibrate"})
  @Timeout(60)
  void refusesLockedOutput(String command) throws IOException {
    try (LockedDirectory chain = LockedDirectory.acquire(directory)) {
      assertThat(runRefusedCommand(command)).contains(chain.getPath() + " is in use");
    }
  }

  private String runRefusedCommand(String command) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] arguments = ArrayUtils.add(command.split(" ", -1), "--output=" + directory);
    assertThat(MarisolCommand.execute(writer, writer, arguments)).as("%s", output).isEqualTo(2);
    return output.toString();
  }
}
