package dev.marisol.testbed.simulation;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.node.http.RoundRobinCaller;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.load.KeyPartition;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.LoadGenerator;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.LoadControl;
import dev.marisol.testbed.scenario.Scenario;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One load generator, on a simulated node of its own, that calls the gateways by RPC. */
final class SimulatedLoad implements LoadControl {
  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final SimulationHooks hooks;
  private final EventLoop riderLoop;
  private final long clockOffsetNanos;
  private final LoadGenerator generator;

  SimulatedLoad(
      SimulatedWorld world,
      SimulatedCluster cluster,
      Scenario scenario,
      ControlSet controls,
      RiderHistoryWriter history,
      SimulationHooks hooks) {
    this.world = world;
    this.cluster = cluster;
    this.hooks = hooks;
    Topology topology = scenario.topology();
    int nodeIndex = topology.countSlots();
    Environment environment =
        hooks.decorateEnvironment(nodeIndex, world.getNode(nodeIndex).start());
    riderLoop = environment.loop();
    clockOffsetNanos = riderLoop.nanoTime() - world.nanoTime();
    List<Caller> gateways =
        topology.listSlots(Tier.GATEWAY).stream()
            .map(gateway -> createClient(environment, scenario, gateway))
            .toList();
    generator =
        new LoadGenerator(riderLoop, gateways, scenario, controls, KeyPartition.ALL_KEYS, history);
  }

  @Override
  public void warmUp(WarmUpLoad load, Runnable onFinished) {
    riderLoop.execute(() -> generator.warmUp(load, bindToRunner(onFinished)));
  }

  @Override
  public void startMeasuring(long originNanos) {
    riderLoop.execute(() -> generator.startMeasuring(originNanos + clockOffsetNanos));
    world
        .getLoop()
        .schedule(originNanos - world.nanoTime(), () -> hooks.onMeasuredPeriodStart(world));
  }

  @Override
  public void setMembership(ChainMembership membership) {
    riderLoop.execute(() -> generator.setMembership(membership));
  }

  @Override
  public LoadCounts getCounts() {
    return generator.getCounts();
  }

  @Override
  public void endMeasurementAt(long endNanos, Runnable onDecided) {
    riderLoop.execute(
        () -> generator.endMeasurementAt(endNanos + clockOffsetNanos, bindToRunner(onDecided)));
  }

  @Override
  public void stopAt(long endNanos, Runnable onFinished) {
    Runnable onLastRequestEnded =
        () -> {
          cluster.stopChargingCpu();
          onFinished.run();
        };
    riderLoop.execute(
        () -> generator.stopAt(endNanos + clockOffsetNanos, bindToRunner(onLastRequestEnded)));
  }

  @Override
  public void readBack(Runnable onDone) {
    riderLoop.execute(() -> generator.readBack(bindToRunner(onDone)));
  }

  private Caller createClient(Environment environment, Scenario scenario, int gateway) {
    List<Integer> portIndexes =
        IntStream.range(0, scenario.gateway().eventLoopCount())
            .mapToObj(loopIndex -> world.getPortIndex(gateway, loopIndex))
            .toList();
    if (scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1) {
      return new SimulatedHttp1Client(
          environment,
          portIndexes,
          cluster.listAcceptQueues(scenario.topology().getTierIndex(gateway)));
    }
    // A simulated generator writes each call at once, so each is a round of its own.
    return RoundRobinCaller.combineConnections(
        portIndexes.stream().map(port -> new RpcClient(environment, port)).toList(),
        new AtomicLong()::incrementAndGet);
  }

  private Runnable bindToRunner(Runnable callback) {
    return () -> world.getLoop().execute(callback);
  }
}
