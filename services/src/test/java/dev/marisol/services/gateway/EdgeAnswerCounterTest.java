package dev.marisol.services.gateway;

import static dev.marisol.services.protocol.RiderRequest.ReadAvailability.MAX_EDGE_ANSWER_AGE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EdgeAnswerCounterTest {
  private final EdgeAnswerCounter counter = new EdgeAnswerCounter();

  @Test
  void reportsEachOriginalReadOnceAndOnlyWithAnOriginal() {
    counter.recordRead(createContext(0, false));
    counter.recordRead(createContext(1, true));
    counter.recordRead(createContext(2, false));

    assertThat(counter.takeCount(createContext(3, true))).isZero();
    assertThat(counter.takeCount(createContext(4, false))).isEqualTo(2);
    assertThat(counter.takeCount(createContext(5, false))).isZero();
  }

  @Test
  void neverReportsMoreReadsThanBeganRecently() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> unreportedStarts = new ArrayList<>();
    long nowNanos = 0;
    int reportedCount = 0;
    for (int step = 0; step < 10_000; step++) {
      nowNanos += random.nextLong(MILLISECONDS.toNanos(20));
      long startNanos = nowNanos - random.nextLong(MILLISECONDS.toNanos(30));
      if (random.nextInt(4) > 0) {
        counter.recordRead(createContext(startNanos, false));
        unreportedStarts.add(startNanos);
      } else {
        int count = counter.takeCount(createContext(startNanos, false));
        unreportedStarts.removeIf(start -> startNanos - start > MAX_EDGE_ANSWER_AGE_NANOS);
        assertThat(count).isLessThanOrEqualTo(unreportedStarts.size());
        unreportedStarts.clear();
        reportedCount += count;
      }
    }
    assertThat(reportedCount).isGreaterThan(2500);
  }

  private static RequestContext createContext(long startNanos, boolean isRetry) {
    return new RequestContext(
        Deadline.of(() -> 0, startNanos, SECONDS.toNanos(1)), Priority.NORMAL, isRetry);
  }
}
