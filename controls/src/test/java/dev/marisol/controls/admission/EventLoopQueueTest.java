package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the queue on a model of a loop with one socket, which can answer 50,000 requests/s. */
class EventLoopQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final int CAPACITY = 50_000;
  private static final long EARLY_REFUSAL_NANOS = 400;
  private static final long DECODE_NANOS = 8000;
  private static final long ANSWER_NANOS = 12_000;

  private final Queue<Long> socket = new ArrayDeque<>();
  private final Queue<Runnable> tasksAfterPoll = new ArrayDeque<>();
  private long nowNanos;
  private long lagNanos;
  private int socketReadCount = 1;
  private double cpuShare = 1;
  private long sleptNanos;
  private final EventLoopQueue queue =
      new EventLoopQueue(new ModelLoop(), QueueDelayLimit.DEFAULT, Long.MAX_VALUE);
  private long nextArrivalNanos;
  private int readCount;
  private int answerCount;
  private int refusalCount;
  private int criticalRefusalCount;
  private long maxRefusalNanos;

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void keepsItsGoodputAndRefusesOnlyReadsInTime(int overloadFactor) {
    offerLoad(overloadFactor * CAPACITY, 2 * SECOND);
    answerCount = 0;
    maxRefusalNanos = 0;
    offerLoad(overloadFactor * CAPACITY, 2 * SECOND);

    assertThat(answerCount).isGreaterThan((int) (0.85 * 2 * CAPACITY));
    assertThat(maxRefusalNanos).isBetween(1L, 50 * MILLISECOND);
    assertThat(criticalRefusalCount).isZero();
  }

  @Test
  void shortensAQueueThatDoesNotDrainAndRestoresItsLimitAfterwards() {
    offerLoad(2 * CAPACITY, 3 * SECOND);

    assertThat(queue.getBacklogNanos()).isBetween(30 * MILLISECOND, 80 * MILLISECOND);
    assertThat(queue.tryReserveSlot(/* isRetry= */ true)).isFalse();

    offerLoad(CAPACITY / 2, SECOND);
    refusalCount = 0;
    pauseLoop(300 * MILLISECOND);
    offerLoad(CAPACITY / 2, SECOND);

    assertThat(refusalCount).isZero();
  }

  @Test
  void retriesLeaveRoomForFirstAttemptsWhereTheLengthIsTheLimit() {
    lagNanos = SECOND;

    assertThat(fillQueue(RequestContext.DEFAULT.asRetry()))
        .isEqualTo(EventLoopQueue.MAX_LENGTH / 2);
    assertThat(fillQueue()).isEqualTo(EventLoopQueue.MAX_LENGTH / 2);
  }

  /** The model sleeps after each iteration for as long as its share of the CPU requires. */
  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.1, 0.5})
  void fitsItsSlicesToItsShareOfTheCpu(double share) {
    cpuShare = share;
    int capacity = (int) (share * CAPACITY);
    offerLoad(3 * capacity, 4 * SECOND);
    answerCount = 0;
    maxRefusalNanos = 0;
    offerLoad(3 * capacity, 2 * SECOND);

    assertThat(answerCount).isGreaterThan((int) (0.8 * 2 * capacity));
    assertThat(maxRefusalNanos).isBetween(1L, 50 * MILLISECOND);
  }

  @Test
  void servesWhatOnePollHasReadFromThousandsOfSockets() {
    runFirstSlice(/* socketCount= */ 2000, /* taskCount= */ 2000);

    assertThat(answerCount).isEqualTo(2000);
  }

  /** See journal/late-refusals-after-long-slices.md. */
  @Test
  void refusesInTimeWithAFewHundredSockets() {
    socketReadCount = 200;

    keepsItsGoodputAndRefusesOnlyReadsInTime(5);
  }

  private void runFirstSlice(int socketCount, int taskCount) {
    socketReadCount = socketCount;
    lagNanos = 100 * MILLISECOND;
    for (int index = 0; index < taskCount; index++) {
      queue.tryEnqueue(
          RequestContext.DEFAULT,
          () -> {
            nowNanos += ANSWER_NANOS;
            answerCount++;
          });
    }

    tasksAfterPoll.remove().run();
  }

  @Test
  void servesTheBacklogOfAShortPauseInFull() {
    offerLoad(CAPACITY / 2, SECOND);
    nowNanos += 100 * MILLISECOND;
    lagNanos = 100 * MILLISECOND;
    offerLoad(CAPACITY / 2, SECOND);

    assertThat(refusalCount).isZero();
    assertThat(answerCount).isEqualTo(readCount);
    assertThat(queue.isSaturated()).isFalse();
  }

  /** See journal/steal-time.md. */
  @Test
  void servesInFullAlthoughASecondPauseInterruptsTheBacklogOfTheFirst() {
    offerLoad(CAPACITY / 2, SECOND);
    for (int count = 0; count < 3; count++) {
      pauseLoop(100 * MILLISECOND);
      offerLoad(CAPACITY / 2, SECOND);
    }
    pauseLoop(30 * MILLISECOND);
    offerLoad(CAPACITY / 2, 8 * MILLISECOND);
    pauseLoop(80 * MILLISECOND);
    offerLoad(CAPACITY / 2, SECOND);

    assertThat(refusalCount).isZero();
  }

  private void pauseLoop(long durationNanos) {
    nowNanos += durationNanos;
    lagNanos = durationNanos;
  }

  @Test
  void recoversFromASocketFullOfExpiredRequestsUnderMoreLoadThanItCanDecode() {
    nowNanos += 2 * SECOND;
    lagNanos = 2 * SECOND;
    offerLoad(4 * CAPACITY, 3 * SECOND);
    answerCount = 0;
    offerLoad(4 * CAPACITY, SECOND);

    assertThat(answerCount).isGreaterThan((int) (0.85 * CAPACITY));
  }

  @Test
  void staysShortFromAnOverflowUntilItHasDrained() {
    lagNanos = SECOND;
    assertThat(fillQueue()).isEqualTo(EventLoopQueue.MAX_LENGTH);
    assertThat(queue.tryReserveSlot(false)).isFalse();

    while (!queue.tryReserveSlot(false)) {
      tasksAfterPoll.remove().run();
    }
    int length = EventLoopQueue.MAX_LENGTH - answerCount + fillQueue();
    assertThat(length).isEqualTo(EventLoopQueue.MAX_LENGTH_AFTER_OVERFLOW);

    while (!tasksAfterPoll.isEmpty()) {
      tasksAfterPoll.remove().run();
    }
    assertThat(fillQueue()).isEqualTo(EventLoopQueue.MAX_LENGTH);
  }

  private int fillQueue() {
    return fillQueue(RequestContext.DEFAULT);
  }

  /** Returns the number of admitted tasks. Each takes 1 microsecond, so no time limit applies. */
  private int fillQueue(RequestContext context) {
    Runnable task =
        () -> {
          nowNanos += 1000;
          answerCount++;
        };
    int admittedCount = 0;
    while (queue.tryEnqueue(context, task)) {
      admittedCount++;
    }
    return admittedCount;
  }

  private void offerLoad(int rate, long durationNanos) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      long startNanos = nowNanos;
      for (; nextArrivalNanos <= nowNanos; nextArrivalNanos += SECOND / rate) {
        socket.add(nextArrivalNanos);
      }
      int taskCount = tasksAfterPoll.size();
      for (int index = 0; index < 1024 && !socket.isEmpty(); index++) {
        readRequest(socket.remove(), ++readCount % 100 == 0);
      }
      for (; taskCount > 0; taskCount--) {
        tasksAfterPoll.remove().run();
      }
      nowNanos += 10_000;
      long sleepNanos = (long) ((1 / cpuShare - 1) * (double) (nowNanos - startNanos));
      sleptNanos += sleepNanos;
      nowNanos += sleepNanos;
      lagNanos = (socket.isEmpty() ? 0 : lagNanos) + nowNanos - startNanos;
    }
  }

  private void readRequest(long arrivalNanos, boolean isCritical) {
    if (!isCritical && !queue.tryReserveSlot(false)) {
      nowNanos += EARLY_REFUSAL_NANOS;
      recordRefusal(arrivalNanos);
      return;
    }
    nowNanos += DECODE_NANOS;
    Deadline deadline = Deadline.of(() -> nowNanos, arrivalNanos, SECOND);
    Runnable task =
        () -> {
          nowNanos += deadline.isExpired() ? 0 : ANSWER_NANOS;
          answerCount += deadline.isExpired() ? 0 : 1;
        };
    Priority priority = isCritical ? Priority.CRITICAL : Priority.NORMAL;
    if (!queue.isSaturated()) {
      task.run();
    } else if (!queue.tryEnqueue(new RequestContext(deadline, priority, false), task)) {
      criticalRefusalCount += isCritical ? 1 : 0;
      recordRefusal(arrivalNanos);
    }
  }

  private void recordRefusal(long arrivalNanos) {
    refusalCount++;
    maxRefusalNanos = Math.max(maxRefusalNanos, nowNanos - arrivalNanos);
  }

  private final class ModelLoop implements LoopState {
    @Override
    public long readClock() {
      return nowNanos;
    }

    @Override
    public void executeAfterPoll(Runnable task) {
      tasksAfterPoll.add(task);
    }

    @Override
    public long getLagNanos() {
      return lagNanos;
    }

    @Override
    public boolean hasUnreadInput() {
      return !socket.isEmpty();
    }

    @Override
    public long getBusyNanos() {
      return nowNanos - sleptNanos;
    }

    @Override
    public int getSocketReadCount() {
      return socketReadCount;
    }

    @Override
    public double getCpuShare() {
      return cpuShare;
    }
  }
}
