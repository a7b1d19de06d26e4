package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class UpstreamLoadTest {
  private static final long PERIOD_NANOS = UpstreamLoad.TRIAL_INTERVAL_NANOS / 20;

  private final UpstreamLoad first = new UpstreamLoad();
  private final UpstreamLoad second = new UpstreamLoad();

  private void runPeriods(int periodCount, boolean doesSecondAnswer) {
    for (int index = 0; index < periodCount; index++) {
      if (doesSecondAnswer) {
        second.recordAnswer();
      }
      UpstreamLoad.updateSilence(List.of(first, second), PERIOD_NANOS, 3 * PERIOD_NANOS);
    }
  }

  @Test
  void avoidsASilentUpstreamApartFromOneTrialInEachIntervalUntilItAnswers() {
    first.addRequest();
    runPeriods(4, /* doesSecondAnswer= */ true);
    first.removeRequest();
    for (int trialIndex = 0; trialIndex < 2; trialIndex++) {
      runPeriods(19, /* doesSecondAnswer= */ true);
      assertThat(first.getBacklogNanos()).isPositive();
      runPeriods(1, /* doesSecondAnswer= */ true);
      assertThat(first.getBacklogNanos()).isZero();
      first.addRequest();
      first.removeRequest();
    }

    assertThat(first.getBacklogNanos()).isPositive();
    first.recordAnswer();
    assertThat(first.getBacklogNanos()).isZero();
  }

  @Test
  void avoidsNoUpstreamThatIsSilentOnlyForAsLongAsAHealthyOneMayBe() {
    first.addRequest();
    runPeriods(3, /* doesSecondAnswer= */ true);
    first.removeRequest();
    runPeriods(10, /* doesSecondAnswer= */ true);

    assertThat(first.getBacklogNanos()).isZero();
  }

  @Test
  void avoidsNoUpstreamAfterAStallThatAllOfThemShared() {
    first.addRequest();
    second.addRequest();
    runPeriods(100, /* doesSecondAnswer= */ false);
    runPeriods(1, /* doesSecondAnswer= */ true);

    assertThat(first.getBacklogNanos()).isEqualTo(second.getBacklogNanos());
  }
}
