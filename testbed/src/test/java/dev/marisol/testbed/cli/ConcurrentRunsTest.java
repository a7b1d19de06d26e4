package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentRunsTest {
  @Test
  void offersFinishedRunsForTheirCheckOnlyOnceNoRunMeasures(@TempDir Path directory)
      throws Exception {
    List<String> steps = new CopyOnWriteArrayList<>();
    ChainRunner runner =
        (scenario, controls, runDirectory, listener) -> {
          steps.add("measure " + controls.name());
          listener.onLoadEnded();
          steps.add("read back " + controls.name());
        };
    List<PlannedRun> runs =
        PlannedRun.planRuns(
            ScenarioDocument.parse("seed: 1", "test"), ControlSet.parseAll("off", "on"));

    new ConcurrentRuns(runner, 1)
        .executeRuns(
            runs,
            directory,
            new PrintWriter(Writer.nullWriter()),
            finished -> steps.add("check " + finished.getFileName()));

    assertThat(steps)
        .containsExactly("measure off", "read back off", "measure on", "check off", "read back on");
  }
}
