package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.node.assembly.LoopGroup;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.http.ConnectionAdmission;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One incarnation of a node. Commands and samples cross between the runner's loop and the node's,
 * as they cross the pipes of a real process, so a paused node neither confirms nor reports.
 */
final class SimulatedProcess {
  private static final long STORE_SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long MIN_OVERLOAD_LAG_NANOS = MILLISECONDS.toNanos(50);

  private final EventLoop runnerLoop;
  private final EventLoop nodeLoop;

  /** As in a real process, a command waits for a sync that blocks the replication loop. */
  private final Executor commandExecutor;

  private final int nodeIndex;
  private final long incarnation;
  private final long sampleIntervalNanos;
  private final Consumer<Sample> sampleSink;
  private final CpuMeter meter;
  private final LoopGroup loops;
  private final Queue<Runnable> pendingConfirmations = new ArrayDeque<>();
  private boolean hasLagged;

  /** {@code acceptQueues} has one element for each loop of a gateway, and is otherwise empty. */
  SimulatedProcess(
      ChainSettings settings,
      int nodeIndex,
      List<Environment> environments,
      CpuMeter meter,
      List<SimulatedAcceptQueue> acceptQueues,
      EventLoop runnerLoop,
      Consumer<Sample> sampleSink) {
    this.runnerLoop = runnerLoop;
    this.nodeIndex = nodeIndex;
    this.sampleSink = sampleSink;
    this.meter = meter;
    Environment environment = environments.get(0);
    nodeLoop = environment.loop();
    Environment.Replication replication = environment.replication();
    commandExecutor =
        replication == null
            ? nodeLoop::execute
            : task -> replication.loop().execute(() -> environment.loop().execute(task));
    incarnation = runnerLoop.nanoTime();
    sampleIntervalNanos =
        environment.replication() == null ? SAMPLE_INTERVAL_NANOS : STORE_SAMPLE_INTERVAL_NANOS;
    Tier tier = settings.topology().getTier(nodeIndex);
    loops =
        new LoopGroup(
            settings,
            nodeIndex,
            environments.stream()
                .map(loop -> MeteredEnvironment.decorate(loop, tier, meter))
                .toList(),
            LoopGroup.SIMULATED_SECRET);
    for (int index = 0; index < environments.size(); index++) {
      RunningNode node = loops.startLoop(index);
      RequestHandler frontEnd = node;
      if (tier == Tier.GATEWAY) {
        SimulatedAcceptQueue queue = acceptQueues.get(index);
        EventLoop loop = environments.get(index).loop();
        var admission = new ConnectionAdmission(loop, node::getMaxAcceptWaitNanos, queue);
        frontEnd = new SimulatedFrontEnd(node, meter, queue, admission);
      }
      node.listen(index == 0 ? loops.addLoadReports(frontEnd) : frontEnd);
    }
    nodeLoop.execute(this::reportSample);
  }

  long getIncarnation() {
    return incarnation;
  }

  void runCommand(Consumer<RunningNode> command, Runnable onConfirmed) {
    pendingConfirmations.add(onConfirmed);
    commandExecutor.execute(
        () -> loops.runCommand(command, () -> runnerLoop.execute(pendingConfirmations.remove())));
  }

  /** Confirms the commands that the killed process will never run. */
  void onKilled() {
    pendingConfirmations.forEach(runnerLoop::execute);
    pendingConfirmations.clear();
  }

  private void reportSample() {
    meter.chargeWork(Work.SAMPLE);
    if (!hasLagged && nodeLoop.getLagNanos() > MIN_OVERLOAD_LAG_NANOS) {
      hasLagged = true;
      meter.beginCompilation(CpuMeter.Compilation.FIRST_OVERLOAD);
    }
    loops.takeSnapshot(
        values -> {
          Sample sample = new Sample(nodeIndex, incarnation, runnerLoop.nanoTime(), values);
          runnerLoop.execute(() -> sampleSink.accept(sample));
          nodeLoop.schedule(sampleIntervalNanos, this::reportSample);
        });
  }
}
