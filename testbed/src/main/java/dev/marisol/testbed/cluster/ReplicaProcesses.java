package dev.marisol.testbed.cluster;

import static java.util.Objects.requireNonNull;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.NodeCommand;
import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.ReplicaControl;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out repairs on the real processes of this host. Confined to the group's event loop.
 *
 * <p>On several hosts, a new replica has the directory name of the one that it replaces. On one
 * machine both run side by side, so it gets a directory whose name ends in its generation until the
 * next start.
 */
final class ReplicaProcesses implements ReplicaControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaProcesses.class);

  private record Learner(int generation, NodeAddress address, ChildProcess process) {}

  private final ProcessGroup group;
  private final ProcessCluster cluster;
  private final RestoredRepairs repairs;
  private final ClusterLayout layout;
  private final PortLease ports;
  private final NodeDisks disks;
  private final Map<Integer, Learner> learnersByNode = new HashMap<>();
  private CompletableFuture<Void> lastFileTask = Futures.getCompleted();

  ReplicaProcesses(
      ProcessGroup group, ProcessCluster cluster, RestoredRepairs repairs, PortLease ports) {
    this.group = group;
    this.cluster = cluster;
    this.repairs = repairs;
    this.ports = ports;
    layout = repairs.getLayout();
    disks = cluster.getDisks();
  }

  @Override
  public void startLearner(int node, int generation, Consumer<Sample> onSample, Runnable onDeath) {
    try {
      NodeAddress address =
          layout.hostCount() == 1
              ? NodeAddress.acquireOnLoopback(ports)
              : repairs.findAddress(node, generation);
      ChildProcess process =
          cluster.launchLearner(
              node,
              generation,
              address,
              getLearnerDirectory(node, generation),
              onSample,
              () -> {
                learnersByNode.remove(node);
                onDeath.run();
              });
      learnersByNode.put(node, new Learner(generation, address, process));
    } catch (IOException failure) {
      group.reportDeath(getName(node), "cannot start its learner: " + failure);
      onDeath.run();
    }
  }

  @Override
  public void stopLearner(int node) {
    Learner learner = learnersByNode.remove(node);
    if (learner != null) {
      learner.process().kill(() -> {});
    }
  }

  @Override
  public void moveReplica(int node, int generation) {
    Learner learner = learnersByNode.get(node);
    boolean hasLearner = learner != null && learner.generation() == generation;

    Path previousDirectory = disks.getDataDirectory(getName(node));
    NodeAddress address =
        hasLearner ? requireNonNull(learner).address() : repairs.findAddress(node, generation);
    layout.moveNode(node, generation, address);

    NodeCommand command = new NodeCommand.SetAddress(node, generation, address);
    learnersByNode.values().forEach(other -> cluster.sendToProcess(other.process(), command));
    if (hasLearner) {
      learnersByNode.remove(node);
    }
    disks.setDataDirectory(getName(node), getLearnerDirectory(node, generation));
    cluster.replaceProcess(
        node,
        hasLearner ? requireNonNull(learner).process() : null,
        command,
        () -> {
          disks.discardSavedDisk(getName(node));
          if (layout.hostCount() == 1) {
            NodeDisks.retireDirectory(previousDirectory, getName(node), generation);
          }
        });
  }

  @Override
  public void retireDirectory(int node, int generation) {
    Path directory = disks.getDataDirectory(getName(node));
    var unused =
        submitFileTask(
            () -> NodeDisks.retireDirectory(directory, getName(node), generation),
            failure -> LOGGER.warn("cannot set aside {}: {}", directory, failure.toString()));
  }

  @Override
  public void saveRepairs(RepairReport report, Consumer<Boolean> onDone) {
    AtomicBoolean isSaved = new AtomicBoolean(true);
    var unused =
        submitFileTask(
                () ->
                    RepairFile.writeState(
                        group.getDirectory().getPath(),
                        repairs.getSettings(),
                        repairs.listAddedHosts(),
                        report),
                failure -> isSaved.set(false))
            .thenRun(() -> group.getLoop().execute(() -> onDone.accept(isSaved.get())));
  }

  /** Runs {@code task} after all earlier ones. */
  private CompletableFuture<Void> submitFileTask(
      ProcessGroup.BlockingTask task, Consumer<IOException> onError) {
    ProcessGroup.BlockingTask checkedTask =
        () -> {
          group.getDirectory().requireAtPath();
          task.run();
        };
    lastFileTask =
        lastFileTask.thenCompose(
            previous ->
                Futures.call(onEnded -> cluster.runFileTask(checkedTask, onError, onEnded)));
    return lastFileTask;
  }

  private Path getLearnerDirectory(int node, int generation) {
    return layout.hostCount() == 1
        ? disks.getGenerationDirectory(getName(node), generation)
        : disks.getDataDirectory(getName(node));
  }

  private String getName(int node) {
    return repairs.getSettings().topology().getNodeName(node);
  }
}
