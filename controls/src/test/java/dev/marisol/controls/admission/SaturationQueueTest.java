package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A model of a proxy's event loop. Of the cost of an answer, reading takes 25%, forwarding 20% and
 * the reply, one iteration later, 55%. Writing a refusal takes 15%.
 */
class SaturationQueueTest {
  private static final long POLL_NANOS = 100_000;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long DURATION_NANOS = SECONDS.toNanos(4);
  private static final double REFUSAL_COST = 0.4;

  private final Queue<Runnable> nextIterationTasks = new ArrayDeque<>();
  private long nowNanos;
  private long lagNanos;
  private final SaturationQueue queue =
      new SaturationQueue(
          () -> nowNanos, () -> lagNanos, nextIterationTasks::add, QueueDelayLimit.DEFAULT);
  private long costNanos;
  private long answerCount;
  private long refusalCount;
  private long slowestAnswerNanos;
  private long slowestRefusalNanos;

  @ParameterizedTest
  @CsvSource({"5, 1.05", "5, 1.5", "2, 1.5", "40, 1.2", "40, 1.5"})
  void refusesPromptlyAndUsesTheRemainingTimeForAnswers(int costMicros, double load) {
    runLoop(costMicros, load, 0);

    assertThat(slowestRefusalNanos).isBetween(1L, MILLISECONDS.toNanos(50));
    assertThat(slowestAnswerNanos).isLessThan(TIMEOUT_NANOS / 2);
    double bestGoodput = (1 - load * REFUSAL_COST) / (1 - REFUSAL_COST);
    assertThat(getGoodput()).isGreaterThan(0.9 * bestGoodput);
  }

  @ParameterizedTest
  @CsvSource({"0.9, 0", "0.8, 80", "0.2, 500"})
  void servesTheBacklogOfAStall(double load, long stallMillis) {
    runLoop(5, load, stallMillis);

    assertThat(refusalCount).isZero();
    assertThat(getGoodput()).isGreaterThan(0.99 * load);
  }

  @Test
  void servesFreshRequestsBeforeTheBacklogOfAStall() {
    List<String> served = new ArrayList<>();
    nowNanos = MILLISECONDS.toNanos(200);
    queue.tryEnqueue(Deadline.of(() -> nowNanos, 0, TIMEOUT_NANOS), () -> served.add("old"));
    queue.tryEnqueue(
        Deadline.of(() -> nowNanos, nowNanos, TIMEOUT_NANOS), () -> served.add("fresh"));
    nextIterationTasks.remove().run();

    assertThat(served).containsExactly("fresh", "old");
  }

  private double getGoodput() {
    return (double) (answerCount * costNanos) / DURATION_NANOS;
  }

  private void runLoop(int costMicros, double load, long stallMillis) {
    costNanos = costMicros * 1000L;
    long arrivalNanos = 0;
    long pollNanos = 0;
    nowNanos = MILLISECONDS.toNanos(stallMillis);
    while (nowNanos < DURATION_NANOS) {
      lagNanos = nowNanos - pollNanos;
      pollNanos = nowNanos;
      nowNanos += POLL_NANOS;
      int taskCount = nextIterationTasks.size();
      long oldestRefusedNanos = Long.MAX_VALUE;
      for (; arrivalNanos <= pollNanos; arrivalNanos += Math.round((double) costNanos / load)) {
        if (!readRequest(Deadline.of(() -> nowNanos, arrivalNanos, TIMEOUT_NANOS))) {
          nowNanos += costNanos * 15 / 100;
          refusalCount++;
          oldestRefusedNanos = Math.min(oldestRefusedNanos, arrivalNanos);
        }
      }
      for (; taskCount > 0; taskCount--) {
        nextIterationTasks.remove().run();
      }
      slowestRefusalNanos = Math.max(slowestRefusalNanos, nowNanos - oldestRefusedNanos);
    }
  }

  private boolean readRequest(Deadline deadline) {
    nowNanos += costNanos * 25 / 100;
    if (queue.isSaturated()) {
      return queue.tryEnqueue(deadline, () -> forwardRequest(deadline));
    }
    forwardRequest(deadline);
    return true;
  }

  private void forwardRequest(Deadline deadline) {
    nowNanos += costNanos * 20 / 100;
    nextIterationTasks.add(
        () -> {
          nowNanos += costNanos * 55 / 100;
          answerCount++;
          slowestAnswerNanos = Math.max(slowestAnswerNanos, deadline.getElapsedNanos());
        });
  }
}
