package dev.marisol.testbed.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkTableTest {
  private static RunRecord createRun(
      String scenario,
      long seed,
      boolean simulated,
      Double recoverySeconds,
      long lostRequests,
      long lostBookings) {
    boolean recovered = recoverySeconds != null;
    return new RunRecord(
        scenario,
        "on",
        seed,
        1.0,
        43,
        simulated,
        recovered ? "recovered" : "collapsed",
        recoverySeconds,
        (double) lostRequests,
        (double) lostBookings,
        lostRequests / 2.0,
        100.0 * seed,
        0.0,
        35.0,
        12.0,
        new RunRecord.PreTrigger(9.0, null),
        Map.of("durability", "pass", "recovery", recovered ? "pass" : "fail"),
        List.of(),
        0,
        false);
  }

  @Test
  void showsTheWorstOfEachFigureAndKeepsSimulatedRunsApart() {
    String table =
        BenchmarkTable.formatTable(
            List.of(
                createRun("surge", 2, false, 0.5, 4_000, 1),
                createRun("surge", 1, true, null, 900_000, 9_000),
                createRun("surge", 2, true, 0.0, 1, 0),
                createRun("surge", 1, false, 0.1, 10, 7)));

    assertThat(table.replaceAll(" +", " ").lines().skip(2))
        .containsExactly(
            "| surge | real, 43 nodes, scale 1.0 | on | 1,2 | 2 recovered | 4,000 | 7 | 2,000 | 200.0 | 0.5 | 0 | 35 | 12.0 | 9.0 | - | |",
            "| surge | simulated, 43 nodes, scale 1.0 | on | 1,2 | 1 collapsed, 1 recovered | 900,000 | 9,000 | 450,000 | 200.0 | - | 0 | 35 | 12.0 | 9.0 | - | recovery |");
  }

  @Test
  void readsSlowLossAndLatencyWhereAResultHasThem(@TempDir Path directory) throws IOException {
    String commonKeys =
        """
        "scenario": "surge", "seed": 1, "scale": 1, "node_count": 43, "simulated": true,
        "verdict": "recovered", "recovery_seconds": 0, "lost_requests": 9, "lost_bookings": 1,
        "late_failures": 0, "exempt_late_failures": 0, "max_shed_latency_ms": 0, "promises": {},
        "pre_trigger": {"p99_latency_ms": 5, "cpu_us_per_request": null}
        """;
    Files.writeString(
        directory.resolve("result.json"),
        """
        {"format_version": 1, "runs": [{%s, "controls": "off"},
          {%1$s, "controls": "on", "slow_lost_requests": 4, "max_p99_latency_ms": 81.5},
          {%1$s, "controls": "on", "variant": "big store"}]}
        """
            .formatted(commonKeys));
    Files.writeString(
        Files.createDirectory(directory.resolve("later")).resolve("result.json"),
        """
        {"format_version": 2, "runs": [{%s, "controls": "a", "max_p99_latency_ms": 1.0E300},
          {%1$s, "controls": "b", "max_p99_latency_ms": 70},
          {%1$s, "controls": "c", "populations": [{"unwelcome": true, "lost_requests": 7, "lost_bookings": 1}]}]}
        """
            .formatted(commonKeys));

    assertThat(
            BenchmarkTable.formatTable(ResultReader.readRuns(List.of(directory)))
                .replaceAll(" +", " "))
        .contains(
            "| off | 1 | 1 recovered | 9 | 1 | - | - |",
            "| surge\\: big store | simulated, 43 nodes, scale 1.0 | on | 1 |",
            "| on | 1 | 1 recovered | 9 | 1 | 4 | at least 81.5 |",
            "| a | 1 | 1 recovered | 9 | 1 | - | no answer |",
            "| b | 1 | 1 recovered | 9 | 1 | - | 70.0 |",
            "| c | 1 | 1 recovered | 2 | 0 |");
  }

  @Test
  void keepsMarkupInAScenarioNameAsText() {
    assertThat(
            BenchmarkTable.formatTable(
                List.of(createRun("<b>[a](b) *c* `d` \\| e\n", 1, true, 0.0, 0, 0))))
        .contains("| \\<b\\>\\[a\\](b) \\*c\\* \\`d\\` \\\\\\| e  |");
  }
}
