package dev.marisol.testbed.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
        0.0,
        35.0,
        12.0,
        new RunRecord.PreTrigger(9.0, null),
        Map.of("durability", "pass", "recovery", recovered ? "pass" : "fail"));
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
            "| surge | real, 43 nodes, scale 1.0 | on | 1,2 | 2 recovered | 4,000 | 7 | 0.5 | 0 | 35 | 12.0 | 9.0 | - | |",
            "| surge | simulated, 43 nodes, scale 1.0 | on | 1,2 | 1 collapsed, 1 recovered | 900,000 | 9,000 | - | 0 | 35 | 12.0 | 9.0 | - | recovery |");
  }

  @Test
  void keepsMarkupInAScenarioNameAsText() {
    assertThat(
            BenchmarkTable.formatTable(
                List.of(createRun("<b>[a](b) *c* `d` \\| e\n", 1, true, 0.0, 0, 0))))
        .contains("| \\<b\\>\\[a\\](b) \\*c\\* \\`d\\` \\\\\\| e  |");
  }
}
