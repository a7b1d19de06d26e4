package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.file.FileStorage;
import dev.marisol.testbed.benchmark.ResultReader;
import dev.marisol.testbed.benchmark.RunRecord;
import dev.marisol.testbed.run.LockedDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputInUseTest {
  private static final String SMALL_SCENARIO =
      """
            scale: 0.02
            duration: 1s
            recovery_window: 1s
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
            workload: {rate: 2000}
            """;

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

  /** Release 0.1.0 and {@code run} hold no lock that {@code up} takes, but their replicas do. */
  @Test
  @Timeout(60)
  void upRefusesDirectoryWhoseReplicaRuns() throws IOException {
    try (FileStorage replica = FileStorage.open(directory.resolve("data/store-0-0"))) {
      assertThat(runRefusedCommand("up bronson-retries")).contains("store-0-0 is in use");
      assertThat(replica.listFiles()).isEmpty();
    }
  }

  @Test
  void benchmarkRunsVariantsAndArchivesEarlierResults() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("tonight.yaml"),
            SMALL_SCENARIO
                + """
            expect: {controls_on: {max_lost_requests: 0}}
            variants:
              - {name: outage, set: {faults: [{at: 3s, type: pause, target: store, duration: 3s}]}}
            """);
    String command = "benchmark " + scenario + " --simulate --controls=on --seeds=1";

    assertThat(runCommand(1, command)).contains("tonight: outage");
    runCommand(0, command + " --set=variants=[]");
    assertThat(ResultReader.readRuns(List.of(directory)))
        .extracting(RunRecord::scenario)
        .containsExactly("tonight");
  }

  @Test
  void benchmarkRefusesControlsThatNoVariantWouldUse() throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("tonight.yaml"),
            SMALL_SCENARIO
                + """
            variants: [{name: protected, controls: 'on'}]
            """);

    assertThat(runRefusedCommand("benchmark " + scenario + " --simulate --controls=off --seeds=1"))
        .contains("--controls has no effect");
  }

  @Test
  void archivingOtherResultsMovesAnEarlierReport() throws IOException {
    Files.createFile(directory.resolve("junit.xml"));
    try (LockedDirectory output = LockedDirectory.acquire(directory)) {
      output.archiveEntries(List.of("search.json"), List.of());
    }

    assertThat(directory.resolve("previous/junit.xml")).exists();
  }

  private String runRefusedCommand(String command) {
    return runCommand(2, command);
  }

  private String runCommand(int expectedStatus, String command) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    String[] arguments = ArrayUtils.add(command.split(" ", -1), "--output=" + directory);
    assertThat(MarisolCommand.execute(writer, writer, arguments))
        .as("%s", output)
        .isEqualTo(expectedStatus);
    return output.toString();
  }
}
