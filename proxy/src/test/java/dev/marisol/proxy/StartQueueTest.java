package dev.marisol.proxy;

import static dev.marisol.proxy.StartQueue.MIN_BATCH_SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartQueueTest {
  private final StartQueue queue = new StartQueue(SECONDS.toNanos(1), 0);
  private final List<Integer> startedIds = new ArrayList<>();
  private final Set<Integer> abortedIds = new HashSet<>();
  private long nowNanos;
  private int nextId;

  @Test
  void startsOneBatchInEachIterationInOrderOfArrival() {
    submitRequests(3 * MIN_BATCH_SIZE, /* isCritical= */ false);
    assertThat(startedIds).isEqualTo(listIds(0, MIN_BATCH_SIZE));

    assertThat(endIteration(2)).isTrue();
    submitRequests(1, /* isCritical= */ false);
    queue.startBatch();
    assertThat(startedIds).isEqualTo(listIds(0, 2 * MIN_BATCH_SIZE));
    assertThat(queue.getDelayNanos()).isEqualTo(MILLISECONDS.toNanos(2));

    while (endIteration(2)) {
      queue.startBatch();
    }
    assertThat(startedIds).isEqualTo(listIds(0, nextId));
    assertThat(queue.getDelayNanos()).isZero();
  }

  @Test
  void aCriticalRequestPassesTheQueue() {
    submitRequests(2 * MIN_BATCH_SIZE, /* isCritical= */ false);
    submitRequests(1, /* isCritical= */ true);

    assertThat(startedIds).hasSize(MIN_BATCH_SIZE + 1).endsWith(nextId - 1);
  }

  @Test
  void aRequestWhoseClientLeftIsNeitherStartedNorCounted() {
    submitRequests(3 * MIN_BATCH_SIZE, /* isCritical= */ false);
    abortedIds.addAll(listIds(MIN_BATCH_SIZE, 2 * MIN_BATCH_SIZE));
    startedIds.clear();

    endIteration(2);
    queue.startBatch();

    assertThat(startedIds).isEqualTo(listIds(2 * MIN_BATCH_SIZE, nextId));
  }

  @Test
  void otherWorkThatLengthensIterationsDoesNotDelayRequests() {
    for (int index = 0; index < 10; index++) {
      assertThat(endIteration(100)).isFalse();
      submitRequests(300, /* isCritical= */ false);
    }

    assertThat(startedIds).hasSize(nextId);
  }

  @Test
  void aLongQueueServesNewRequestsAtOnceAndStillAdvances() {
    while (queue.getDelayNanos() < MILLISECONDS.toNanos(500)) {
      submitRequests(1000, /* isCritical= */ false);
      endIteration(10);
    }
    int oldestId = startedIds.size();
    startedIds.clear();

    queue.startBatch();

    assertThat(startedIds).contains(oldestId, nextId - 1);
    assertThat(startedIds.stream().filter(id -> id > nextId / 2).count())
        .isGreaterThan(2L * startedIds.size() / 3);
  }

  private boolean endIteration(int durationMillis) {
    nowNanos += MILLISECONDS.toNanos(durationMillis);
    return queue.endIteration(nowNanos);
  }

  private void submitRequests(int count, boolean isCritical) {
    long submissionNanos = nowNanos;
    for (int index = 0; index < count; index++) {
      int id = nextId++;
      queue.submitEntry(
          new StartQueue.Entry() {
            @Override
            public long getSubmissionNanos() {
              return submissionNanos;
            }

            @Override
            public boolean hasClient() {
              return !abortedIds.contains(id);
            }

            @Override
            public void startNow() {
              startedIds.add(id);
            }
          },
          isCritical);
    }
  }

  private static List<Integer> listIds(int firstId, int endId) {
    return IntStream.range(firstId, endId).boxed().toList();
  }
}
