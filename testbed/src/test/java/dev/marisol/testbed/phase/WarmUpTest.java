package dev.marisol.testbed.phase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.FakeCluster;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.load.WarmUpLoad.Riders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final int GATEWAY = 0;
  private static final int BOOKING_NODE = 1;
  private static final WarmUpStep STEP = new WarmUpStep(1, 1, Duration.ofSeconds(1));

  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final EventLoop loop = world.getLoop();
  private final FakeCluster cluster = new FakeCluster(loop);
  private final List<Long> passStartNanos = new ArrayList<>();

  @Test
  void onlyTheLastStepWaitsForOpenAttempts() {
    long openNanos = SECONDS.toNanos(10);

    waitForWarmUp(startWarmUp(List.of(STEP, STEP, STEP), openNanos));

    assertThat(passStartNanos.get(2)).isBetween(SECONDS.toNanos(2), MILLISECONDS.toNanos(2500));
    assertThat(loop.nanoTime()).isGreaterThan(passStartNanos.get(2) + openNanos);
  }

  @Test
  void collapseEndsWithFailingRequestsUntilTheChainIsIdle() {
    WarmUpLoad load = new WarmUpLoad(1, SECONDS.toNanos(2), Riders.COLLAPSING);
    CompletableFuture<Void> warmUp =
        startWarmUp(List.of(new WarmUpStep(load, 10, () -> false), STEP), 0);

    assertConditionsAt(1900, NodeConditions.ofSlowdown(10));
    assertConditionsAt(2500, NodeConditions.ofErrors(1));
    assertConditionsAt(2900, NodeConditions.HEALTHY);
    waitForWarmUp(warmUp);
  }

  @Test
  void entriesExpireOnlyBeforeAStepWithRoomForTheRefills() {
    Duration duration = Duration.ofSeconds(1);

    waitForWarmUp(
        startWarmUp(
            List.of(
                new WarmUpStep(0.3, 0.02, duration),
                new WarmUpStep(1, 0.02, duration),
                new WarmUpStep(0.1, 1, duration)),
            0));

    assertThat(cluster.operations.stream().filter(name -> name.startsWith("expire entries")))
        .containsExactly("expire entries 0", "expire entries 1", "expire entries 2");
  }

  private void assertConditionsAt(long millis, NodeConditions expected) {
    long timeNanos = MILLISECONDS.toNanos(millis);
    loop.schedule(timeNanos - loop.nanoTime(), () -> {});
    assertThat(world.runUntil(() -> loop.nanoTime() >= timeNanos, timeNanos + 1)).isTrue();
    assertThat(List.of(cluster.getConditions(GATEWAY), cluster.getConditions(BOOKING_NODE)))
        .containsOnly(expected);
  }

  private void waitForWarmUp(CompletableFuture<Void> warmUp) {
    assertThat(world.runUntil(warmUp::isDone, SECONDS.toNanos(100))).isTrue();
    warmUp.join();
  }

  /** The attempts of each pass stay open for {@code openNanos} after its arrivals. */
  private CompletableFuture<Void> startWarmUp(List<WarmUpStep> steps, long openNanos) {
    RunContext context =
        new RunContext(
            loop, new FakeLoad(openNanos), HostGroup.SINGLE_HOST, new RunRecorder(loop, e -> {}));
    NodeBroadcast nodes = new NodeBroadcast(new Topology(1, 1, 1, 1, 1), cluster, node -> true);
    return new WarmUp(context, cluster, nodes, new QueueDrain(context, node -> true))
        .runSteps(steps);
  }

  private final class FakeLoad implements LoadControl {
    private final long openNanos;

    FakeLoad(long openNanos) {
      this.openNanos = openNanos;
    }

    @Override
    public void warmUp(WarmUpLoad load, Runnable onFinished) {
      passStartNanos.add(loop.nanoTime());
      loop.schedule(load.durationNanos() + openNanos, onFinished);
    }

    @Override
    public void startMeasuring(long originNanos) {}

    @Override
    public void setMembership(ChainMembership membership) {}

    @Override
    public LoadCounts getCounts() {
      return LoadCounts.NONE;
    }

    @Override
    public void endMeasurementAt(long endNanos, Runnable onDecided) {}

    @Override
    public void stopAt(long endNanos, Runnable onFinished) {}

    @Override
    public void readBack(Runnable onDone) {}
  }
}
