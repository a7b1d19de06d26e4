package dev.marisol.testbed.phase;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.events.Event;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.FakeCluster;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.ReplicaSamples;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.RepairSettings;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunSequenceTest {
  private static final int LEADER = 3;
  private static final long TAIL_NANOS = SECONDS.toNanos(30);

  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final EventLoop loop = world.getLoop();
  private final FakeCluster cluster = new FakeCluster(loop);
  private final List<Event> events = new ArrayList<>();
  private final RunRecorder recorder = new RunRecorder(loop, events::add);
  private long leaderTerm = 1;
  private long queueEmptyNanos;
  private boolean hasGenerators = true;
  private long endCommandNanos;
  private long stopNanos;
  private long readBackNanos;
  private HostGroup hosts = HostGroup.SINGLE_HOST;

  @Test
  void runsThePhasesInOrder() {
    runScenario("faults: [{at: 10s, type: restart, target: store-0-1, duration: 1s, disk: old}]")
        .join();

    assertThat(cluster.operations)
        .containsExactly(
            "warm-up 0 true",
            "send warm-up",
            "warm-up 0 false",
            "save 4",
            "preload 0",
            "preload 1",
            "preload 2",
            "measure",
            "kill 4",
            "disk 4 SAVED",
            "start 4",
            "stop",
            "read back");
    assertThat(getEndNanos()).isEqualTo(SECONDS.toNanos(90));
  }

  @Test
  void extendsThePeriodFromTheConfirmedEndOfTheTrigger() {
    runScenario("faults: [{at: 20s, type: restart, target: cache, duration: 5s}]").join();

    assertThat(getEndNanos()).isEqualTo(SECONDS.toNanos(95) + FakeCluster.START_NANOS);
  }

  @Test
  void endsWithoutConfirmingFaultWhoseRoleNeverHasHolder() {
    runScenario(
            """
            faults:
              - {at: 10s, type: kill, target: store}
              - {at: 20s, type: pause, target: store-0-leader, duration: 1s}
            """)
        .join();

    assertThat(events).filteredOn(Event.FaultEnded.class::isInstance).hasSize(1);
    assertThat(getEndNanos()).isPositive();
  }

  @Test
  void hostWithoutGeneratorsDrainsOnlyAfterTheMeasuredPeriod() {
    hasGenerators = false;
    runScenario("").join();

    assertThat(readBackNanos - endCommandNanos).isGreaterThan(SECONDS.toNanos(79));
  }

  @Test
  void stopsTheLoadOnlyOnceTheMeasuredPeriodIsDecided() {
    runScenario("").join();

    long originNanos = loop.nanoTime() - recorder.getElapsedNanos();
    assertThat(stopNanos - originNanos).isEqualTo(getEndNanos() + TAIL_NANOS);
  }

  @Test
  void shedsNothingWhileTheRidersOfAnotherHostStillRun() {
    hasGenerators = false;
    List<NodeConditions> gatewayConditions = new ArrayList<>();
    // The other host reaches the first barrier after the load's stop 2 s late.
    hosts =
        (key, value) ->
            stopNanos == 0 || !gatewayConditions.isEmpty()
                ? CompletableFuture.completedFuture(value)
                : Futures.sleep(loop, SECONDS.toNanos(2))
                    .thenRun(() -> gatewayConditions.add(cluster.getConditions(0)))
                    .thenApply(added -> value);

    runScenario("").join();

    assertThat(gatewayConditions).containsExactly(NodeConditions.HEALTHY);
  }

  @Test
  void readsBackOnlyAfterTheQueuesHaveDrained() {
    runScenario("").join();

    assertThat(readBackNanos).isGreaterThan(queueEmptyNanos);
  }

  @Test
  void failsWithTheNameOfPhaseThatDoesNotFinish() {
    leaderTerm = 0;

    assertThatThrownBy(runScenario("")::join).hasMessageContaining("electing leaders");
  }

  private long getEndNanos() {
    return events.stream()
        .filter(Event.RunEnded.class::isInstance)
        .findFirst()
        .orElseThrow()
        .timeNanos();
  }

  private CompletableFuture<Void> runScenario(String yaml) {
    String topology =
        "topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}\n";
    Scenario scenario = ScenarioDocument.parse(topology + yaml, "test").resolve();
    RunContext context = new RunContext(loop, new FakeLoad(), hosts, recorder);
    RunSequence sequence =
        new RunSequence(scenario, ControlSet.ON, context, ProgressListener.SILENT);
    reportSamples();
    CompletableFuture<Void> run =
        sequence.run(
            new ChainUnderTest(
                scenario,
                ControlSet.ON,
                context,
                cluster,
                new RepairCoordinator(
                    RepairSettings.createLocal(scenario.topology(), null),
                    RepairReport.NONE,
                    loop,
                    cluster,
                    recorder.getLatestSamples()),
                List.of(new WarmUpStep(0.1, 1, Duration.ofSeconds(1)))));
    assertThat(world.runUntil(run::isDone, SECONDS.toNanos(1000))).isTrue();
    return run;
  }

  private void reportSamples() {
    long queueLength = loop.nanoTime() < queueEmptyNanos ? 1 : 0;
    recorder.recordSample(
        ReplicaSamples.createSample(LEADER, loop.nanoTime(), leaderTerm, queueLength));
    for (int follower : List.of(LEADER + 1, LEADER + 2)) {
      recorder.recordSample(ReplicaSamples.createSample(follower, loop.nanoTime(), 0, 0));
    }
    loop.schedule(MILLISECONDS.toNanos(100), this::reportSamples);
  }

  /** Leaves work in the leader's queue for 7 s after the last request. */
  private final class FakeLoad implements LoadControl {
    @Override
    public void setMembership(ChainMembership membership) {}

    @Override
    public void warmUp(WarmUpLoad load, Runnable onFinished) {
      cluster.operations.add("send warm-up");
      loop.schedule(load.durationNanos(), onFinished);
    }

    @Override
    public void startMeasuring(long originNanos) {
      cluster.operations.add("measure");
    }

    @Override
    public LoadCounts getCounts() {
      return LoadCounts.NONE;
    }

    @Override
    public void endMeasurementAt(long endNanos, Runnable onDecided) {
      endCommandNanos = loop.nanoTime();
      loop.schedule(hasGenerators ? endNanos + TAIL_NANOS - loop.nanoTime() : 0, onDecided);
    }

    @Override
    public void stopAt(long endNanos, Runnable onFinished) {
      cluster.operations.add("stop");
      stopNanos = endNanos;
      if (!hasGenerators) {
        onFinished.run();
        return;
      }
      queueEmptyNanos = endNanos + SECONDS.toNanos(7);
      loop.schedule(endNanos - loop.nanoTime(), onFinished);
    }

    @Override
    public void readBack(Runnable onDone) {
      cluster.operations.add("read back");
      readBackNanos = loop.nanoTime();
      onDone.run();
    }
  }
}
