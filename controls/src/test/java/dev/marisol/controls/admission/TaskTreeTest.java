package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks on real threads that submit further tasks, all inside one gate. */
@Timeout(120)
@Tag("slow")
class TaskTreeTest {
  /** Below the gate's longest wait, which would end a deadlock. */
  private static final int TIMEOUT_SECONDS = 20;

  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final Executor executor = RequestContext.wrapExecutor(pool);
  private final Queue<Future<?>> unfinishedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger workingCount = new AtomicInteger();
  private final AtomicInteger maxWorkingCount = new AtomicInteger();
  private WorkerGate gate = new WorkerGate(1);

  @AfterEach
  void stopThreads() {
    pool.shutdownNow();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomTreesNeitherDeadlockNorExceedAFixedLimitNorKeepAPermit(int seed) throws Exception {
    int limit = 1 + seed % 3;
    gate =
        WorkerGate.builder().limit(ConcurrencyLimit.ofFixed(limit)).maxWaitingCount(1000).build();
    for (int index = 0; index < 2 * limit; index++) {
      var unused = submitTree(new Random(100L * seed + index).nextLong(), 4);
    }

    awaitAllTasks();

    assertThat(maxWorkingCount).hasValueBetween(1, limit);
    Threads.waitUntil(() -> gate.getRunningCount() + gate.getWaitingCount() == 0);
  }

  /** Each node may skip the gate, submit before or after entering it, and wait for its children. */
  private Future<?> submitTree(long seed, int height) {
    return submitTask(
        () -> {
          Random random = new Random(seed);
          List<Future<?>> children = new ArrayList<>();
          Runnable submitter =
              () -> {
                if (height > 0 && random.nextInt(3) > 0) {
                  children.add(submitTree(random.nextLong(), height - 1));
                }
              };
          submitter.run();
          boolean isGated = random.nextInt(5) > 0;
          try (Permit unused = isGated ? gate.acquireOrThrow() : UntrackedPermit.GRANTED) {
            submitter.run();
            if (isGated) {
              runWork(() -> sleepMillis(random.nextInt(3)));
            }
            for (Future<?> child : random.nextInt(3) > 0 ? children : List.<Future<?>>of()) {
              try (RequestContext.Scope unusedLoan = CurrentPermit.lend()) {
                child.get();
              }
            }
          } catch (ShedException predictedDelay) {
            return false;
          }
          return true;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void tasksThatWaitForEachOtherFiveLevelsDeepDoNotDeadlock(int maxLimit) throws Exception {
    gate = WorkerGate.builder().limit(new ConcurrencyLimit(1, 1, maxLimit)).build();

    assertThat(submitNestedTasks(5).get(TIMEOUT_SECONDS, SECONDS)).isEqualTo(5);
  }

  private Future<Integer> submitNestedTasks(int depth) {
    return submitTask(
        () -> gate.runCall(() -> depth == 0 ? 0 : 1 + submitNestedTasks(depth - 1).get()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"future", "latch", "fork-join", "thread", "inline"})
  void holderLendsItsWorkerInEveryKindOfWait(String kind) throws Exception {
    FutureTask<Integer> inner = new FutureTask<>(() -> gate.runCall(gate::getRunningCount));
    var unused =
        submitTask(
            () ->
                gate.runCall(
                    () -> {
                      runAndWait(kind, inner);
                      return true;
                    }));

    awaitAllTasks();

    assertThat(inner.get()).isOne();
  }

  private void runAndWait(String kind, Runnable task) throws InterruptedException {
    switch (kind) {
      case "future" -> CompletableFuture.runAsync(task, executor).join();
      case "latch" -> {
        CountDownLatch latch = new CountDownLatch(1);
        var unused = CompletableFuture.runAsync(task, executor).thenRun(latch::countDown);
        assertThat(latch.await(TIMEOUT_SECONDS, SECONDS)).isTrue();
      }
      case "fork-join" -> {
        ForkJoinTask<?> adapted = ForkJoinTask.adapt(task);
        executor.execute(adapted::invoke);
        adapted.join();
      }
      case "thread" -> {
        List<Runnable> wrapped = new ArrayList<>();
        RequestContext.wrapExecutor(wrapped::add).execute(task);
        Thread thread = new Thread(wrapped.get(0));
        thread.start();
        thread.join();
      }
      default -> RequestContext.wrapExecutor(Runnable::run).execute(task);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sleep", "spin", "timed-join", "lock", "monitor"})
  void holdersWhoseWaitLooksLikeWorkDoNotDeadlockAFixedGate(String kind) throws Exception {
    gate = new WorkerGate(2);
    CountDownLatch fullGate = new CountDownLatch(2);
    for (int index = 0; index < 2; index++) {
      var unused =
          submitTask(
              () ->
                  gate.runCall(
                      () -> {
                        fullGate.countDown();
                        fullGate.await();
                        runAndWaitUnseen(kind);
                        return true;
                      }));
    }

    awaitAllTasks();

    Threads.waitUntil(() -> gate.getRunningCount() + gate.getWaitingCount() == 0);
  }

  /** Submits a task that enters the gate, and waits for it without parking on a future. */
  private void runAndWaitUnseen(String kind) throws InterruptedException {
    Lock lock = new ReentrantLock();
    Object monitor = new Object();
    AtomicBoolean hasLocks = new AtomicBoolean();
    Future<?> task =
        submitTask(
            () -> {
              lock.lock();
              try {
                synchronized (monitor) {
                  hasLocks.set(true);
                  return gate.runCall(() -> true);
                }
              } finally {
                lock.unlock();
              }
            });
    while (!task.isDone() && !Thread.currentThread().isInterrupted()) {
      switch (hasLocks.get() ? kind : "spin") {
        case "sleep" -> Thread.sleep(5);
        case "timed-join" -> Thread.currentThread().join(5);
        case "lock" -> {
          lock.lockInterruptibly();
          lock.unlock();
        }
        case "monitor" -> {
          synchronized (monitor) {
            hasLocks.set(false);
          }
        }
        default -> Thread.onSpinWait();
      }
    }
  }

  @Test
  void chainWhoseTasksWorkBesideTheirSuccessorsStaysWithinAFixedLimit() throws Exception {
    submitChain(10, () -> sleepMillis(10));

    awaitAllTasks();

    assertThat(maxWorkingCount).hasValue(1);
  }

  @Test
  @ExpectedToFail(
      value = "A wait for a remote call's future looks like a wait for the task",
      withExceptions = AssertionError.class)
  void holderThatWaitsForAnotherFutureStaysWithinAFixedLimit() throws Exception {
    CountDownLatch overlap = new CountDownLatch(2);
    submitChain(
        2,
        () -> {
          overlap.countDown();
          return overlap.await(TIMEOUT_SECONDS / 4, SECONDS);
        });

    awaitAllTasks();

    assertThat(maxWorkingCount).hasValue(1);
  }

  private void submitChain(int length, Callable<?> work) {
    if (length > 0) {
      var unused =
          submitTask(
              () ->
                  gate.runCall(
                      () -> {
                        submitChain(length - 1, work);
                        runWork(work);
                        return true;
                      }));
    }
  }

  private <T> Future<T> submitTask(Callable<T> body) {
    FutureTask<T> task = new FutureTask<>(body);
    unfinishedTasks.add(task);
    executor.execute(task);
    return task;
  }

  private void runWork(Callable<?> work) throws Exception {
    maxWorkingCount.accumulateAndGet(workingCount.incrementAndGet(), Math::max);
    work.call();
    workingCount.decrementAndGet();
  }

  private static int sleepMillis(int millis) throws InterruptedException {
    Thread.sleep(millis);
    return millis;
  }

  private void awaitAllTasks() throws Exception {
    while (!unfinishedTasks.isEmpty()) {
      unfinishedTasks.remove().get(TIMEOUT_SECONDS, SECONDS);
    }
  }
}
