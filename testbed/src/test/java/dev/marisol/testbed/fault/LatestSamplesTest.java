package dev.marisol.testbed.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.tier.Metric;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatestSamplesTest {
  /** The replica was last caught up with 5,000 bytes and 100 bookings. */
  @ParameterizedTest
  @CsvSource({
    "5000, 100, true",
    "5000, 99, true",
    "6000, 110, true",
    "4000, 100, false",
    "9000, 90, false"
  })
  void restartedReplicaIsIntactUnlessItsFilesAreOlder(
      long byteCount, long bookingCount, boolean isIntact) {
    LatestSamples samples = new LatestSamples(new SimulatedWorld(1, 1).getLoop());
    samples.addSample(createSample(0, 5000, 100));

    samples.addSample(createSample(1, byteCount, bookingCount));

    assertThat(samples.hasRecoveredAfter(0, 0)).isEqualTo(isIntact);
  }

  private static LatestSamples.Sample createSample(
      long recovering, long byteCount, long bookingCount) {
    Map<Metric, Long> values =
        Map.of(
            Metric.STORE_RECOVERING,
            recovering,
            Metric.STORE_DISK_BYTES,
            byteCount,
            Metric.STORE_BOOKINGS,
            bookingCount);
    return new LatestSamples.Sample(
        0,
        recovering,
        1,
        Arrays.stream(Metric.values())
            .mapToLong(metric -> values.getOrDefault(metric, 0L))
            .toArray());
  }
}
