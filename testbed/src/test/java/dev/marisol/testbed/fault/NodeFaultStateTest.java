package dev.marisol.testbed.fault;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.simulated.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeFaultStateTest {
  /** The start would put a second process on the new machine's directory, after erasing it. */
  @Test
  void repairDropsTheOperationsThatWaitBehindAKill() {
    SimulatedWorld world = new SimulatedWorld(1, 0);
    FakeCluster cluster = new FakeCluster(world.getLoop());
    NodeFaultState state = new NodeFaultState(0, false, world.getLoop(), cluster);
    CompletableFuture<Void> restarted =
        CompletableFuture.allOf(state.killNode(DiskImage.EMPTY), state.startNode());

    CompletableFuture<Void> replaced = state.replaceMachine();
    world.runFor(SECONDS.toNanos(2));

    assertThat(cluster.operations).containsExactly("kill 0");
    assertThat(List.of(restarted, replaced)).allMatch(CompletableFuture::isDone);
    assertThat(state.isRunning()).isTrue();
    assertThat(state.getLastDamageNanos()).isNegative();
  }
}
