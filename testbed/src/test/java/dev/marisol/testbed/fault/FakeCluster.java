package dev.marisol.testbed.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaControl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A cluster whose operations take time, and which asserts that its callers keep their contract. */
public final class FakeCluster implements ClusterControl, ReplicaControl {
  public static final long START_NANOS = 700_000_000L;
  private static final long OPERATION_NANOS = 1_000_000L;

  public final List<String> operations = new ArrayList<>();
  final Set<Integer> downNodes = new HashSet<>();
  final Set<Integer> pausedNodes = new HashSet<>();

  private final EventLoop loop;
  private final Map<Integer, NodeConditions> conditionsByNode = new HashMap<>();
  private final Map<Integer, List<Runnable>> heldConfirmations = new HashMap<>();

  public FakeCluster(EventLoop loop) {
    this.loop = loop;
  }

  public NodeConditions getConditions(int node) {
    return conditionsByNode.getOrDefault(node, NodeConditions.HEALTHY);
  }

  @Override
  public void kill(int node, Runnable onExited) {
    operations.add("kill " + node);
    assertThat(downNodes.add(node)).as("node %d was running", node).isTrue();
    conditionsByNode.remove(node);
    releaseNode(node, onExited);
  }

  @Override
  public void replaceDisk(int node, DiskImage image, Runnable onReplaced) {
    operations.add("disk " + node + " " + image);
    assertThat(downNodes).contains(node);
    onReplaced.run();
  }

  @Override
  public void start(int node, NodeConditions conditions, Runnable onReady) {
    operations.add("start " + node);
    assertThat(downNodes).contains(node);
    conditionsByNode.put(node, conditions);
    loop.schedule(
        START_NANOS,
        () -> {
          downNodes.remove(node);
          onReady.run();
        });
  }

  @Override
  public void pause(int node, Runnable onPaused) {
    operations.add("pause " + node);
    assertThat(downNodes).doesNotContain(node);
    assertThat(pausedNodes.add(node)).as("node %d was not paused", node).isTrue();
    loop.schedule(OPERATION_NANOS, onPaused);
  }

  @Override
  public void resume(int node, Runnable onResumed) {
    operations.add("resume " + node);
    assertThat(pausedNodes).contains(node);
    releaseNode(node, onResumed);
  }

  @Override
  public void setConditions(int node, NodeConditions conditions, Runnable onApplied) {
    conditionsByNode.put(node, conditions);
    confirmCommand(node, onApplied);
  }

  @Override
  public void setWarmUp(int node, boolean enabled, Runnable onApplied) {
    operations.add("warm-up " + node + " " + enabled);
    confirmCommand(node, onApplied);
  }

  @Override
  public void setMembership(ChainMembership membership) {
    operations.add("membership " + membership.version());
  }

  @Override
  public void setLaunchSettings(ChainSettings newSettings) {
    operations.add("launch with " + newSettings.controls());
  }

  @Override
  public void setControls(int node, ChainSettings newSettings, Runnable onApplied) {
    operations.add("controls " + node + " " + newSettings.controls());
    confirmCommand(node, onApplied);
  }

  @Override
  public void expireQueue(int node, Runnable onExpired) {
    confirmCommand(node, onExpired);
  }

  @Override
  public void expireEntries(int node, Runnable onExpired) {
    operations.add("expire entries " + node);
    confirmCommand(node, onExpired);
  }

  @Override
  public void flushCache(int node, Runnable onFlushed) {
    operations.add("flush " + node);
    confirmCommand(node, onFlushed);
  }

  @Override
  public void preloadCache(int node, Runnable onLoaded) {
    operations.add("preload " + node);
    confirmCommand(node, onLoaded);
  }

  @Override
  public void saveDisk(int node, Runnable onSaved) {
    operations.add("save " + node);
    confirmCommand(node, onSaved);
  }

  private void confirmCommand(int node, Runnable onConfirmed) {
    assertThat(downNodes).doesNotContain(node);
    if (pausedNodes.contains(node)) {
      heldConfirmations.computeIfAbsent(node, key -> new ArrayList<>()).add(onConfirmed);
    } else {
      loop.schedule(OPERATION_NANOS, onConfirmed);
    }
  }

  private void releaseNode(int node, Runnable onDone) {
    pausedNodes.remove(node);
    heldConfirmations.getOrDefault(node, List.of()).forEach(loop::execute);
    heldConfirmations.remove(node);
    loop.schedule(OPERATION_NANOS, onDone);
  }

  @Override
  public void startLearner(
      int node, int generation, Consumer<LatestSamples.Sample> onSample, Runnable onDeath) {
    throw new AssertionError("a chain without store.repair_delay starts a learner");
  }

  @Override
  public void stopLearner(int node) {}

  @Override
  public void moveReplica(int node, int generation) {}

  @Override
  public void saveRepairs(RepairReport report, Consumer<Boolean> onDone) {
    onDone.accept(true);
  }
}
