package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ServerQueueTimerTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Executor executor = ServerQueueTimer.wrapExecutor(tasks::add);

  @Test
  void reportsTheTimeFromSubmissionToStartOnce() throws InterruptedException {
    List<Long> delaysNanos = new ArrayList<>();
    long beforeSubmitNanos = System.nanoTime();
    executor.execute(
        () -> {
          delaysNanos.add(ServerQueueTimer.takeDelayNanos());
          delaysNanos.add(ServerQueueTimer.takeDelayNanos());
        });
    long afterSubmitNanos = System.nanoTime();
    Thread.sleep(5);
    long minDelayNanos = System.nanoTime() - afterSubmitNanos;

    tasks.remove().run();

    assertThat(delaysNanos.get(0)).isBetween(minDelayNanos, System.nanoTime() - beforeSubmitNanos);
    assertThat(delaysNanos.get(1)).isZero();
  }

  @Test
  void clearsTheDelayOfATaskThatThrows() throws InterruptedException {
    executor.execute(
        () -> {
          throw new IllegalStateException("planned failure");
        });
    Thread.sleep(1);

    assertThatIllegalStateException().isThrownBy(tasks.remove()::run);

    assertThat(ServerQueueTimer.takeDelayNanos()).isZero();
  }
}
