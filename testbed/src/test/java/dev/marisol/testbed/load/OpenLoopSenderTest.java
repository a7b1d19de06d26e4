package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.testbed.scenario.KeyTables;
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

  /** Returns the lags of a sender of 10,000 requests/s that gets no turn until its period ends. */
  private static List<Long> sendBacklog(long durationNanos) {
    Scenario scenario = ScenarioDocument.parse("workload: {rate: 10000}", "test").resolve();
    SimulatedWorld world = new SimulatedWorld(1, 0);
    long originNanos = world.nanoTime() - durationNanos;
    List<Long> lagsNanos = new ArrayList<>();
    OpenLoopSender sender =
        new OpenLoopSender(
            world.getLoop(),
            new ArrivalStream(
                scenario, new KeyTables(scenario), OfferedLoad.fromScenario(scenario), 1),
            arrival -> true,
            originNanos,
            arrival -> lagsNanos.add(world.nanoTime() - originNanos - arrival.timeNanos()));
    AtomicBoolean hasEnded = new AtomicBoolean();
    sender.stopAfter(durationNanos, () -> hasEnded.set(true));
    sender.start();

    assertThat(world.runUntil(hasEnded::get, SECOND)).isTrue();
    return lagsNanos;
  }
}
