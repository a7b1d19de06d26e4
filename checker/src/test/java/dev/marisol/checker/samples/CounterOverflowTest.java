package dev.marisol.checker.samples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Interval;
import org.junit.jupiter.api.Test;

class CounterOverflowTest {
  @Test
  void measuresAnIncreaseAcrossAnOverflow() {
    Series series = new Series(/* counter= */ true);
    series.addSample(0, 1, Long.MAX_VALUE - 99);
    series.addSample(1000, 1, Long.MIN_VALUE + 100);

    assertThat(series.getIncrease(new Interval(0, 1000))).isEqualTo(200);
  }
}
