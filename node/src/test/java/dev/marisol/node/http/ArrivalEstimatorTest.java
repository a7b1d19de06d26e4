package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are in milliseconds. */
class ArrivalEstimatorTest {
  private static final int FULL_READ_BYTES = 64 << 10;

  private final ArrivalEstimator estimator = new ArrivalEstimator(0);

  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 42) - 1, 63_900_000_000_000L, Long.MAX_VALUE - 70_000})
  void datesTheBacklogOfAPauseBySendTimesOfAnyOrigin(long origin) {
    recordRead(1000, 0, 100);
    assertThat(estimateStart(origin + 1000)).isEqualTo(1000);

    recordRead(62_000, 60_000, 300);

    assertThat(estimateStart(origin + 2000)).isEqualTo(2000);
    assertThat(estimateStart(origin + 30_000)).isEqualTo(30_000);
    assertThat(estimateStart(origin + 61_900)).isEqualTo(61_900);
  }

  @Test
  void trustsNoSendTimeOfAClockThatFirstAppearsInABacklog() {
    recordRead(1000, 0, 100);
    recordRead(8000, 6000, 300);

    assertThat(LongStream.of(0, 10, 20).map(this::estimateStart)).containsOnly(2000L);
  }

  @Test
  void keepsEveryStartWithinTheObservedLag() {
    Random random = new Random(1);
    long[] origins = {0, 30, 2000, 3_600_000, 1_800_000_000_000L, Long.MAX_VALUE / 2};
    for (long now = 1000; now < 1_000_000; now += 200) {
      long lag = random.nextBoolean() ? 0 : random.nextInt(200);
      recordRead(now, lag, 100);

      assertThat(estimateStart(origins[random.nextInt(origins.length)] + now))
          .isBetween(now - lag, now);
    }
  }

  @Test
  void datesWhatWaitedInTheClientBehindAFullSocketFromThePause() {
    recordRead(1000, 0, 100);
    estimateStart(1000);
    recordRead(8000, 6000, FULL_READ_BYTES);
    recordRead(8001, 0, 100);

    recordRead(8010, 0, 100);
    assertThat(estimator.estimateStartNanos(true)).isEqualTo(MILLISECONDS.toNanos(2010));

    recordRead(8400, 0, 100);
    assertThat(estimator.estimateStartNanos(false)).isEqualTo(MILLISECONDS.toNanos(8400));
    assertThat(estimateStart(5000)).isEqualTo(5000);
    assertThat(estimateStart(8400)).isEqualTo(8400);
  }

  @Test
  void doesNotAgeTheInputOfASocketThatIsNeverEmpty() {
    for (long now = 1000; now <= 9000; now += 10) {
      recordRead(now, 10, FULL_READ_BYTES);
    }

    assertThat(estimator.estimateStartNanos(false)).isEqualTo(MILLISECONDS.toNanos(8990));
  }

  @Test
  void doesNotAgeInputByTheIdleTimeAfterAReadThatExactlyFilledTheBuffer() {
    recordRead(1000, 0, FULL_READ_BYTES);
    recordRead(6000, 0, 100);

    assertThat(estimator.estimateStartNanos(false)).isEqualTo(MILLISECONDS.toNanos(6000));
  }

  @Test
  void agesTheRestOfAFullReadByTheTimeInWhichInputWasBlocked() {
    recordRead(1000, 0, FULL_READ_BYTES);
    estimator.recordBlockedInput();
    recordRead(6000, 0, 100);

    assertThat(estimator.estimateStartNanos(false)).isEqualTo(MILLISECONDS.toNanos(1000));
  }

  private void recordRead(long now, long lag, int byteCount) {
    estimator.recordRead(
        MILLISECONDS.toNanos(now), MILLISECONDS.toNanos(lag), MILLISECONDS.toNanos(now - lag), 0);
    estimator.recordLength(byteCount, byteCount < FULL_READ_BYTES);
  }

  private long estimateStart(long sentMillis) {
    return NANOSECONDS.toMillis(estimator.estimateStartNanos(false, sentMillis));
  }
}
