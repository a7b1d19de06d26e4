package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.marisol.controls.RequestContext;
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
          delaysNanos.add(createRequest().serverQueueNanos());
          delaysNanos.add(createRequest().serverQueueNanos());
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

    assertThat(createRequest().serverQueueNanos()).isZero();
  }

  @Test
  void reportsAFullServerForItsLastTenthOfThreads() {
    List<Boolean> results = new ArrayList<>();
    runNestedTasks(ServerQueueTimer.wrapExecutor(Runnable::run, 10), results);

    assertThat(results.indexOf(true)).isEqualTo(9);
  }

  private static void runNestedTasks(Executor nestingExecutor, List<Boolean> results) {
    nestingExecutor.execute(
        () -> {
          results.add(createRequest().isServerFull());
          if (results.size() < 10) {
            runNestedTasks(nestingExecutor, results);
          }
        });
  }

  private static AdmissionRequest createRequest() {
    return ServerQueueTimer.createRequest(RequestContext.DEFAULT, "");
  }
}
