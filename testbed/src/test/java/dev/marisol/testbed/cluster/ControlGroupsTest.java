package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlGroupsTest {
  @TempDir Path root;

  private void writeFile(String name, String... lines) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.write(root.resolve(name), List.of(lines));
  }

  @ParameterizedTest
  @CsvSource({
    "0::/, cpu.stat",
    "0::/pod/container, pod/cpu.stat",
    "'4:cpu,cpuacct:/docker/a1', cpu/cpu.stat"
  })
  void measuresTheThrottledPeriodsOfTheGroupOrAnAncestor(String membership, String file)
      throws IOException {
    ControlGroups groups = new ControlGroups(root, List.of("5:pids:/", membership));
    writeFile(file, "nr_periods 100", "nr_throttled 40");
    assertThat(groups.measureThrottledShare()).isZero();

    writeFile(file, "nr_periods 110", "nr_throttled 50");
    assertThat(groups.measureThrottledShare()).isEqualTo(1);
    writeFile(file, "nr_periods 120", "nr_throttled 52");
    assertThat(groups.measureThrottledShare()).isEqualTo(0.2);
    assertThat(groups.measureThrottledShare()).isZero();
  }

  @Test
  void takesTheTightestMemoryLimitAndCountsCachedFilesAsAvailable() throws IOException {
    writeFile("pod/container/memory.max", "max");
    writeFile("pod/container/memory.current", "500");
    writeFile("pod/memory.max", "1000");
    writeFile("pod/memory.current", "990");
    writeFile("pod/memory.stat", "anon 900", "active_file 30", "inactive_file 60");

    assertThat(new ControlGroups(root, List.of("0::/pod/container")).readAvailableMemoryBytes())
        .isEqualTo(100);
  }

  @Test
  void readsTheMemoryOfVersion1() throws IOException {
    writeFile("memory/memory.limit_in_bytes", "9223372036854771712");
    writeFile("memory/job/memory.limit_in_bytes", "1000");
    writeFile("memory/job/memory.usage_in_bytes", "990");
    writeFile("memory/job/memory.stat", "inactive_file 1", "total_inactive_file 60");

    assertThat(new ControlGroups(root, List.of("4:memory:/job", "0::/")).readAvailableMemoryBytes())
        .isEqualTo(70);
  }

  @Test
  void findsNoLimitWithoutTheFiles() throws IOException {
    ControlGroups groups = new ControlGroups(root, List.of("0::/../outside", "1:cpu:/"));

    assertThat(groups.readAvailableMemoryBytes()).isEqualTo(Long.MAX_VALUE);
    assertThat(groups.measureThrottledShare()).isZero();
  }
}
