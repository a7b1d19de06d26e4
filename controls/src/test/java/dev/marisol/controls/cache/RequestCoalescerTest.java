package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Threads;
import dev.marisol.controls.admission.ShedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestCoalescerTest {
  private final RequestCoalescer<Integer, String> coalescer = new RequestCoalescer<>(501);
  private final CompletableFuture<String> pendingLoad = new CompletableFuture<>();
  private final AtomicInteger loadCount = new AtomicInteger();

  @Test
  void firstCallerTimingOutAffectsNeitherTheLoadNorTheOthers() {
    joinLoad().completeExceptionally(new TimeoutException());
    List<CompletableFuture<String>> waiters = Stream.generate(this::joinLoad).limit(500).toList();

    assertThatThrownBy(joinLoad()::join).hasCauseInstanceOf(ShedException.class);
    pendingLoad.complete("seats");

    assertThat(waiters).allSatisfy(waiter -> assertThat(waiter).isCompletedWithValue("seats"));
    assertThat(loadCount).hasValue(1);
    assertThat(coalescer.getLoadCount()).isZero();
  }

  @Test
  void loadDoesNotInheritTheContextOfItsFirstCaller() {
    List<RequestContext> contexts = new ArrayList<>();
    RequestContext.DEFAULT
        .withDeadline(Deadline.after(Duration.ofMillis(50)))
        .runTask(
            () ->
                assertThat(
                        coalescer.load(
                            1,
                            () -> {
                              contexts.add(RequestContext.getCurrent());
                              return pendingLoad;
                            }))
                    .isNotDone());

    assertThat(contexts).containsExactly(RequestContext.DEFAULT);
  }

  @Test
  void failureIsSharedButNotRemembered() {
    CompletableFuture<String> thrown =
        coalescer.load(
            1,
            () -> {
              throw new IllegalStateException("the pool is closed");
            });
    List<CompletableFuture<String>> waiters = List.of(thrown, joinLoad(), joinLoad());
    pendingLoad.completeExceptionally(new TimeoutException());

    assertThat(waiters).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(coalescer.load(1, () -> CompletableFuture.completedFuture("seats")))
        .isCompletedWithValue("seats");
  }

  @Test
  void neverRunsTwoLoadsOfOneKeyAtOnce() throws Exception {
    AtomicIntegerArray activeCounts = new AtomicIntegerArray(3);

    Threads.runConcurrently(
        8,
        random -> {
          for (int call = 0; call < 5_000; call++) {
            int key = random.nextInt(activeCounts.length());
            CompletableFuture<String> result =
                coalescer.load(
                    key,
                    () -> {
                      int activeCount = activeCounts.incrementAndGet(key);
                      activeCounts.decrementAndGet(key);
                      return CompletableFuture.completedFuture(key + ":" + activeCount);
                    });
            assertThat(result.get()).isEqualTo(key + ":1");
          }
        });

    assertThat(coalescer.getLoadCount()).isZero();
  }

  private CompletableFuture<String> joinLoad() {
    return coalescer.load(
        1,
        () -> {
          loadCount.incrementAndGet();
          return pendingLoad;
        });
  }
}
