package dev.marisol.testbed.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.service.ServiceSweep.Outcome;
import dev.marisol.testbed.service.ServiceSweep.Sample;
import dev.marisol.testbed.sweep.Axis;
import java.util.Random;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;

class ServiceSweepTest {
  private static ServiceSweep runSweep(DoubleFunction<Outcome> outcomes) throws Exception {
    ServiceSweep sweep = new ServiceSweep(Axis.parse("workload.rate=10..2000"), 1000);
    while (sweep.runNext((runNumber, rate) -> new Sample(rate, outcomes.apply(rate), "", ""))) {
      assertThat(sweep.getSamples()).hasSizeLessThanOrEqualTo(8);
    }
    assertThat(sweep.getSamples()).extracting(Sample::x).doesNotHaveDuplicates();
    return sweep;
  }

  @Test
  void bracketsTheSafeLoadWithinTenPercentInEightRuns() throws Exception {
    for (double safeRate : new Random(1).doubles(500, 63, 2000).toArray()) {
      ServiceSweep sweep = runSweep(rate -> rate <= safeRate ? Outcome.SAFE : Outcome.UNSAFE);

      assertThat(safeRate).isBetween(sweep.getHighestSafe(), sweep.getLowestUnsafe());
      assertThat(sweep.getLowestUnsafe() / sweep.getHighestSafe()).isLessThan(1.11);
    }
  }

  @Test
  void staysWithinTheAxis() throws Exception {
    assertThat(runSweep(rate -> Outcome.SAFE).getSamples())
        .extracting(Sample::x)
        .containsExactly(1000.0, 2000.0);
    assertThat(runSweep(rate -> Outcome.UNSAFE).getLowestUnsafe()).isEqualTo(10);
  }

  @Test
  void endsAtAnInvalidRun() throws Exception {
    ServiceSweep sweep = runSweep(rate -> rate > 1000 ? Outcome.INVALID : Outcome.SAFE);

    assertThat(sweep.isInvalid()).isTrue();
    assertThat(sweep.getSamples()).hasSize(2);
    assertThat(sweep.getLowestUnsafe()).isNull();
  }
}
