package dev.marisol.testbed.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.TierMembers;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The cache tier starts with 3 nodes, and has slots for 8. */
class ClusterScalerTest {
  private static final Scenario SCENARIO =
      ScenarioDocument.parse(
              """
              topology: {cache_nodes: 3}
              actions: [{at: 1s, type: scale, target: cache, count: 8}]
              """,
              "test")
          .resolve();
  private static final List<Integer> SLOTS = SCENARIO.topology().listSlots(Tier.CACHE);

  @Property(seed = "1", tries = 300)
  void overlappingChangesFinishAndGiveKeysOnlyToRunningNodes(
      @ForAll long seed, @ForAll boolean startsSlowly) {
    SplittableRandom random = new SplittableRandom(seed);
    Host host = new Host(startsSlowly ? ControlSet.ON : ControlSet.OFF, Set.of());
    List<CompletableFuture<Void>> changes = new ArrayList<>();
    int lastCount = 3;
    for (int change = 0; change < 10; change++) {
      if (random.nextBoolean()) {
        lastCount = random.nextInt(2, SLOTS.size() + 1);
        changes.add(host.scaler.resizeTier("resize", Tier.CACHE, lastCount));
      } else {
        int node = SLOTS.get(random.nextInt(5));
        changes.add(
            CompletableFuture.allOf(
                    host.scaler.drainNode(node),
                    Futures.sleep(host.loop, MILLISECONDS.toNanos(random.nextInt(6000))))
                .thenCompose(stopped -> host.scaler.restoreNode("restore", node)));
      }
      host.world.runFor(MILLISECONDS.toNanos(random.nextInt(3000)));
    }
    host.world.runFor(SECONDS.toNanos(200));

    assertThat(changes).allSatisfy(change -> assertThat(change).isCompleted());
    assertThat(host.violations).isEmpty();
    assertThat(host.getMembers().listMembers()).hasSize(lastCount);
    assertThat(host.getMembers()).isEqualTo(TierMembers.of(host.scaler.getHomeRanges(Tier.CACHE)));
  }

  @Example
  void nodeThatIsDrainedAgainBeforeItHasKeysGetsNoneWhenEveryOtherIsDrainedToo() {
    overlappingChangesFinishAndGiveKeysOnlyToRunningNodes(226748, /* startsSlowly= */ false);
  }

  @Example
  void skipsTheSlotsOfALostHost() {
    Host host = new Host(ControlSet.ON, Set.of(SLOTS.get(3), SLOTS.get(6)));

    CompletableFuture<Void> resize = host.scaler.resizeTier("resize", Tier.CACHE, 5);
    host.world.runFor(SECONDS.toNanos(10));

    assertThat(resize).isCompleted();
    assertThat(host.getMembers().listMembers()).containsExactly(0, 1, 2, 4, 5);
  }

  @Example
  void scaleInRemovesKilledAndDrainedNodesFirst() {
    Host host = new Host(ControlSet.ON, Set.of());
    host.killedNodes.add(SLOTS.get(0));
    var unusedDrain = host.scaler.drainNode(SLOTS.get(1));

    CompletableFuture<Void> resize = host.scaler.resizeTier("resize", Tier.CACHE, 1);
    host.world.runFor(SECONDS.toNanos(20));

    assertThat(resize).isCompleted();
    assertThat(host.getMembers().listMembers()).containsExactly(2);
    assertThat(host.violations).isEmpty();
  }

  @Example
  void scaleInRemovesTheNodesOfALostHostFirst() {
    Host host = new Host(ControlSet.ON, Set.of(SLOTS.get(0)));

    CompletableFuture<Void> resize = host.scaler.resizeTier("resize", Tier.CACHE, 2);
    host.world.runFor(SECONDS.toNanos(20));

    assertThat(resize).isCompleted();
    assertThat(host.getMembers().listMembers()).containsExactly(1, 2);
  }

  /** Its processes take 1 s to start. No host has {@code lostNodes}. */
  private static final class Host implements ClusterScaler.Processes {
    final SimulatedWorld world = new SimulatedWorld(1, 0);
    final EventLoop loop = world.getLoop();
    final List<String> violations = new ArrayList<>();
    final Set<Integer> killedNodes = new HashSet<>();
    final ClusterScaler scaler;
    private final Set<Integer> lostNodes;

    /** By index within the tier, the stops that no finished start has matched. */
    private final int[] stopCounts = {0, 0, 0, 1, 1, 1, 1, 1};

    Host(ControlSet controls, Set<Integer> lostNodes) {
      this.lostNodes = lostNodes;
      ChainSettings settings = SCENARIO.toChainSettings(controls);
      scaler = new ClusterScaler(settings, loop, HostGroup.SINGLE_HOST, this);
      scaler.addListener(this::checkMembers);
    }

    TierMembers getMembers() {
      return scaler.getMembership().cacheNodes();
    }

    @Override
    public boolean isLocal(int node) {
      return !lostNodes.contains(node);
    }

    @Override
    public boolean isRunning(int node) {
      return !killedNodes.contains(node) && stopCounts[SLOTS.indexOf(node)] == 0;
    }

    @Override
    public CompletableFuture<Void> startNode(int node) {
      return Futures.sleep(loop, SECONDS.toNanos(1))
          .thenRun(() -> stopCounts[SLOTS.indexOf(node)]--);
    }

    @Override
    public CompletableFuture<Void> stopNode(int node) {
      stopCounts[SLOTS.indexOf(node)]++;
      checkMembers(scaler.getMembership());
      return Futures.getCompleted();
    }

    private void checkMembers(ChainMembership membership) {
      membership.cacheNodes().listMembers().stream()
          .filter(index -> stopCounts[index] > 0)
          .forEach(index -> violations.add("cache-" + index + " at " + loop.nanoTime() + " ns"));
    }
  }
}
