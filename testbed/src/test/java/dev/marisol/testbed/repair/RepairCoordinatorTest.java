package dev.marisol.testbed.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testing.SlowSimulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a coordinator on each host against a model of the shards. A shard with a majority reports
 * its longest silence, and admits a learner after a second.
 */
@SlowSimulation
class RepairCoordinatorTest {
  private static final int SHARD_COUNT = 5;
  private static final Topology TOPOLOGY = new Topology(0, 0, 0, SHARD_COUNT, 3);
  private static final Duration DELAY = Duration.ofSeconds(10);
  private static final List<String> SIX_HOSTS =
      List.of("a@east", "b@west", "c@north", "d@east", "e@west", "f@north");

  private static final List<String> FOUR_HOSTS = List.of("a", "b", "c", "d");

  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
  private ReplicaLocations committed = ReplicaLocations.ORIGINAL;
  private int learnerCount;

  @Test
  void rebuildsLostZoneAfterDelayAndSpreadsOutWhenItReturns() {
    startHosts(SIX_HOSTS);
    List.of(2, 5).forEach(host -> hosts.get(host).isUp = false);
    runForSeconds(9);
    assertThat(learnerCount).isZero();

    runForSeconds(3);
    assertThat(learnerCount).isEqualTo(SHARD_COUNT);
    assertThat(listNodes().map(this::getHost)).doesNotContain(2, 5);
    for (int host : List.of(0, 1, 3, 4)) {
      assertThat(listNodes().filter(node -> getHost(node) == host).count()).isBetween(3L, 4L);
    }
    assertHostsAgree();

    List.of(2, 5).forEach(host -> hosts.get(host).isUp = true);
    runForSeconds(9);
    assertThat(learnerCount).isEqualTo(SHARD_COUNT);
    runForSeconds(60);
    assertThat(learnerCount).isEqualTo(2 * SHARD_COUNT);
    assertEachShardSpansThreeZones();
    assertHostsAgree();
  }

  @Test
  void rebuildsLostHostInItsOwnZone() {
    startHosts(SIX_HOSTS);
    hosts.get(0).isUp = false;
    runForSeconds(15);
    assertThat(listNodes().map(this::getHost)).doesNotContain(0);
    assertEachShardSpansThreeZones();
  }

  @Test
  void reportsLackOfRoomAndChangesNothing() {
    startHosts(List.of("a", "b", "c"));
    hosts.get(2).isUp = false;
    runForSeconds(30);
    assertThat(learnerCount).isZero();
    assertThat(hosts.get(0).coordinator.describeRepairs())
        .hasSize(SHARD_COUNT)
        .allMatch(line -> line.contains("cannot be rebuilt: no host has room"));

    assertThatThrownBy(() -> hosts.get(0).coordinator.setRetired(1, true))
        .hasMessageContaining("no host has room");
    assertThat(hosts.get(0).coordinator.getReport().locations())
        .isEqualTo(ReplicaLocations.ORIGINAL);
  }

  @Test
  void movesEveryReplicaOffRetiredHostAndBuildsNoneThere() {
    startHosts(SIX_HOSTS);
    hosts.get(1).coordinator.setRetired(3, true);
    runForSeconds(5);
    assertThat(listNodes().map(this::getHost)).doesNotContain(3);
    assertThat(hosts.get(4).coordinator.describeRepairs())
        .containsExactly("host 3 is retired, and has 0 replicas left");

    hosts.get(0).isUp = false;
    runForSeconds(30);
    assertThat(listNodes().map(this::getHost)).doesNotContain(0, 3);

    hosts.get(2).coordinator.setRetired(3, false);
    runForSeconds(30);
    assertEachShardSpansThreeZones();
  }

  @Test
  void anotherHostOvertakesLearnerThatCannotWrite() {
    startHosts(SIX_HOSTS);
    hosts.get(3).isDiskFull = true;
    hosts.get(0).isUp = false;
    runForSeconds(20);
    assertThat(listNodes().map(this::getHost)).doesNotContain(0);
    assertThat(committed.generationsByNode().values())
        .noneMatch(generation -> ReplicaLocations.getHost(generation) == 3);

    hosts.get(3).isDiskFull = false;
    runForSeconds(20);
    assertEachShardSpansThreeZones();
    assertHostsAgree();
  }

  @Test
  void rebuildsSilentReplicaWhileAnotherOfItsShardMoves() {
    startHosts(SIX_HOSTS);
    hosts.get(0).coordinator.setRetired(3, true);
    world.runFor(MILLISECONDS.toNanos(500));
    List.of(1, 4).forEach(host -> hosts.get(host).isUp = false);
    runForSeconds(20);
    assertThat(listNodes().map(this::getHost)).doesNotContain(1, 3, 4);
    assertHostsAgree();
  }

  /** The only free host has a learner whose admission needs the lost replica. */
  @Test
  void rebuildsSilentReplicaOnTheHostOfABlockedLearner() {
    startHosts(FOUR_HOSTS);
    hosts.get(3).coordinator.setRetired(0, true);
    world.runFor(MILLISECONDS.toNanos(500));
    hosts.get(1).isUp = false;

    runForSeconds(15);

    assertThat(listNodes(0).map(this::getHost)).containsExactly(0, 3, 2);
    assertThat(hosts.get(3).coordinator.describeRepairs())
        .anyMatch(line -> line.startsWith("store-0-0 cannot be rebuilt: no host has room"));
    assertHostsAgree();
  }

  @Test
  void anotherHostOvertakesLearnerThatHangs() {
    startHosts(SIX_HOSTS);
    hosts.get(3).areLearnersPaused = true;
    hosts.get(0).isUp = false;

    runForSeconds(30);

    assertThat(listNodes().map(this::getHost)).doesNotContain(0);
  }

  @Test
  void refusesSecondRetirementWhileTheFirstNeedsTheOnlyRoom() {
    RepairSettings settings =
        new RepairSettings(new Topology(0, 0, 0, 1, 3), DELAY, FOUR_HOSTS, List.of(0, 1, 2), 3);
    RepairCoordinator coordinator = new Host(settings, RepairReport.NONE).coordinator;
    coordinator.startPlanning();
    coordinator.setRetired(0, true);

    assertThatThrownBy(() -> coordinator.setRetired(1, true))
        .hasMessageContaining("no host has room");
  }

  @Test
  void rebuildsSilentReplicasOfRetiredHostAtOnce() {
    startHosts(SIX_HOSTS);
    hosts.get(0).isUp = false;
    runForSeconds(1);
    hosts.get(1).coordinator.setRetired(0, true);

    runForSeconds(5);

    assertThat(listNodes().map(this::getHost)).doesNotContain(0);
  }

  @Test
  void retiresDirectoryOnlyOnceItsSuccessorAnswersTheLeader() {
    startHosts(SIX_HOSTS);
    int node = listNodes().filter(other -> getHost(other) == 0).findFirst().orElseThrow();
    hosts.get(3).isUp = false;
    hosts.get(0).retiredNodes.clear();
    committed = committed.withGeneration(node, 256 + 3);

    hosts.get(0).coordinator.receiveReport(1, RepairReport.NONE.withLocations(committed));
    runForSeconds(5);
    assertThat(hosts.get(0).retiredNodes).doesNotContain(node);

    hosts.get(3).isUp = true;
    runForSeconds(1);
    assertThat(hosts.get(0).retiredNodes).contains(node);
  }

  @Test
  void savesLocationFromAnotherHostsFileOnlyOnceALeaderConfirmsIt() {
    startHosts(SIX_HOSTS);
    Host host = hosts.get(0);
    RepairReport report = RepairReport.NONE.withLocations(committed.withGeneration(0, 256 + 3));

    host.coordinator.receiveReport(1, report, shard -> false);
    assertThat(host.addresses).containsEntry(0, 256 + 3);
    assertThat(host.saved.locations()).isEqualTo(ReplicaLocations.ORIGINAL);

    host.coordinator.receiveReport(1, report, shard -> true);
    assertThat(host.saved.locations()).isEqualTo(report.locations());
  }

  /** The learner's host is replaced by an empty one before it reports the admission. */
  @Test
  void hostsTakeLocationFromTheLogOfTheShard() {
    startHosts(SIX_HOSTS);
    committed = committed.withGeneration(0, 256 + 3);

    hosts.get(getHost(1)).coordinator.adoptCommittedGenerations(0, List.of(256 + 3));
    runForSeconds(1);

    assertThat(learnerCount).isZero();
    assertHostsAgree();
  }

  /** No leader reports a silence, so only the saved learner can complete the change. */
  @Test
  void restartedHostResumesLearnerThatItsShardHasAdmitted() {
    startHosts(SIX_HOSTS);
    hosts.get(0).isUp = false;
    assertThat(world.runUntil(() -> !hosts.get(3).learners.isEmpty(), SECONDS.toNanos(15)))
        .isTrue();
    RepairReport saved = hosts.get(3).saved;
    committed = new ReplicaLocations(saved.learnerGenerationsByNode(), Map.of());
    hosts.forEach(host -> host.isUp = false);

    Host restarted = new Host(hosts.get(3).settings, saved);
    hosts.set(3, restarted);
    restarted.coordinator.resumeLearners();
    runForSeconds(1);
    assertThat(restarted.saved.locations()).isEqualTo(committed);
    assertThat(restarted.saved.learnerGenerationsByNode()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void convergesAfterRandomOutages(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    startHosts(SIX_HOSTS);
    for (int step = 0; step < 20; step++) {
      hosts.get(random.nextInt(hosts.size())).isUp = random.nextInt(3) > 0;
      world.runFor(MILLISECONDS.toNanos(random.nextInt(12_000)));
    }
    hosts.forEach(host -> host.isUp = true);
    runForSeconds(60);
    int settledCount = learnerCount;
    runForSeconds(60);

    assertThat(learnerCount).isPositive().isEqualTo(settledCount);
    assertEachShardSpansThreeZones();
    assertHostsAgree();
  }

  @Test
  void savedStateSurvivesChangeOfOtherTiers(@TempDir Path directory) throws IOException {
    RepairFile.writeState(
        directory,
        RepairSettings.createLocal(TOPOLOGY, null),
        List.of(),
        new RepairReport(
            new ReplicaLocations(Map.of(4, 512), Map.of(0, 2)), true, Map.of(5, 256), List.of()));
    RepairSettings larger = RepairSettings.createLocal(new Topology(2, 2, 2, SHARD_COUNT, 3), null);

    assertThat(RepairFile.readState(directory, larger))
        .isEqualTo(
            new RepairReport(
                new ReplicaLocations(Map.of(10, 512), Map.of(0, 2)),
                false,
                Map.of(11, 256),
                List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "\\{, [, damaged",
    "learner_generations, learners, damaged",
    "version\" : 2, version\" : 3, format_version must be in",
    "index\" : 0, index\" : 1, it is of host 1",
    "store-1-1\" :, store-9-1\" :, no replicas [store-9-1]",
    "512, 513, host must be in"
  })
  void refusesFileOfAnotherChain(
      String pattern, String replacement, String cause, @TempDir Path directory)
      throws IOException {
    RepairSettings settings = RepairSettings.createLocal(TOPOLOGY, null);
    RepairFile.writeState(
        directory,
        settings,
        List.of(),
        new RepairReport(
            new ReplicaLocations(Map.of(4, 512), Map.of()), true, Map.of(), List.of()));
    Path file = directory.resolve(RepairFile.FILE_NAME);
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));

    assertThatThrownBy(() -> RepairFile.readState(directory, settings))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(RepairFile.FILE_NAME, cause);
  }

  private void startHosts(List<String> entries) {
    for (int index = 0; index < entries.size(); index++) {
      HostList list = HostList.parseEntries(entries, index, 1, 10_000, "0.0.0.0", "x".repeat(16));
      hosts.add(new Host(list.createRepairSettings(TOPOLOGY, DELAY), RepairReport.NONE));
    }
    hosts.forEach(host -> host.coordinator.startPlanning());
    simulateTick();
    runForSeconds(15);
  }

  private void simulateTick() {
    world.getLoop().schedule(MILLISECONDS.toNanos(100), this::simulateTick);
    listNodes().filter(this::isRunning).forEach(silentSinceNanos::remove);
    listNodes().forEach(node -> silentSinceNanos.putIfAbsent(node, world.nanoTime()));
    IntStream.range(0, SHARD_COUNT).filter(this::hasMajority).forEach(this::reportSilence);
    List<Host> upHosts = hosts.stream().filter(host -> host.isUp).toList();
    for (Host host : upHosts) {
      List.copyOf(host.learners.values()).forEach(host::advanceLearner);
      upHosts.stream()
          .filter(other -> !other.equals(host))
          .forEach(
              other ->
                  other.coordinator.receiveReport(
                      host.settings.localHost(), host.coordinator.getReport()));
    }
  }

  private void reportSilence(int shard) {
    int leader = listNodes(shard).filter(this::isRunning).findFirst().orElseThrow();
    int silent = listNodes(shard).filter(node -> !isRunning(node)).findFirst().orElse(leader);
    Map<Metric, Long> values =
        Map.of(
            Metric.STORE_SILENT_REPLICA,
            (long) TOPOLOGY.getReplica(silent),
            Metric.STORE_SILENT_GENERATION,
            (long) committed.getGeneration(silent),
            Metric.STORE_SILENT_NANOS,
            world.nanoTime() - silentSinceNanos.get(silent));
    hosts.get(getHost(leader)).samples.addSample(createSample(leader, values));
  }

  private Sample createSample(int node, Map<Metric, Long> values) {
    return new Sample(
        node,
        0,
        world.nanoTime(),
        Arrays.stream(Metric.values())
            .mapToLong(metric -> values.getOrDefault(metric, 0L))
            .toArray());
  }

  private boolean hasMajority(int shard) {
    return listNodes(shard).filter(this::isRunning).count() >= 2;
  }

  private boolean isRunning(int node) {
    Host host = hosts.get(getHost(node));
    return host.isUp && host.saved.locations().getGeneration(node) == committed.getGeneration(node);
  }

  private int getHost(int node) {
    return hosts.get(0).settings.getHost(node, committed);
  }

  private void assertEachShardSpansThreeZones() {
    List<String> zones = hosts.get(0).settings.zones();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(listNodes(shard).mapToObj(node -> zones.get(getHost(node))))
          .containsExactlyInAnyOrder("east", "west", "north");
    }
  }

  private void assertHostsAgree() {
    assertThat(hosts)
        .filteredOn(host -> host.isUp)
        .allSatisfy(host -> assertThat(host.addresses).isEqualTo(committed.generationsByNode()))
        .allSatisfy(host -> assertThat(host.learners).isEmpty());
  }

  private void runForSeconds(long seconds) {
    world.runFor(SECONDS.toNanos(seconds));
  }

  private static IntStream listNodes() {
    return IntStream.range(0, TOPOLOGY.countNodes());
  }

  private static IntStream listNodes(int shard) {
    return listNodes().filter(node -> TOPOLOGY.getShard(node) == shard);
  }

  private record Learner(int node, int generation, long startNanos, Consumer<Sample> onSample) {}

  private final class Host implements ReplicaControl {
    final RepairSettings settings;
    final LatestSamples samples = new LatestSamples(world.getLoop());
    final RepairCoordinator coordinator;
    final Map<Integer, Learner> learners = new HashMap<>();
    final Map<Integer, Integer> addresses = new HashMap<>();
    final Set<Integer> retiredNodes = new TreeSet<>();
    RepairReport saved;
    boolean isUp = true;
    boolean isDiskFull;
    boolean areLearnersPaused;

    Host(RepairSettings settings, RepairReport saved) {
      this.settings = settings;
      this.saved = saved;
      coordinator = new RepairCoordinator(settings, saved, world.getLoop(), this, samples);
    }

    void advanceLearner(Learner learner) {
      if (areLearnersPaused) {
        return;
      }
      int node = learner.node();
      if (!isDiskFull
          && world.nanoTime() - learner.startNanos() > SECONDS.toNanos(1)
          && learner.generation() > committed.getGeneration(node)
          && listNodes(TOPOLOGY.getShard(node))
              .allMatch(other -> other == node || isRunning(other))) {
        committed = committed.withGeneration(node, learner.generation());
        silentSinceNanos.put(node, world.nanoTime());
      }
      int order = Integer.signum(committed.getGeneration(node) - learner.generation());
      ReplicaPhase phase =
          List.of(ReplicaPhase.LEARNER, ReplicaPhase.MEMBER, ReplicaPhase.RETIRED).get(order + 1);
      DirectoryConflict conflict =
          isDiskFull ? DirectoryConflict.UNWRITABLE : DirectoryConflict.NONE;
      learner
          .onSample()
          .accept(
              createSample(
                  node,
                  Map.of(
                      Metric.STORE_PHASE,
                      (long) phase.getCode(),
                      Metric.STORE_DIRECTORY_CONFLICT,
                      (long) conflict.getCode())));
    }

    @Override
    public void startLearner(
        int node, int generation, Consumer<Sample> onSample, Runnable onDeath) {
      assertThat(saved.learnerGenerationsByNode()).containsEntry(node, generation);
      assertThat(learners.put(node, new Learner(node, generation, world.nanoTime(), onSample)))
          .isNull();
      learnerCount++;
    }

    @Override
    public void stopLearner(int node) {
      learners.remove(node);
    }

    @Override
    public void moveReplica(int node, int generation) {
      addresses.put(node, generation);
      learners
          .values()
          .removeIf(learner -> learner.node() == node && learner.generation() == generation);
    }

    @Override
    public void retireDirectory(int node, int generation) {
      retiredNodes.add(node);
    }

    @Override
    public void saveRepairs(RepairReport report, Consumer<Boolean> onDone) {
      saved = report;
      world.getLoop().execute(() -> onDone.accept(true));
    }
  }
}
