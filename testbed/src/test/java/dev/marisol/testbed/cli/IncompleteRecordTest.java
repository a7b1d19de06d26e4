package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncompleteRecordTest {
  private static final String YAML =
      """
      duration: 1s
      recovery_window: 1s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
      inventory: {trains: 3, days: 2}
      workload: {rate: 30}
      trigger: {at: 1s}
      """;

  @TempDir Path output;
  private final StringWriter terminal = new StringWriter();

  @BeforeEach
  void recordRuns(@TempDir Path input) throws IOException {
    Path file = Files.writeString(input.resolve("small.yaml"), YAML);
    assertThat(runCommand("run", file.toString(), "--simulate", "--output", output.toString()))
        .isZero();
    assertThat(runCommand("check", output.toString())).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"off/events-0.jsonl", "off"})
  void exitsInvalidIfARunIsMissing(String deletedPath) throws IOException {
    PathUtils.delete(output.resolve(deletedPath));

    assertThat(runCommand("check", output.toString())).isEqualTo(3);
    assertThat(terminal.toString()).contains(output.resolve("off") + " is missing");
    assertThat(runCommand("check", output.resolve("on").toString())).isZero();
  }

  @Test
  void exitsInvalidIfAHeaderIsDamaged() throws IOException {
    Path log = output.resolve("on/events-0.jsonl");
    Files.writeString(log, Files.readString(log).replace("\"seed\":1", "\"seed\":3"));

    assertThat(runCommand("check", output.toString())).isEqualTo(3);
    assertThat(terminal.toString()).contains("marisol: " + log + " is truncated or damaged");
  }

  @Test
  void exitsInvalidIfVerifyRanAndHasNoResult() throws IOException {
    Files.createFile(output.resolve("on/answered-ids.txt"));

    assertThat(runCommand("check", output.toString())).isEqualTo(3);
    assertThat(terminal.toString()).contains("service.verify ran, but its result is missing");
  }

  private int runCommand(String... arguments) {

    PrintWriter out = new PrintWriter(terminal, true);
    return MarisolCommand.execute(out, out, arguments);
  }
}
