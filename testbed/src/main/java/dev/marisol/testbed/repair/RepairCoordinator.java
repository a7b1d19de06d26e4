package dev.marisol.testbed.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.repair.RepairPlanner.Move;
import dev.marisol.testbed.repair.RepairReport.MemberSilence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.lang3.Validate;

/**
 * One host's part in rebuilding replicas. Confined to the runner's event loop.
 *
 * <p>No host is in charge. Each reads the {@link RepairReport}s of all, plans the same moves, and
 * starts the learners that fall to itself. Hosts that disagree start two learners or, for a moment,
 * none. That is safe, since only the shard's log makes a learner a member. The hosts of the shard's
 * replicas then report the new location, and every host gives its nodes that address.
 */
public final class RepairCoordinator {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A host without a report for this long takes no replica, and its silences no longer count. */
  private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A running replica is moved only while no member of its shard is silent for longer. */
  private static final long MAX_HEALTHY_SILENCE_NANOS = MILLISECONDS.toNanos(500);

  /** By then a leader's report shows whether a replica that has moved is silent. */
  private static final long RETIREMENT_DELAY_NANOS =
      REPORT_TIMEOUT_NANOS + MAX_HEALTHY_SILENCE_NANOS;

  private static final long SAVE_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long LEARNER_RESTART_DELAY_NANOS = SECONDS.toNanos(10);

  /** A learner that copies no booking and is not admitted for this long is ended. */
  private static final long INITIAL_STALL_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private static final long MAX_STALL_TIMEOUT_NANOS = MINUTES.toNanos(10);

  /** Receives each replica whose location has changed, after its process and address have. */
  @FunctionalInterface
  public interface MoveListener {
    void onReplicaMoved(int node, int generation);
  }

  private record ReceivedReport(RepairReport report, long arrivalNanos) {}

  private final Topology topology;
  private final EventLoop loop;
  private final ReplicaControl cluster;
  private final LatestSamples samples;
  private final List<MoveListener> listeners = new ArrayList<>();
  private final Map<Integer, ReceivedReport> reportsByHost = new TreeMap<>();
  private final Map<Integer, Integer> learnerGenerationsByNode;

  /** Of the learners that have a process, or are about to. */
  private final Map<Integer, LearnerProgress> progressByNode = new TreeMap<>();

  /** The learners that have died or stalled, cannot write or have found a foreign directory. */
  private final Set<Integer> failingLearners = new TreeSet<>();

  /** The replicas that are due for a repair or a move, and for which no host has room. */
  private final Set<Integer> unplacedNodes = new TreeSet<>();

  /** By shard, since when this host has heard from a leader of it without a gap. */
  private final Map<Integer, Long> reachableSinceNanos = new TreeMap<>();

  /** The replicas on other hosts of which this host may still have a directory, and since when. */
  private final Map<Integer, Long> unretiredSinceNanos = new TreeMap<>();

  private RepairSettings settings;
  private ReplicaLocations locations;

  /**
   * Those of {@link #locations} that do not rest only on another host's file. Only these are saved.
   */
  private ReplicaLocations provenLocations;

  private volatile RepairReport ownReport;
  private boolean isPlanning;
  private int saveCount;

  /** {@code saved} has the locations and learners that this host last saved. */
  public RepairCoordinator(
      RepairSettings settings,
      RepairReport saved,
      EventLoop loop,
      ReplicaControl cluster,
      LatestSamples samples) {
    this.settings = settings;
    this.topology = settings.topology();
    this.loop = loop;
    this.cluster = cluster;
    this.samples = samples;
    locations = saved.locations();
    provenLocations = locations;
    learnerGenerationsByNode = new TreeMap<>(saved.learnerGenerationsByNode());
    ownReport = saved;
    IntStream.range(0, settings.countHosts())
        .filter(host -> host != settings.localHost())
        .forEach(
            host ->
                listReplicas(host).forEach(node -> unretiredSinceNanos.put(node, loop.nanoTime())));
  }

  /** Adopts settings that differ only by further hosts. */
  public void setSettings(RepairSettings newSettings) {
    settings = newSettings;
  }

  public void addListener(MoveListener listener) {
    listeners.add(listener);
  }

  /**
   * Starts the learners of this host's previous start. The shard may have admitted one, and would
   * then need it to start.
   */
  public void resumeLearners() {
    Map.copyOf(learnerGenerationsByNode)
        .forEach(
            (node, generation) -> launchLearner(node, generation, INITIAL_STALL_TIMEOUT_NANOS));
  }

  /** Begins to plan repairs, and to offer this host for them. Called once its nodes run. */
  public void startPlanning() {
    if (settings.delay() != null && topology.replicas() > 1) {
      isPlanning = true;
      planRepairs(settings.delay());
    }
  }

  /** Thread-safe. */
  public RepairReport getReport() {
    return ownReport;
  }

  /**
   * Adopts the locations in the report of {@code host}, all of which come from the shards' logs.
   */
  public void receiveReport(int host, RepairReport report) {
    receiveReport(host, report, shard -> true);
  }

  /**
   * Adopts the locations in the report of {@code host}, unless it names unknown nodes or hosts.
   *
   * @param isConfirmed accepts the shards whose generations a leader has vouched for
   */
  public void receiveReport(int host, RepairReport report, Predicate<Integer> isConfirmed) {
    try {
      report.checkBounds(topology, settings.countHosts());
    } catch (IllegalArgumentException outOfBounds) {
      return;
    }
    recordReport(host, report);
    adoptLocations(
        report.locations(),
        report.locations().filterNodes(node -> isConfirmed.test(topology.getShard(node))));
    report.silences().forEach(this::retireDirectories);
  }

  /**
   * Adopts the {@code generations}, by replica index, that a replica on this host has read from the
   * log of {@code shard}. The host of a new one may be lost before it can report its admission.
   */
  public void adoptCommittedGenerations(int shard, List<Integer> generations) {
    ReplicaLocations committed = ReplicaLocations.ORIGINAL;
    for (int replica = 0; replica < generations.size(); replica++) {
      if (ReplicaLocations.isRebuiltOnKnownHost(generations.get(replica), settings.countHosts())) {
        committed =
            committed.withGeneration(
                topology.getStoreIndex(shard, replica), generations.get(replica));
      }
    }
    adoptLocations(committed, committed);
  }

  /**
   * Moves every replica off {@code host} and builds none there, or with {@code isRetired} false,
   * ends that.
   *
   * @throws IllegalArgumentException if one of its shards has no room for all replicas of retired
   *     hosts
   */
  public void setRetired(int host, boolean isRetired) {
    Validate.isTrue(
        topology.replicas() > 1 && settings.countHosts() > 1,
        "retiring a host takes --hosts, and topology.replicas of 3 or 5");
    ReplicaLocations changed = locations.withRetirement(host, isRetired);
    RepairPlanner planner = new RepairPlanner(settings, changed);
    for (int node : isRetired ? listReplicas(host) : List.<Integer>of()) {
      if (!planner.hasRoomForEvacuation(topology.getShard(node), listHostsWithRoom())) {
        throw new IllegalArgumentException(describeLackOfRoom(node) + "; nothing was changed");
      }
    }
    adoptLocations(changed, changed.filterNodes(node -> false));
  }

  /** Returns a line for each learner, each replica that cannot be rebuilt and each retired host. */
  public List<String> describeRepairs() {
    List<String> lines = new ArrayList<>();
    listRecentReports()
        .forEach(
            (host, report) ->
                new TreeSet<>(report.learnerGenerationsByNode().keySet())
                    .forEach(
                        node ->
                            lines.add(
                                "%s is being rebuilt on host %d%s"
                                    .formatted(
                                        topology.getNodeName(node),
                                        host,
                                        report.hasRoom() ? "" : ", where a learner fails"))));
    unplacedNodes.forEach(node -> lines.add(describeLackOfRoom(node)));
    IntStream.range(0, settings.countHosts())
        .filter(locations::isRetired)
        .forEach(
            host ->
                lines.add(
                    "host %d is retired, and has %d replicas left"
                        .formatted(host, listReplicas(host).size())));
    return lines;
  }

  private String describeLackOfRoom(int node) {
    return ("%s cannot be rebuilt: no host has room. That takes one that replies, is not retired and"
            + " has no replica of store-%d")
        .formatted(topology.getNodeName(node), topology.getShard(node));
  }

  private void planRepairs(Duration delay) {
    loop.schedule(POLL_INTERVAL_NANOS, () -> planRepairs(delay));
    publishReport();
    ownReport.silences().forEach(this::retireDirectories);
    RepairPlanner planner = new RepairPlanner(settings, locations);
    Map<Integer, MemberSilence> silencesByShard = new TreeMap<>();
    Set<Integer> learnerNodes = new TreeSet<>();
    listRecentReports()
        .forEach(
            (host, report) -> {
              report
                  .silences()
                  .forEach(
                      silence -> silencesByShard.put(topology.getShard(silence.node()), silence));
              for (int node : report.learnerGenerationsByNode().keySet()) {
                planner.addLearner(host);
                // A learner that fails keeps trying, but another host may overtake it.
                if (report.hasRoom()) {
                  learnerNodes.add(node);
                }
              }
            });
    reachableSinceNanos.keySet().retainAll(silencesByShard.keySet());
    silencesByShard
        .keySet()
        .forEach(shard -> reachableSinceNanos.putIfAbsent(shard, loop.nanoTime()));
    unplacedNodes.clear();
    for (MemberSilence silence : silencesByShard.values()) {
      // A silent replica must not wait for another's learner, whose admission needs it.
      int shard = topology.getShard(silence.node());
      if (isHealthy(silence)
          ? learnerNodes.stream().noneMatch(node -> topology.getShard(node) == shard)
          : !learnerNodes.contains(silence.node())) {
        planShard(planner, silence, delay.toNanos());
      }
    }
  }

  /**
   * Plans a move as soon as it is foreseeable, and starts it only when it is due. Each host finds
   * the moves due in another order, which must not change the hosts that it chooses for them.
   */
  private void planShard(RepairPlanner planner, MemberSilence silence, long delayNanos) {
    int shard = topology.getShard(silence.node());
    List<Integer> hosts = new ArrayList<>(listHostsWithRoom());
    if (settings.countHosts() > 1) {
      hosts.removeIf(host -> hasLearnerOfShard(host, shard));
    }
    Optional<Move> move;
    boolean isDue;
    if (!isHealthy(silence)) {
      // A leader that has yet to hear of the node's last move reports the silence before it.
      if (silence.generation() < locations.getGeneration(silence.node())) {
        return;
      }
      // The learner of another member gives way if it has the only room: it needs the silent one.
      List<Integer> preemptibleHosts =
          listHostsWithRoom().stream()
              .filter(host -> !getLearners(host).contains(silence.node()))
              .toList();
      move =
          planner
              .planRebuild(silence.node(), hosts)
              .or(() -> planner.planRebuild(silence.node(), preemptibleHosts));
      isDue =
          silence.durationNanos() >= delayNanos
              || locations.isRetired(settings.getHost(silence.node(), locations));
      if (isDue && move.isEmpty()) {
        unplacedNodes.add(silence.node());
      }
    } else {
      move = planner.planEvacuation(shard, hosts);
      if (move.isEmpty()) {
        unplacedNodes.addAll(planner.listRetiredNodes(shard));
      }
      // A zone that comes and goes gets no replica until it has stayed for the delay.
      isDue =
          move.isPresent()
              || loop.nanoTime() - requireNonNull(reachableSinceNanos.get(shard)) >= delayNanos;
      move = move.or(() -> planner.planSpread(shard, hosts));
    }
    move.ifPresent(planned -> planner.addLearner(planned.host()));
    if (isDue && move.isPresent() && move.get().host() == settings.localHost()) {
      startLearner(move.get().node(), silence);
    }
  }

  /**
   * Sets aside the directories of a shard's moved replicas once its leader hears from every member.
   * Until a successor has caught up, such a directory may be the only one with some bookings.
   */
  private void retireDirectories(MemberSilence silence) {
    int shard = topology.getShard(silence.node());
    for (int node : List.copyOf(unretiredSinceNanos.keySet())) {
      int generation = locations.getGeneration(node);
      if (topology.getShard(node) == shard
          && isHealthy(silence)
          && loop.nanoTime() - requireNonNull(unretiredSinceNanos.get(node))
              >= RETIREMENT_DELAY_NANOS
          && !learnerGenerationsByNode.containsKey(node)
          && samples
              .findRecentSample(node)
              .filter(sample -> sample.getValue(Metric.STORE_RECOVERING) != 0)
              .isEmpty()) {
        unretiredSinceNanos.remove(node);
        cluster.retireDirectory(node, generation);
      }
    }
  }

  private static boolean isHealthy(MemberSilence silence) {
    return silence.durationNanos() <= MAX_HEALTHY_SILENCE_NANOS;
  }

  private void startLearner(int node, MemberSilence silence) {
    int minGeneration =
        listRecentReports().values().stream()
            .mapToInt(report -> report.learnerGenerationsByNode().getOrDefault(node, 0))
            .reduce(silence.node() == node ? silence.generation() : 0, Math::max);
    int generation =
        ReplicaLocations.createNextGeneration(
            locations.getGeneration(node), minGeneration, settings.localHost());
    if (settings.countHosts() > 1) {
      List.copyOf(learnerGenerationsByNode.keySet()).stream()
          .filter(other -> topology.getShard(other) == topology.getShard(node))
          .forEach(this::cancelLearner);
    }
    learnerGenerationsByNode.put(node, generation);
    launchLearner(node, generation, INITIAL_STALL_TIMEOUT_NANOS);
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
    publishReport();
    cluster.saveRepairs(
        ownReport.withLocations(provenLocations),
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
    if (findSilence(node)
        .filter(silence -> isHealthy(silence) || silence.node() == node)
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
          if (findSilence(node).filter(RepairCoordinator::isHealthy).isPresent()) {
            cancelLearner(node);
            saveRepairs();
          } else {
            launchLearner(node, generation, stallTimeoutNanos);
          }
        });
  }

  private void cancelLearner(int node) {
    cluster.stopLearner(node);
    removeLearner(node);
    if (settings.getHost(node, locations) != settings.localHost()) {
      unretiredSinceNanos.put(node, loop.nanoTime());
    }
  }

  private void handleLearnerSample(int node, int generation, Sample sample) {
    long phaseCode = sample.getValue(Metric.STORE_PHASE);
    if (phaseCode == ReplicaPhase.MEMBER.getCode()) {
      ReplicaLocations admitted = ReplicaLocations.ORIGINAL.withGeneration(node, generation);
      adoptLocations(admitted, admitted);
    } else if (phaseCode == ReplicaPhase.RETIRED.getCode()) {
      cancelLearner(node);
      saveRepairs();
    } else if (sample.getValue(Metric.STORE_DIRECTORY_CONFLICT) != 0) {
      failingLearners.add(node);
    } else {
      failingLearners.remove(node);
    }
  }

  /** Merges {@code reported} into the locations. {@code proven} is a part of it. */
  private void adoptLocations(ReplicaLocations reported, ReplicaLocations proven) {
    ReplicaLocations merged = locations.mergeWith(reported);
    ReplicaLocations mergedProven = provenLocations.mergeWith(proven);
    if (merged.equals(locations) && mergedProven.equals(provenLocations)) {
      return;
    }
    provenLocations = mergedProven;
    ReplicaLocations previous = locations;
    locations = merged;
    for (int node : new TreeSet<>(merged.generationsByNode().keySet())) {
      int generation = merged.getGeneration(node);
      if (generation == previous.getGeneration(node)) {
        continue;
      }
      int learnerGeneration = learnerGenerationsByNode.getOrDefault(node, Integer.MAX_VALUE);
      if (learnerGeneration < generation) {
        cluster.stopLearner(node);
      } else if (learnerGeneration == generation) {
        provenLocations = provenLocations.withGeneration(node, generation);
      }
      if (learnerGeneration <= generation) {
        removeLearner(node);
      }
      if (ReplicaLocations.getHost(generation) == settings.localHost()) {
        unretiredSinceNanos.remove(node);
      } else {
        unretiredSinceNanos.put(node, loop.nanoTime());
      }
      cluster.moveReplica(node, generation);
      listeners.forEach(listener -> listener.onReplicaMoved(node, generation));
    }
    saveRepairs();
  }

  private boolean hasLearnerOfShard(int host, int shard) {
    return getLearners(host).stream().anyMatch(node -> topology.getShard(node) == shard);
  }

  private Set<Integer> getLearners(int host) {
    return requireNonNull(reportsByHost.get(host)).report().learnerGenerationsByNode().keySet();
  }

  /** Returns the longest silence that a leader of the shard of {@code node} has lately reported. */
  private Optional<MemberSilence> findSilence(int node) {
    return listRecentReports().values().stream()
        .flatMap(report -> report.silences().stream())
        .filter(silence -> topology.getShard(silence.node()) == topology.getShard(node))
        .findFirst();
  }

  private boolean hasLearner(int node, int generation) {
    return learnerGenerationsByNode.getOrDefault(node, 0) == generation;
  }

  private void removeLearner(int node) {
    learnerGenerationsByNode.remove(node);
    progressByNode.remove(node);
    failingLearners.remove(node);
  }

  /** It tries until a write succeeds. Meanwhile a start has the previous state, and catches up. */
  private void saveRepairs() {
    publishReport();
    int saveNumber = ++saveCount;
    cluster.saveRepairs(
        ownReport.withLocations(provenLocations),
        isSaved -> {
          if (!isSaved) {
            loop.schedule(
                SAVE_RETRY_DELAY_NANOS,
                () -> {
                  if (saveNumber == saveCount) {
                    saveRepairs();
                  }
                });
          }
        });
  }

  private void publishReport() {
    List<MemberSilence> silences = new ArrayList<>();
    for (int node : listReplicas(settings.localHost())) {
      samples
          .findRecentSample(node)
          .filter(sample -> sample.getValue(Metric.STORE_SILENT_REPLICA) >= 0)
          .map(
              sample ->
                  new MemberSilence(
                      topology.getStoreIndex(
                          topology.getShard(node),
                          (int) sample.getValue(Metric.STORE_SILENT_REPLICA)),
                      (int) sample.getValue(Metric.STORE_SILENT_GENERATION),
                      sample.getValue(Metric.STORE_SILENT_NANOS)))
          .ifPresent(silences::add);
    }
    ownReport =
        new RepairReport(
            locations, isPlanning && failingLearners.isEmpty(), learnerGenerationsByNode, silences);
    recordReport(settings.localHost(), ownReport);
  }

  private void recordReport(int host, RepairReport report) {
    reportsByHost.put(host, new ReceivedReport(report, loop.nanoTime()));
  }

  private Map<Integer, RepairReport> listRecentReports() {
    Map<Integer, RepairReport> reports = new TreeMap<>();
    reportsByHost.forEach(
        (host, received) -> {
          if (isRecent(received)) {
            reports.put(host, received.report());
          }
        });
    return reports;
  }

  private List<Integer> listHostsWithRoom() {
    return listRecentReports().entrySet().stream()
        .filter(entry -> entry.getValue().hasRoom())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isRecent(ReceivedReport received) {
    return loop.nanoTime() - received.arrivalNanos() < REPORT_TIMEOUT_NANOS;
  }

  private List<Integer> listReplicas(int host) {
    return settings.listReplicas(host, locations);
  }
}
