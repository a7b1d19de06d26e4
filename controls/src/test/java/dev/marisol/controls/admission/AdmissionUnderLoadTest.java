package dev.marisol.controls.admission;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.QueueModel.Totals;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class AdmissionUnderLoadTest {
  private static final Duration SERVICE_TIME = ofMillis(5);
  private static final double CAPACITY = 1000;

  private final QueueModel model = new QueueModel(1, 5, ofSeconds(1));

  @Test
  void queueDelayDoesNotDriftInTenMinutesAtTwiceTheCapacity() {
    Totals first = model.run(2 * CAPACITY, SERVICE_TIME, ofMinutes(1));
    model.run(2 * CAPACITY, SERVICE_TIME, ofMinutes(8));
    Totals last = model.run(2 * CAPACITY, SERVICE_TIME, ofMinutes(1));

    assertThat(last.maxQueueNanos).isLessThan((long) (1.2 * first.maxQueueNanos));
    assertThat(last.answeredCount).isGreaterThan((int) (0.99 * 60 * CAPACITY));
    assertThat(first.lateCount + last.lateCount).isZero();
    assertThat(first.criticalShedCount + last.criticalShedCount).isZero();
  }

  @Test
  void recoversAfterEveryRequestHasTimedOutForAMinute() {
    model.run(0.8 * CAPACITY, SERVICE_TIME, ofSeconds(5));
    model.run(0.8 * CAPACITY, ofSeconds(3), ofSeconds(10));
    Totals stalled = model.run(0.8 * CAPACITY, ofSeconds(3), ofSeconds(50));
    model.run(0.8 * CAPACITY, SERVICE_TIME, ofSeconds(6));
    Totals recovered = model.run(0.8 * CAPACITY, SERVICE_TIME, ofSeconds(10));

    assertThat(stalled.shedCount).isGreaterThan((int) (0.99 * stalled.offeredCount));
    assertThat(recovered.shedCount + recovered.lateCount).isZero();
  }

  @Test
  void latencyWithSpareCapacityIsNotOverload() {
    QueueModel wide = new QueueModel(1, 200, ofSeconds(1));
    wide.run(CAPACITY, SERVICE_TIME, ofSeconds(5));

    assertThat(wide.run(CAPACITY, ofMillis(105), ofSeconds(20)).shedCount).isZero();
  }

  @Test
  void shedsOverloadOfMicrosecondRequestsAndFollowsASlowdown() {
    QueueModel fast = new QueueModel(1, 1, ofMillis(100));

    Totals overloaded = fast.run(400_000, ofNanos(5_000), ofMillis(500));
    fast.run(50_000, ofNanos(5_000), ofMillis(200));
    fast.run(2 * CAPACITY, ofMillis(1), ofSeconds(1));
    Totals slow = fast.run(2 * CAPACITY, ofMillis(1), ofSeconds(5));

    assertThat(overloaded.lateCount + slow.lateCount).isZero();
    assertThat(overloaded.answeredCount).isGreaterThan(99_000);
    assertThat(slow.answeredCount).isGreaterThan(4_900);
  }

  @Test
  void rareMicrosecondRequestsAreNotTakenForAStall() {
    QueueModel fast = new QueueModel(1, 1, ofMillis(100));
    int shedCount = 0;
    for (int burst = 0; burst < 200; burst++) {
      shedCount += fast.run(0.1, ofNanos(5_000), ofSeconds(30)).shedCount;
      shedCount += fast.run(1_000_000, ofNanos(5_000), ofNanos(10_000)).shedCount;
    }

    assertThat(shedCount).isZero();
  }

  @Property(tries = 40, seed = "1")
  void needsNoTuningForWorkerCountOrServiceTime(
      @ForAll @IntRange(min = 1, max = 64) int workerCount,
      @ForAll @IntRange(min = 1, max = 10) int serviceMillis) {
    QueueModel sized = new QueueModel(workerCount, workerCount, ofSeconds(1));
    double capacity = 1000.0 * workerCount / serviceMillis;

    Totals healthy = sized.run(0.7 * capacity, ofMillis(serviceMillis), ofSeconds(2));
    Totals overloaded = sized.run(3 * capacity, ofMillis(serviceMillis), ofSeconds(2));

    assertThat(healthy.shedCount).isZero();
    assertThat(overloaded.lateCount).isZero();
    assertThat(overloaded.answeredCount).isGreaterThan((int) (0.9 * 2 * capacity));
  }
}
