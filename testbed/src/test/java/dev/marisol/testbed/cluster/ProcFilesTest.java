package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProcFilesTest {
  @Test
  void parsesPacketsAndSegments() {
    List<String> deviceLines =
        List.of(
            "Inter-|   Receive |  Transmit", "  eth0:123456789 20 0 0 0 0 0 0 999 3 0 0 0 0 0 0");
    List<String> snmpLines =
        List.of("Udp: OutSegs", "Tcp: MaxConn OutSegs RetransSegs", "Tcp: -1 40 5");

    assertThat(ProcFiles.parseNetworkCounts(deviceLines, snmpLines))
        .isEqualTo(new ProcFiles.NetworkCounts(Map.of("eth0", 23L), 40, 5));
  }

  @Test
  void parsesCoreList() {
    assertThat(ProcFiles.parseCoreList("0-2,5,8-9").stream()).containsExactly(0, 1, 2, 5, 8, 9);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void agreesWithTheJdkOnCpuTime() throws IOException {
    ProcessHandle self = ProcessHandle.current();

    long beforeNanos = self.info().totalCpuDuration().orElseThrow().toNanos();
    long cpuNanos = ProcFiles.readCpuNanos(self.pid());
    long afterNanos = self.info().totalCpuDuration().orElseThrow().toNanos();

    assertThat(cpuNanos).isPositive().isBetween(beforeNanos, afterNanos);
  }

  @Test
  void sumsOnlyTheAllowedCoresAndCountsStolenTimeAsBusy() {
    List<String> statLines =
        List.of(
            "cpu  901 2 3 40 50 6 7 8 1 0",
            "cpu0 900 0 0 0 0 0 0 0 0 0",
            "cpu1 1 2 3 40 50 6 7 8 1 0",
            "ctxt 5");
    assertThat(ProcFiles.parseCpuTimes(statLines, ProcFiles.parseCoreList("1")))
        .isEqualTo(new ProcFiles.CpuTimes(270_000_000, 80_000_000, 1_170_000_000));
  }
}
