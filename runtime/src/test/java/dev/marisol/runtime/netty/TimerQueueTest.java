package dev.marisol.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  private record Task(long deadlineNanos, int sequence) implements Runnable {
    @Override
    public void run() {}
  }

  @Test
  void agreesWithASortedSetWhileTimersAreCancelledBeforeAndAfterTheyRun() {
    SplittableRandom random = new SplittableRandom(1);
    TimerQueue queue = new TimerQueue();
    TreeSet<Task> expected =
        new TreeSet<>(
            Comparator.comparingLong(Task::deadlineNanos).thenComparingInt(Task::sequence));
    List<Task> tasks = new ArrayList<>();
    List<Timer> timers = new ArrayList<>();
    for (int sequence = 0; sequence < 20_000; sequence++) {
      long nowNanos = sequence / 10;
      Task task = new Task(nowNanos + random.nextInt(100), sequence);
      expected.add(task);
      tasks.add(task);
      timers.add(queue.add(task.deadlineNanos(), task));
      int cancelledIndex = Math.max(0, sequence - random.nextInt(1000));
      timers.get(cancelledIndex).cancel();
      expected.remove(tasks.get(cancelledIndex));
      while (!expected.isEmpty() && expected.first().deadlineNanos() <= nowNanos) {
        assertThat(queue.pollDueTask(nowNanos)).isSameAs(expected.pollFirst());
      }
      assertThat(queue.pollDueTask(nowNanos)).isNull();
      assertThat(queue.getNextDeadlineNanos())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : expected.first().deadlineNanos());
    }
  }
}
