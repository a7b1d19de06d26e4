package dev.marisol.testbed.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.repair.RepairReport.MemberSilence;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Keeps this host's learners running until they are admitted. Confined to the runner's event loop.
 */
final class Learners {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long LEARNER_RESTART_DELAY_NANOS = SECONDS.toNanos(10);

  /** A learner that copies no booking and is not admitted for this long is ended. */
  private static final long INITIAL_STALL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long MAX_STALL_TIMEOUT_NANOS = MINUTES.toNanos(10);

  /** What the learners need of their coordinator. */
  interface Listener {
    /** Saves the present generations, and passes {@code onDone} whether that succeeded. */
    void saveGenerations(Consumer<Boolean> onDone);

    void onAdmitted(int node, int generation);

    /** The learner of {@code node} has ended without its admission. */
    void onCancelled(int node);
  }

  private final EventLoop loop;
  private final ReplicaControl cluster;
  private final HostReports reports;
  private final Listener listener;
  private final Map<Integer, Integer> learnerGenerationsByNode;

  /** Of the learners that have a process, or are about to. */
  private final Map<Integer, LearnerProgress> progressByNode = new TreeMap<>();

  /** The learners that have died or stalled, cannot write or have found a foreign directory. */
  private final Set<Integer> failingLearners = new TreeSet<>();

  /** {@code saved} has the generation of each learner of the previous start, by node. */
  Learners(
      Map<Integer, Integer> saved,
      EventLoop loop,
      ReplicaControl cluster,
      HostReports reports,
      Listener listener) {
    this.loop = loop;
    this.cluster = cluster;
    this.reports = reports;
    this.listener = listener;
    learnerGenerationsByNode = new TreeMap<>(saved);
  }

  /** Returns a copy of the generations, by node. */
  Map<Integer, Integer> getGenerations() {
    return new TreeMap<>(learnerGenerationsByNode);
  }

  boolean hasFailingLearner() {
    return !failingLearners.isEmpty();
  }

  void startLearner(int node, int generation) {
    learnerGenerationsByNode.put(node, generation);
    launchLearner(node, generation, INITIAL_STALL_TIMEOUT_NANOS);
  }

  /**
   * Ends a learner that {@code generation} of {@code node} has overtaken. Returns whether one has
   * that generation, whose process then becomes the node's.
   */
  boolean finishLearner(int node, int generation) {
    int learnerGeneration = learnerGenerationsByNode.getOrDefault(node, Integer.MAX_VALUE);
    if (learnerGeneration < generation) {
      cluster.stopLearner(node);
    }
    if (learnerGeneration <= generation) {
      removeLearner(node);
    }
    return learnerGeneration == generation;
  }

  /**
   * The generation is saved first: once the shard has admitted it, it must outlast a crash.
   *
   * @param stallTimeoutNanos doubles with each stall, since loading a large directory looks like
   *     one
   */
  private void launchLearner(int node, int generation, long stallTimeoutNanos) {
    LearnerProgress progress = new LearnerProgress(loop.nanoTime());
    progressByNode.put(node, progress);
    listener.saveGenerations(
        isSaved -> {
          if (!progress.equals(progressByNode.get(node))) {
            return;
          }
          if (!isSaved) {
            failLearner(node, progress, stallTimeoutNanos);
            return;
          }
          cluster.startLearner(
              node,
              generation,
              sample -> {
                if (progress.equals(progressByNode.get(node))) {
                  progress.recordSample(sample, loop.nanoTime());
                  handleLearnerSample(node, generation, sample);
                }
              },
              () -> failLearner(node, progress, stallTimeoutNanos));
        });
    watchLearner(node, progress, stallTimeoutNanos);
  }

  /** Only the time in which its shard could admit a learner counts toward its stall. */
  private void watchLearner(int node, LearnerProgress progress, long stallTimeoutNanos) {
    if (!progress.equals(progressByNode.get(node))) {
      return;
    }
    if (reports
        .findSilence(node)
        .filter(silence -> silence.isHealthy() || silence.node() == node)
        .isEmpty()) {
      progress.restartTimeout(loop.nanoTime());
    }
    if (progress.getStallNanos(loop.nanoTime()) >= stallTimeoutNanos) {
      cluster.stopLearner(node);
      failLearner(node, progress, Math.min(2 * stallTimeoutNanos, MAX_STALL_TIMEOUT_NANOS));
    } else {
      loop.schedule(POLL_INTERVAL_NANOS, () -> watchLearner(node, progress, stallTimeoutNanos));
    }
  }

  /**
   * Lets another host overtake the learner, and starts it again later. A shard that by then hears
   * from all its members has not admitted it, so it is dropped, and planned anew if it is needed.
   */
  private void failLearner(int node, LearnerProgress progress, long stallTimeoutNanos) {
    if (!progressByNode.remove(node, progress)) {
      return;
    }
    int generation = requireNonNull(learnerGenerationsByNode.get(node));
    failingLearners.add(node);
    loop.schedule(
        LEARNER_RESTART_DELAY_NANOS,
        () -> {
          if (!hasLearner(node, generation) || progressByNode.containsKey(node)) {
            return;
          }
          if (reports.findSilence(node).filter(MemberSilence::isHealthy).isPresent()) {
            cancelLearner(node);
          } else {
            launchLearner(node, generation, stallTimeoutNanos);
          }
        });
  }

  void cancelLearner(int node) {
    cluster.stopLearner(node);
    removeLearner(node);
    listener.onCancelled(node);
  }

  private void handleLearnerSample(int node, int generation, Sample sample) {
    long phaseCode = sample.getValue(Metric.STORE_PHASE);
    if (phaseCode == ReplicaPhase.MEMBER.getCode()) {
      listener.onAdmitted(node, generation);
    } else if (phaseCode == ReplicaPhase.RETIRED.getCode()) {
      cancelLearner(node);
    } else if (sample.getValue(Metric.STORE_DIRECTORY_CONFLICT) != 0) {
      failingLearners.add(node);
    } else {
      failingLearners.remove(node);
    }
  }

  private boolean hasLearner(int node, int generation) {
    return learnerGenerationsByNode.getOrDefault(node, 0) == generation;
  }

  private void removeLearner(int node) {
    learnerGenerationsByNode.remove(node);
    progressByNode.remove(node);
    failingLearners.remove(node);
  }
}
