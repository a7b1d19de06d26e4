package dev.marisol.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunColorsTest {
  @Test
  void keepsTheColorOfAControlSetAtAnyPosition() {
    List<Integer> colors = RunColors.assignIndexes(List.of("on-without-failover", "netflix", "on"));

    assertThat(RunColors.assignIndexes(List.of("off", "on", "netflix", "on-without-failover")))
        .endsWith(colors.get(2), colors.get(1), colors.get(0));
  }

  @Test
  void givesRunsOfOneControlSetDifferentColors() {
    assertThat(RunColors.assignIndexes(Collections.nCopies(20, "off")).subList(0, 12))
        .doesNotHaveDuplicates();
  }
}
