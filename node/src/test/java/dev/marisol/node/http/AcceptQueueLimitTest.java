package dev.marisol.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AcceptQueueLimitTest {
  private static final long LAG_NANOS = 1000;

  private final LaggingLoop loop = new LaggingLoop();
  private final List<Integer> lengths = new ArrayList<>();

  @Test
  void halvesTheQueueWhileAcceptsAreLateAndThenRestoresIt() {
    var limit = new AcceptQueueLimit(loop, () -> LAG_NANOS - 1, lengths::add);
    for (int period = 0; period < 13; period++) {
      limit.recordAccept();
      limit.recordAccept();
      loop.tasks.remove().run();
    }
    assertThat(lengths).startsWith(2048, 1024).endsWith(2, 1, 1);
    while (!loop.tasks.isEmpty()) {
      loop.tasks.remove().run();
    }
    assertThat(lengths).hasSize(25).endsWith(2048, 4096);
  }

  @Test
  void leavesTheQueueAloneWithinTheAllowedLag() {
    new AcceptQueueLimit(loop, () -> LAG_NANOS, lengths::add).recordAccept();
    assertThat(loop.tasks).isEmpty();
  }

  private static final class LaggingLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void executeAfterPoll(Runnable task) {
      tasks.add(task);
    }

    @Override
    public long getLagNanos() {
      return LAG_NANOS;
    }

    @Override
    public boolean hasUnreadInput() {
      return false;
    }

    @Override
    public long getBusyNanos() {
      return 0;
    }
  }
}
