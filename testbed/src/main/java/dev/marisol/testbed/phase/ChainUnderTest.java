package dev.marisol.testbed.phase;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.ActionExecutor;
import dev.marisol.testbed.fault.Autoscaler;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.DiskGuard;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The chain, on real processes or simulated, once its nodes and generators are ready. */
public final class ChainUnderTest implements SystemUnderTest {

  /** Read-back covers every attempted booking, so its timeout grows with the measured period. */
  private static final int READ_BACK_TIMEOUT_FACTOR = 10;

  private final Scenario scenario;
  private final ClusterControl cluster;
  private final RunContext context;
  private final List<WarmUpStep> warmUpSteps;
  private final ActionExecutor actions;
  private final FaultInjector injector;
  private final DiskGuard diskGuard;
  private final QueueDrain drain;
  private final NodeBroadcast nodes;
  private final List<Autoscaler> autoscalers;

  /** The part of the measured period that passed before this runner rejoined. */
  private Duration missedPeriod = Duration.ZERO;

  public ChainUnderTest(
      Scenario scenario,
      ControlSet controls,
      RunContext context,
      ClusterControl cluster,
      RepairCoordinator repairs,
      List<WarmUpStep> warmUpSteps) {
    this.scenario = scenario;
    this.cluster = cluster;
    this.context = context;
    this.warmUpSteps = warmUpSteps;
    injector =
        new FaultInjector(
            scenario.toChainSettings(controls),
            context.loop(),
            cluster,
            context.hosts(),
            context.recorder().getLatestSamples(),
            context.recorder()::recordEvent);
    repairs.addListener(injector::replaceMachine);
    context.recorder().runAtStart(repairs::startPlanning);
    actions = new ActionExecutor(scenario, controls, injector, context.recorder()::recordEvent);
    diskGuard = new DiskGuard(scenario, context.loop(), context.hosts(), injector::hasIntactDisk);
    drain = new QueueDrain(context, injector::isRunning);
    nodes = new NodeBroadcast(scenario.topology(), cluster, injector::isRunning);
    injector.getScaler().addListener(context.load()::setMembership);
    autoscalers =
        Autoscaler.createAll(
            scenario,
            context.loop(),
            context.hosts(),
            context.recorder().getLatestSamples(),
            injector.getScaler());
    for (Autoscaler autoscaler : autoscalers) {
      context
          .recorder()
          .runAtStart(
              () ->
                  autoscaler.start(
                      context.loop().nanoTime() - context.recorder().getElapsedNanos()));
    }
  }

  @Override
  public List<Step> listPreparationSteps() {
    Duration timeout = RunSequence.getStepTimeout(scenario);
    OptionalLong originNanos = context.hosts().findOriginNanos();
    if (originNanos.isPresent()) {
      return List.of(
          new Step("rejoining the run", timeout, () -> prepareRejoin(originNanos.getAsLong())));
    }
    return List.of(
        new Step("electing leaders", timeout, () -> injector.waitForLeaders("election")),
        new Step(
            "warming up",
            timeout,
            () -> new WarmUp(context, cluster, nodes, drain).runSteps(warmUpSteps)),
        new Step("preloading the caches", timeout, this::prepareMeasurement));
  }

  @Override
  public CompletableFuture<Void> runFault(int faultIndex, Fault fault) {
    if (fault.type() != FaultType.KILL && fault.getEnd().compareTo(missedPeriod) < 0) {
      // The other hosts may still wait to start it, and need this one for their agreements.
      return diskGuard
          .waitUntilSafe(faultIndex)
          .thenCompose(safe -> injector.skipFault(faultIndex, fault))
          .thenRun(() -> diskGuard.recordStart(faultIndex));
    }
    if (fault instanceof Fault.External external) {
      return injector.declareFault(faultIndex, external, findHostNodes(external.hosts())).removed();
    }
    return diskGuard
        .waitUntilSafe(faultIndex)
        .thenCompose(
            safe ->
                injector.injectFault(
                    faultIndex, fault, getRemainingDuration(fault.at(), fault.duration())))
        .thenCompose(
            active -> {
              diskGuard.recordStart(faultIndex);
              return active.removed();
            });
  }

  @Override
  public CompletableFuture<Void> runAction(int actionIndex, Action action) {
    // An action without a duration changes a setting for good.
    return !action.duration().isZero() && action.getEnd().compareTo(missedPeriod) < 0
        ? Futures.getCompleted()
        : actions.executeAction(
            actionIndex, action, getRemainingDuration(action.at(), action.duration()));
  }

  @Override
  public List<String> listActiveFaults() {
    return injector.listActiveFaults();
  }

  @Override
  public List<Step> listFinalSteps() {
    return List.of(
        new Step("draining the queues", RunSequence.getStepTimeout(scenario), this::drainQueues),
        new Step(
            "reading bookings back",
            getReadBackTimeout(),
            () -> Futures.call(context.load()::readBack)));
  }

  private Duration getRemainingDuration(Duration at, Duration duration) {
    return at.compareTo(missedPeriod) < 0 ? duration.minus(missedPeriod.minus(at)) : duration;
  }

  private Set<Integer> findHostNodes(List<Integer> hostIndexes) {
    return IntStream.range(0, scenario.topology().countSlots())
        .filter(node -> hostIndexes.stream().anyMatch(host -> context.hosts().isOnHost(node, host)))
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private CompletableFuture<?> prepareRejoin(long originNanos) {
    return nodes
        .commandNodes(listNodesWithOldDisk(), cluster::saveDisk)
        .thenCompose(done -> injector.limitTiers(scenario::getCpuLimit))
        .thenRun(() -> missedPeriod = Duration.ofNanos(context.loop().nanoTime() - originNanos));
  }

  private Duration getReadBackTimeout() {
    Duration measured = scenario.getMeasuredDuration(scenario.getTriggerEnd());
    return RunSequence.getStepTimeout(scenario)
        .plus(measured.multipliedBy(READ_BACK_TIMEOUT_FACTOR));
  }

  private CompletableFuture<?> prepareMeasurement() {
    return nodes
        .commandNodes(listNodesWithOldDisk(), cluster::saveDisk)
        .thenCompose(done -> context.hosts().waitForHosts("preload"))
        .thenCompose(done -> nodes.commandCachingNodes(cluster::preloadCache))
        .thenCompose(done -> context.hosts().waitForHosts("preloaded"))
        .thenCompose(
            done ->
                nodes.commandCachingNodes(
                    (node, onDone) ->
                        cluster.restoreLifetimes(node, MeasuredPeriod.START_DELAY_NANOS, onDone)))
        .thenCompose(done -> injector.limitTiers(scenario::getCpuLimit))
        .thenCompose(done -> context.hosts().waitForHosts("start"));
  }

  /**
   * Once every host's riders have finished, nobody waits for a request in a queue or in a socket.
   * The retries of refused requests fill the queues again, so these are expired until they stay
   * empty. A node applies its commands in order, so none waits for a saturated node.
   */
  private CompletableFuture<?> drainQueues() {
    autoscalers.forEach(Autoscaler::stop);
    return context
        .hosts()
        .waitForHosts("stopped")
        .thenCompose(
            stopped -> CompletableFuture.allOf(nodes.shedRiderRequests(), nodes.expireQueues()))
        .thenCompose(done -> drain.waitUntilIdle("drain", nodes::expireQueues))
        .thenCompose(done -> nodes.speedUpStages())
        .thenCompose(done -> context.hosts().waitForHosts("drained"));
  }

  private IntStream listNodesWithOldDisk() {
    return scenario.faults().stream()
        .filter(fault -> fault instanceof Fault.Restart restart && restart.disk() == Fault.Disk.OLD)
        .flatMap(fault -> fault.targets().stream())
        .filter(target -> target.tier() == Tier.STORE)
        .flatMap(target -> target.nodeIndexes().stream())
        .mapToInt(Integer::intValue)
        .distinct();
  }
}
