package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixedDelayQueueTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 20, 500})
  void runsEachTaskThatIsNotCancelledAtItsExactTime(long delayMicros) {
    // A simulated loop rounds its timers up to microseconds.
    long delayNanos = MICROSECONDS.toNanos(delayMicros);
    SimulatedWorld world = new SimulatedWorld(1, 0);
    EventLoop loop = world.getLoop();
    FixedDelayQueue queue = new FixedDelayQueue(loop, delayNanos);
    Map<Integer, Long> expected = new HashMap<>();
    Map<Integer, Long> actual = new HashMap<>();
    Random random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      int taskId = index;
      var task =
          new FixedDelayQueue.Task() {
            @Override
            public void run() {
              assertThat(actual.put(taskId, loop.nanoTime())).isNull();
            }
          };
      long addNanos = MICROSECONDS.toNanos(random.nextInt(10_000));
      loop.schedule(addNanos, () -> queue.add(task, loop.nanoTime()));
      if (delayNanos > 0 && random.nextBoolean()) {
        loop.schedule(addNanos + MICROSECONDS.toNanos(random.nextLong(delayMicros)), task::dequeue);
      } else {
        expected.put(taskId, loop.nanoTime() + addNanos + delayNanos);
      }
    }

    world.runUntil(() -> false, MICROSECONDS.toNanos(20_000));

    assertThat(actual).isEqualTo(expected);
  }
}
