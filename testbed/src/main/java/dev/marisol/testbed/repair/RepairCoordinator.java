package dev.marisol.testbed.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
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
import java.util.function.Consumer;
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

  private static final long SAVE_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** Receives each replica whose location has changed, after its process and address have. */
  @FunctionalInterface
  public interface MoveListener {
    void onReplicaMoved(int node, int generation);
  }

  private final Topology topology;
  private final EventLoop loop;
  private final ReplicaControl cluster;
  private final LatestSamples samples;
  private final List<MoveListener> listeners = new ArrayList<>();
  private final HostReports reports;
  private final Learners learners;
  private final ReplacedDirectories directories;

  /** The replicas that are due for a repair or a move, and for which no host has room. */
  private final Set<Integer> unplacedNodes = new TreeSet<>();

  /** By shard, since when this host has heard from a leader of it without a gap. */
  private final Map<Integer, Long> reachableSinceNanos = new TreeMap<>();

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
    reports = new HostReports(topology, loop);
    learners =
        new Learners(
            saved.learnerGenerationsByNode(), loop, cluster, reports, new LearnerListener());
    directories = new ReplacedDirectories(topology, loop, cluster, samples);
    ownReport = saved;
    IntStream.range(0, settings.countHosts())
        .boxed()
        .flatMap(host -> listReplicas(host).stream())
        .forEach(this::recordLocation);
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
    learners.getGenerations().forEach(learners::startLearner);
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
    reports.recordReport(host, report);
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
      if (!planner.hasRoomForEvacuation(
          topology.getShard(node), reports.listHostsWithRoom(learner -> false))) {
        throw new IllegalArgumentException(describeLackOfRoom(node) + "; nothing was changed");
      }
    }
    adoptLocations(changed, changed.filterNodes(node -> false));
  }

  /** Returns a line for each learner, each replica that cannot be rebuilt and each retired host. */
  public List<String> describeRepairs() {
    List<String> lines = new ArrayList<>();
    reports
        .listRecentReports()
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
    reports
        .listRecentReports()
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
      if (silence.isHealthy()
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
    List<Integer> hosts =
        reports.listHostsWithRoom(
            learner -> settings.countHosts() > 1 && topology.getShard(learner) == shard);
    Optional<Move> move;
    boolean isDue;
    if (!silence.isHealthy()) {
      // A leader that has yet to hear of the node's last move reports the silence before it.
      if (silence.generation() < locations.getGeneration(silence.node())) {
        return;
      }
      // The learner of another member gives way if it has the only room: it needs the silent one.
      List<Integer> preemptibleHosts =
          reports.listHostsWithRoom(learner -> learner == silence.node());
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

  private void startLearner(int node, MemberSilence silence) {
    int minGeneration =
        reports.listRecentReports().values().stream()
            .mapToInt(report -> report.learnerGenerationsByNode().getOrDefault(node, 0))
            .reduce(silence.node() == node ? silence.generation() : 0, Math::max);
    int generation =
        ReplicaLocations.createNextGeneration(
            locations.getGeneration(node), minGeneration, settings.localHost());
    if (settings.countHosts() > 1) {
      learners.getGenerations().keySet().stream()
          .filter(other -> topology.getShard(other) == topology.getShard(node))
          .forEach(learners::cancelLearner);
    }
    learners.startLearner(node, generation);
  }

  private void retireDirectories(MemberSilence silence) {
    directories.retireDirectories(silence, locations, learners.getGenerations().keySet());
  }

  private void recordLocation(int node) {
    directories.recordLocation(node, settings.getHost(node, locations) == settings.localHost());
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
      if (learners.finishLearner(node, generation)) {
        provenLocations = provenLocations.withGeneration(node, generation);
      }
      recordLocation(node);
      cluster.moveReplica(node, generation);
      listeners.forEach(listener -> listener.onReplicaMoved(node, generation));
    }
    saveRepairs();
  }

  /** It tries until a write succeeds. Meanwhile a start has the previous state, and catches up. */
  private void saveRepairs() {
    int saveNumber = ++saveCount;
    trySaveRepairs(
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

  private void trySaveRepairs(Consumer<Boolean> onDone) {
    publishReport();
    cluster.saveRepairs(ownReport.withLocations(provenLocations), onDone);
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
            locations,
            isPlanning && !learners.hasFailingLearner(),
            learners.getGenerations(),
            silences);
    reports.recordReport(settings.localHost(), ownReport);
  }

  private List<Integer> listReplicas(int host) {
    return settings.listReplicas(host, locations);
  }

  private final class LearnerListener implements Learners.Listener {
    @Override
    public void saveGenerations(Consumer<Boolean> onDone) {
      trySaveRepairs(onDone);
    }

    @Override
    public void onAdmitted(int node, int generation) {
      ReplicaLocations admitted = ReplicaLocations.ORIGINAL.withGeneration(node, generation);
      adoptLocations(admitted, admitted);
    }

    @Override
    public void onCancelled(int node) {
      recordLocation(node);
      saveRepairs();
    }
  }
}
