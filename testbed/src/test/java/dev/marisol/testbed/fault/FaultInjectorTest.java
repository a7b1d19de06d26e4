package dev.marisol.testbed.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.PacketConditions;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class FaultInjectorTest {
  private static final int GATEWAY = 0;
  private static final int BOOKING = 1;
  private static final int CACHE = 2;
  private static final int FIRST_REPLICA = 3;
  private static final Scenario SCENARIO =
      ScenarioDocument.parse(
              "topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}", "test")
          .resolve();

  @Test
  void multipliesOverlappingSlowdownsAndRemovesEachAlone() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "slowdown", "store", 2000, "factor", "2");
    fixture.injectAt(1000, "slowdown", "store-0-0", 2000, "factor", "3");

    assertThat(fixture.getConditionsAt(1500, FIRST_REPLICA).slowdownFactor()).isEqualTo(6);
    assertThat(fixture.getConditionsAt(1500, FIRST_REPLICA + 1).slowdownFactor()).isEqualTo(2);
    assertThat(fixture.getConditionsAt(2500, FIRST_REPLICA).slowdownFactor()).isEqualTo(3);
    assertThat(fixture.getConditionsAt(3500, FIRST_REPLICA)).isEqualTo(NodeConditions.HEALTHY);
  }

  @Test
  void cutsTargetFromEveryOtherNodeByDefault() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "partition", "store", 1000);

    assertThat(fixture.getConditionsAt(500, FIRST_REPLICA).links().blockedDestinations())
        .containsExactlyInAnyOrder(GATEWAY, BOOKING, CACHE);
    assertThat(fixture.getConditionsAt(500, CACHE).links().blockedDestinations())
        .containsExactlyInAnyOrder(3, 4, 5);
    assertThat(fixture.getConditionsAt(500, CACHE).expiresAfterNanos())
        .isGreaterThan(MILLISECONDS.toNanos(1000));
  }

  @Test
  void dropsOnlyTheNamedDirection() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "partition", "cache", 1000, "from", "booking", "direction", "inbound");
    fixture.injectAt(2000, "partition", "cache", 1000, "from", "booking", "direction", "outbound");

    assertThat(fixture.getConditionsAt(500, BOOKING).links().blockedDestinations())
        .containsExactly(CACHE);
    assertThat(fixture.getConditionsAt(500, CACHE).links().blockedDestinations()).isEmpty();
    assertThat(fixture.getConditionsAt(2500, BOOKING).links().blockedDestinations()).isEmpty();
    assertThat(fixture.getConditionsAt(2500, CACHE).links().blockedDestinations())
        .containsExactly(BOOKING);
  }

  @Test
  void restartsNodeUnderTheFaultsThatAreStillActive() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "partition", "store-0-0", 9000, "from", "cache");
    fixture.injectAt(1000, "restart", "store-0-0", 2000, "disk", "old");
    fixture.injectAt(2000, "delay", "store-0-0", 9000, "latency", "7ms");

    NodeConditions conditions = fixture.getConditionsAt(3100, FIRST_REPLICA);

    assertThat(fixture.cluster.operations).containsExactly("kill 3", "disk 3 SAVED", "start 3");
    assertThat(conditions.links().blockedDestinations()).containsExactly(CACHE);
    assertThat(conditions.links().delayNanos()).isEqualTo(MILLISECONDS.toNanos(7));
  }

  @Test
  void endsRestartOnlyWhenTheNodeAcceptsConnections() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "restart", "cache", 1000);

    fixture.runUntil(1600);
    assertThat(fixture.injector.listActiveFaults()).containsExactly("restart cache");
    fixture.runUntil(1800);
    assertThat(fixture.injector.listActiveFaults()).isEmpty();
    assertThat(fixture.events.get(1).timeNanos())
        .isGreaterThanOrEqualTo(MILLISECONDS.toNanos(1000) + FakeCluster.START_NANOS);
  }

  @Test
  void keepsKilledNodeDownWhenAnOverlappingRestartEnds() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "restart", "cache", 2000);
    fixture.injectAt(1000, "kill", "cache", 0);
    fixture.injectAt(3000, "flush", "cache", 0);

    fixture.runUntil(5000);

    assertThat(fixture.cluster.operations).containsExactly("kill 2");
    assertThat(fixture.injector.listActiveFaults()).isEmpty();
  }

  @Test
  void waitsForLeaderAndThenCountsTheDuration() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "pause", "store-0-leader", 1000);
    fixture.runUntil(3000);
    assertThat(fixture.events).isEmpty();

    fixture.reportLeaderTerms(0, 1, 0);
    fixture.runUntil(3900);
    assertThat(fixture.cluster.pausedNodes).containsExactly(4);
    fixture.runUntil(4100);
    assertThat(fixture.cluster.pausedNodes).isEmpty();
  }

  @Test
  void prefersLeaderOfTheNewestTerm() {
    Fixture fixture = new Fixture();
    fixture.reportLeaderTerms(8, 0, 7);
    fixture.injectAt(0, "kill", "store-0-leader", 0);

    fixture.runUntil(100);

    assertThat(((Event.FaultStarted) fixture.events.get(0)).nodes()).containsExactly(3);
  }

  @Test
  void choosesFollowerThatNoOtherFaultHasStopped() {
    Fixture fixture = new Fixture();
    fixture.reportLeaderTerms(0, 1, 0);
    fixture.injectAt(0, "pause", "store-0-follower", 1000);
    fixture.injectAt(100, "pause", "store-0-follower", 1000);

    fixture.runUntil(200);

    assertThat(fixture.cluster.pausedNodes).containsExactlyInAnyOrder(3, 5);
  }

  @Test
  void delayWithFromAffectsOnlyThoseLinks() {
    Fixture fixture = new Fixture();
    fixture.injectAt(0, "delay", "cache", 1000, "latency", "5us", "from", "booking");
    fixture.injectAt(0, "delay", "cache", 1000, "latency", "2us", "from", "[booking, gateway]");

    assertThat(fixture.getConditionsAt(500, CACHE).links())
        .isEqualTo(
            new LinkConditions(
                0, Map.of(BOOKING, 7000L, GATEWAY, 2000L), Set.of(), PacketConditions.HEALTHY));
    assertThat(fixture.getConditionsAt(500, BOOKING)).isEqualTo(NodeConditions.HEALTHY);
  }

  record DrawnFault(int atMillis, String type, String target, int durationMillis) {}

  @Provide
  Arbitrary<List<DrawnFault>> schedules() {
    return Combinators.combine(
            Arbitraries.integers().between(0, 4000),
            Arbitraries.of(
                "restart", "pause", "partition", "slowdown", "delay", "error", "slow_disk"),
            Arbitraries.of("store", "store-0-0", "store-0-1"),
            Arbitraries.integers().between(1, 3000))
        .as(DrawnFault::new)
        .list()
        .ofMinSize(1)
        .ofMaxSize(12);
  }

  @Property(seed = "1", tries = 300)
  void leavesEveryNodeHealthyAfterAnyOverlap(@ForAll("schedules") List<DrawnFault> schedule) {
    Fixture fixture = new Fixture();
    Map<String, String[]> extraKeys =
        Map.of(
            "slowdown",
            new String[] {"factor", "3"},
            "delay",
            new String[] {"latency", "1ms"},
            "error",
            new String[] {"share", "0.3"},
            "slow_disk",
            new String[] {"latency", "1s"});
    for (DrawnFault fault : schedule) {
      fixture.injectAt(
          fault.atMillis(),
          fault.type(),
          fault.target(),
          fault.durationMillis(),
          extraKeys.getOrDefault(fault.type(), new String[0]));
    }

    fixture.runUntil(30_000);

    assertThat(fixture.removals).allSatisfy(removal -> assertThat(removal).isCompleted());
    assertThat(fixture.events).hasSize(2 * schedule.size());
    assertThat(fixture.cluster.downNodes).isEmpty();
    assertThat(fixture.cluster.pausedNodes).isEmpty();
    assertThat(IntStream.range(0, 6).mapToObj(fixture.cluster::getConditions))
        .containsOnly(NodeConditions.HEALTHY);
  }

  private static final class Fixture {
    final SimulatedWorld world = new SimulatedWorld(1, 0);
    final EventLoop loop = world.getLoop();
    final FakeCluster cluster = new FakeCluster(loop);
    final LatestSamples samples = new LatestSamples(loop);
    final List<Event> events = new ArrayList<>();
    final List<CompletableFuture<Void>> removals = new ArrayList<>();
    final FaultInjector injector =
        new FaultInjector(
            SCENARIO.toChainSettings(ControlSet.ON),
            loop,
            cluster,
            HostGroup.SINGLE_HOST,
            samples,
            factory -> events.add(factory.apply(loop.nanoTime())));

    void injectAt(
        int atMillis, String type, String target, int durationMillis, String... keysAndValues) {
      Map<String, String> keys = new HashMap<>(Map.of("type", type, "target", target));
      if (durationMillis > 0) {
        keys.put("duration", durationMillis + "ms");
      }
      for (int index = 0; index < keysAndValues.length; index += 2) {
        keys.put(keysAndValues[index], keysAndValues[index + 1]);
      }
      Fault fault = ScenarioDocument.parseFault(keys, SCENARIO);
      int faultIndex = removals.size();
      removals.add(
          Futures.sleep(loop, MILLISECONDS.toNanos(atMillis))
              .thenCompose(due -> injector.injectFault(faultIndex, fault))
              .thenCompose(FaultInjector.ActiveFault::removed));
    }

    void reportLeaderTerms(long... termsByReplica) {
      for (int replica = 0; replica < termsByReplica.length; replica++) {
        samples.addSample(
            ReplicaSamples.createSample(
                FIRST_REPLICA + replica, loop.nanoTime(), termsByReplica[replica], 0));
      }
    }

    void runUntil(long millis) {
      world.runFor(MILLISECONDS.toNanos(millis) - world.nanoTime());
    }

    NodeConditions getConditionsAt(long millis, int node) {
      runUntil(millis);
      return cluster.getConditions(node);
    }
  }
}
