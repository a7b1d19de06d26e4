package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.events.Event;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.DiskImage;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaControl;
import dev.marisol.testbed.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of the chain in a simulated world, under the operations of the fault injector. */
final class SimulatedCluster implements ClusterControl, ReplicaControl {
  /** Stands for the time that a restarted JVM needs to start and warm up before it listens. */
  static final long RESTART_NANOS = SECONDS.toNanos(1);

  /** A machine that a repair has added, and that is not yet its node. */
  private static final class Learner {
    final SimulatedNode machine;
    final CpuMeter meter;
    @Nullable SimulatedProcess process;

    Learner(SimulatedNode machine, CpuMeter meter) {
      this.machine = machine;
      this.meter = meter;
    }
  }

  private final SimulatedWorld world;
  private final Scenario scenario;
  private final Map<Integer, Learner> learnersByNode = new HashMap<>();

  private final CachePreload preload;
  private final SimulationHooks hooks;
  private final RunRecorder recorder;

  private final List<CpuMeter> meters = new ArrayList<>();
  private final Map<Integer, SimulatedProcess> processes = new HashMap<>();
  private final Map<Integer, Map<String, byte[]>> savedDisks = new HashMap<>();
  private final Map<Integer, List<SimulatedAcceptQueue>> acceptQueues = new HashMap<>();
  private final double requestWeight;
  private ChainSettings settings;
  private CpuPeak cpuPeak = CpuPeak.NONE;
  private @Nullable ChainMembership membership;

  SimulatedCluster(
      SimulatedWorld world,
      Scenario scenario,
      ControlSet controls,
      CachePreload preload,
      SimulationHooks hooks,
      RunRecorder recorder) {
    this.world = world;
    this.scenario = scenario;
    this.hooks = hooks;
    this.recorder = recorder;
    settings = scenario.toChainSettings(controls);
    this.preload = preload;
    requestWeight = scenario.requestWeight();
    for (int node = 0; node < settings.topology().countSlots(); node++) {
      meters.add(createMeter(node, world.getNode(node)));
    }
    recorder.runAtStart(
        () -> {
          sampleCpuTimes();
          meters.forEach(CpuMeter::takeBusyNanos);
          updateCpuPeak();
        });
  }

  /**
   * Lets the queues drain without CPU costs once the last measured request has ended. A backlog
   * that drains at the speed of a core times out again at every tier, and its retries can take
   * longer to simulate than the measured period. See journal/cpu-margin.md.
   */
  void stopChargingCpu() {
    meters.forEach(CpuMeter::stopCharging);
  }

  /** Returns the peak since the start of the measured period. */
  CpuPeak getCpuPeak() {
    return cpuPeak;
  }

  /** Returns the queue of each event loop of a gateway. */
  List<SimulatedAcceptQueue> listAcceptQueues(int gatewayIndex) {
    return acceptQueues.computeIfAbsent(
        gatewayIndex,
        index ->
            Stream.generate(() -> new SimulatedAcceptQueue(requestWeight))
                .limit(settings.gatewayStage().eventLoopCount())
                .toList());
  }

  void startAllNodes() {
    for (int node = 0; node < settings.topology().countNodes(); node++) {
      startProcess(node);
    }
  }

  @Override
  public void kill(int node, Runnable onExited) {
    world.getNode(node).kill();
    getProcess(node).onKilled();
    onExited.run();
  }

  @Override
  public void replaceDisk(int node, DiskImage image, Runnable onReplaced) {
    SimulatedDisk disk = world.getNode(node).getDisk();
    switch (image) {
      case CURRENT -> {}
      case EMPTY -> disk.restoreFiles(Map.of());
      case SAVED -> disk.restoreFiles(savedDisks.getOrDefault(node, Map.of()));
    }
    onReplaced.run();
  }

  @Override
  public void start(int node, NodeConditions conditions, Runnable onReady) {
    SimulatedNode machine = world.getNode(node);
    world
        .getLoop()
        .schedule(
            RESTART_NANOS,
            () -> {
              if (!machine.equals(world.getNode(node))) {
                onReady.run();
                return;
              }
              startProcess(node);
              meters.get(node).beginCompilation(CpuMeter.Compilation.RESTART);
              sendMembership(node);
              setConditions(node, conditions, onReady);
            });
  }

  @Override
  public void pause(int node, Runnable onPaused) {
    world.getNode(node).pause();
    onPaused.run();
  }

  @Override
  public void resume(int node, Runnable onResumed) {
    world.getNode(node).resume();
    onResumed.run();
  }

  /** The conditions need no expiry here, since their removal cannot get lost. */
  @Override
  public void setConditions(int node, NodeConditions conditions, Runnable onApplied) {
    world.getNode(node).setLinkConditions(conditions.links());
    world.getNode(node).getDisk().setAddedLatency(conditions.diskLatencyNanos());
    meters.get(node).setLimit(conditions.cpuLimit());
    runCommand(node, running -> running.setConditions(conditions), onApplied);
  }

  /** Only the HTTP adapter refuses shadow trains, and simulated riders do not go through it. */
  @Override
  public void setWarmUp(int node, boolean enabled, Runnable onApplied) {
    onApplied.run();
  }

  @Override
  public void setLaunchSettings(ChainSettings newSettings) {
    settings = newSettings;
  }

  @Override
  public void setMembership(ChainMembership newMembership) {
    membership = newMembership;
    IntStream.range(0, settings.topology().countSlots()).forEach(this::sendMembership);
  }

  @Override
  public void setControls(int node, ChainSettings newSettings, Runnable onApplied) {
    runCommand(node, running -> running.setControls(newSettings), onApplied);
  }

  @Override
  public void expireQueue(int node, Runnable onExpired) {
    runCommand(node, RunningNode::expireQueue, onExpired);
  }

  @Override
  public void flushCache(int node, Runnable onFlushed) {
    runCommand(node, RunningNode::flushCache, onFlushed);
  }

  @Override
  public void preloadCache(int node, Runnable onLoaded) {
    runCommand(node, running -> running.preloadCache(preload.getState(node)), onLoaded);
  }

  @Override
  public void saveDisk(int node, Runnable onSaved) {
    savedDisks.put(node, world.getNode(node).getDisk().copyFiles());
    onSaved.run();
  }

  @Override
  public void startLearner(int node, int generation, Consumer<Sample> onSample, Runnable onDeath) {
    SimulatedNode machine = world.createMachine(node, generation);
    Learner learner = new Learner(machine, createMeter(node, machine));
    learnersByNode.put(node, learner);
    world.getLoop().schedule(RESTART_NANOS, () -> startLearnerProcess(node, learner, onSample));
  }

  @Override
  public void stopLearner(int node) {
    Learner learner = learnersByNode.remove(node);
    if (learner != null) {
      learner.machine.kill();
    }
  }

  /** A simulation has one host, so {@code generation} is that of its learner. */
  @Override
  public void moveReplica(int node, int generation) {
    Learner learner = Objects.requireNonNull(learnersByNode.remove(node));
    kill(node, () -> {});
    world.replaceNode(learner.machine);
    learnersByNode.values().forEach(other -> other.machine.setAddress(learner.machine));
    meters.set(node, learner.meter);
    processes.put(node, Objects.requireNonNull(learner.process));
    setControls(node, settings, () -> {});
  }

  /** A simulated host never restarts. */
  @Override
  public void saveRepairs(RepairReport report, Consumer<Boolean> onDone) {
    onDone.accept(true);
  }

  private void startLearnerProcess(int node, Learner learner, Consumer<Sample> onSample) {
    if (!learner.equals(learnersByNode.get(node))) {
      return;
    }
    Environment environment = learner.machine.startWithReplication(listAdmittedGenerations(node));
    learner.process =
        new SimulatedProcess(
            settings,
            node,
            List.of(hooks.decorateEnvironment(node, environment)),
            learner.meter,
            List.of(),
            world.getLoop(),
            sample -> {
              if (learner.machine.equals(world.getNode(node))) {
                recorder.recordSample(sample);
              } else {
                onSample.accept(sample);
              }
            });
    learner.meter.beginCompilation(CpuMeter.Compilation.RESTART);
  }

  private List<Integer> listAdmittedGenerations(int node) {
    Topology topology = settings.topology();
    return IntStream.range(0, topology.replicas())
        .mapToObj(
            replica -> world.getNode(topology.getStoreIndex(topology.getShard(node), replica)))
        .map(SimulatedNode::getGeneration)
        .toList();
  }

  private CpuMeter createMeter(int node, SimulatedNode machine) {
    Tier tier = settings.topology().getTier(node);
    return new CpuMeter(
        machine,
        node,
        settings.getStage(tier).eventLoopCount(),
        TierCosts.create(scenario, tier, hooks.getCpuCosts()),
        hooks);
  }

  private void startProcess(int node) {
    SimulatedNode host = world.getNode(node);
    Tier tier = settings.topology().getTier(node);
    List<Environment> environments =
        tier == Tier.STORE
            ? List.of(host.startWithReplication(listAdmittedGenerations(node)))
            : host.startLoops(settings.getStage(tier).eventLoopCount());
    List<SimulatedAcceptQueue> queues =
        tier == Tier.GATEWAY ? listAcceptQueues(settings.topology().getTierIndex(node)) : List.of();
    queues.forEach(SimulatedAcceptQueue::reset);
    processes.put(
        node,
        new SimulatedProcess(
            settings,
            node,
            environments.stream().map(loop -> hooks.decorateEnvironment(node, loop)).toList(),
            meters.get(node),
            queues,
            world.getLoop(),
            recorder::recordSample));
  }

  private void sendMembership(int node) {
    ChainMembership latest = membership;
    if (latest != null && settings.topology().getTier(node) != Tier.STORE) {
      runCommand(node, running -> running.setMembership(latest), () -> {});
    }
  }

  private void sampleCpuTimes() {
    for (int index = 0; index < meters.size(); index++) {
      int node = index;
      if (world.getNode(node).isRunning()) {
        long incarnation = getProcess(node).getIncarnation();
        long cpuNanos = meters.get(node).getCpuNanos();
        recorder.recordEvent(time -> new Event.ProcessSample(time, node, incarnation, cpuNanos, 0));
      }
    }
    world.getLoop().schedule(SECONDS.toNanos(1), this::sampleCpuTimes);
  }

  private void updateCpuPeak() {
    for (int node = 0; node < meters.size(); node++) {
      double utilization = meters.get(node).takeBusyNanos() / CpuPeak.WINDOW_NANOS;
      if (utilization > cpuPeak.utilization()) {
        cpuPeak = new CpuPeak(node, utilization);
      }
    }
    world.getLoop().schedule(CpuPeak.WINDOW_NANOS, this::updateCpuPeak);
  }

  // A hook may have killed the node without the fault injector's knowledge.
  private void runCommand(int node, Consumer<RunningNode> command, Runnable onConfirmed) {
    if (world.getNode(node).isRunning()) {
      getProcess(node).runCommand(command, onConfirmed);
    } else {
      onConfirmed.run();
    }
  }

  private SimulatedProcess getProcess(int node) {
    return Objects.requireNonNull(processes.get(node));
  }
}
