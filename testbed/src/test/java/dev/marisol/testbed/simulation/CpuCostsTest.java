package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuCostsTest {
  @TempDir private Path directory;

  @Test
  void shipsEveryKindOfWorkAndReadsWhatCalibrateWrites() throws IOException {
    Path file = directory.resolve(CpuCosts.FILE_NAME);
    JsonFiles.writeFile(file, CpuCosts.SHIPPED);

    assertThat(CpuCosts.readFile(file)).isEqualTo(CpuCosts.SHIPPED);
    assertThat(CpuCosts.SHIPPED.nanos()).containsOnlyKeys(Work.values());
  }

  @Test
  void chargesShippedCostForKindThatTheFileLacks() throws IOException {
    CpuCosts costs =
        readCosts(
            "\uFEFF{\"format_version\": 1, \"nanos\": {\"call\": 8}, \"optimized_factor\": 0.5}");

    assertThat(costs.getNanos(Work.CALL, true)).isEqualTo(4);
    assertThat(costs.getNanos(Work.SYNC, true))
        .isEqualTo(CpuCosts.SHIPPED.getNanos(Work.SYNC, true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"format_version": 2, "nanos": {"call": 8}, "optimized_factor": 1}  | format_version must be 1, got 2
          {"format_version": 1, "nanos": {"call": -8}, "optimized_factor": 1} | nanos.call must be in
          {"format_version": 1, "nanos": {"cal": 8}, "optimized_factor": 1}   | "cal"
          {"format_version": 1, "nanos": {"call": 8}}                         | optimized_factor must be in
          {"format_version": 1, "optimized_factor": 1}                        | nanos must
          null                                                                | got null
          """)
  void namesFileAndKeyOfInvalidValue(String json, String expected) {
    assertThatIOException()
        .isThrownBy(() -> readCosts(json))
        .withMessageContainingAll(CpuCosts.FILE_NAME, expected);
  }

  private CpuCosts readCosts(String json) throws IOException {
    return CpuCosts.readFile(Files.writeString(directory.resolve(CpuCosts.FILE_NAME), json));
  }
}
