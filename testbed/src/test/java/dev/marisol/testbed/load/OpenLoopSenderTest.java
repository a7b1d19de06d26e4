package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OpenLoopSenderTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void dropsALongBacklogAtTheEndAfterRecordingItsLag() {
    List<Long> lagsNanos = sendBacklog(60 * SECOND);

    assertThat(lagsNanos).isNotEmpty().hasSizeLessThan(1000);
    assertThat(lagsNanos.get(lagsNanos.size() - 1)).isGreaterThan(SECOND);
  }

  @Test
  void sendsEveryArrivalOfAShortBacklog() {
    assertThat(sendBacklog(SECOND * 9 / 10)).hasSizeBetween(8500, 9500);
  }

  @Test
  void sendsMoreThanOneBatchBetweenTwoScheduledPolls() {
    SimulatedWorld world = new SimulatedWorld(1, 0);

    assertThat(sendBacklog(world, new SlowPollingLoop(world.getLoop()), SECOND * 9 / 10))
        .hasSizeBetween(8500, 9500)
        .allMatch(lagNanos -> lagNanos <= SECOND);
  }

  /** As a real loop that is busy, it runs timers only at its next scheduled poll. */
  private record SlowPollingLoop(EventLoop loop) implements EventLoop {
    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos + SECOND / 20, task);
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void executeAfterPoll(Runnable task) {
      loop.executeAfterPoll(task);
    }

    @Override
    public long getLagNanos() {
      return 0;
    }

    @Override
    public long getBusyNanos() {
      return 0;
    }
  }

  /** Returns the lags of a sender of 10,000 requests/s that gets no turn until its period ends. */
  private static List<Long> sendBacklog(long durationNanos) {
    SimulatedWorld world = new SimulatedWorld(1, 0);
    return sendBacklog(world, world.getLoop(), durationNanos);
  }

  private static List<Long> sendBacklog(SimulatedWorld world, EventLoop loop, long durationNanos) {
    Scenario scenario = ScenarioDocument.parse("workload: {rate: 10000}", "test").resolve();
    long originNanos = world.nanoTime() - durationNanos;
    List<Long> lagsNanos = new ArrayList<>();
    OpenLoopSender sender =
        new OpenLoopSender(
            loop,
            new ArrivalStream(
                new ArrivalSources(scenario, KeyPartition.ALL_KEYS, LoopShare.ALL_REQUESTS),
                OfferedLoad.fromScenario(scenario),
                1),
            originNanos,
            arrival -> lagsNanos.add(world.nanoTime() - originNanos - arrival.timeNanos()));
    AtomicBoolean hasEnded = new AtomicBoolean();
    sender.stopAfter(durationNanos, () -> hasEnded.set(true));
    sender.start();

    assertThat(world.runUntil(hasEnded::get, SECOND)).isTrue();
    return lagsNanos;
  }
}
