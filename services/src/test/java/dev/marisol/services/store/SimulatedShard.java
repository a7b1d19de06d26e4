package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.runtime.simulated.SimulatedDisk;
import dev.marisol.runtime.simulated.SimulatedNode;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.RequiredMarks;
import dev.marisol.services.store.replication.RaftInvariants;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaPhase;
import dev.marisol.services.store.replication.ReplicaTiming;
import dev.marisol.services.store.replication.ReplicationCodec;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard in a simulated world, and a client node that no partition affects. */
final class SimulatedShard {
  static final Inventory INVENTORY = new Inventory(100, 100, 600);
  static final int SNAPSHOT_INTERVAL = 50;
  static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(1);

  final SimulatedWorld world;
  final int replicaCount;
  final RaftInvariants invariants;
  private final HeldLinks heldLinks = new HeldLinks();
  private final Machine[] members;
  private final List<Machine> machines = new ArrayList<>();
  private final EventLoop clientLoop;
  private final Topology topology;
  private final int shardIndex;
  private final int snapshotInterval;
  private final List<RpcClient> clients = new ArrayList<>();
  private final List<Set<Integer>> blockedNodes = new ArrayList<>();
  private final List<Redirects> redirects = new ArrayList<>();
  private final Map<Integer, HighWaterMark> syncedMarks = new TreeMap<>();
  private final Map<Integer, HighWaterMark> requiredMarks = new TreeMap<>();
  private final Map<Integer, HighWaterMark> writtenMarks = new TreeMap<>();
  private List<HighWaterMark> sharedMarks = List.of();
  private Runnable eventCheck = () -> {};
  private BooleanSupplier isToldGenerations = () -> false;
  private boolean hasControls;
  private boolean hasCoalescing;
  private long linkBytesPerSecond;
  private long replyBytesPerSecond;
  private long maxLedgerBytes = LedgerLimit.DEFAULT_BYTES;
  private long riderTimeoutNanos;
  private boolean reportsWorkers;
  private long serviceTimeNanos = MILLISECONDS.toNanos(1);

  SimulatedShard(long seed, int replicaCount) {
    this(seed, new Topology(1, 0, 0, 1, replicaCount), 0, SNAPSHOT_INTERVAL);
  }

  SimulatedShard(long seed, Topology topology, int shardIndex, int snapshotInterval) {
    this.world = new SimulatedWorld(seed, topology.countNodes());
    this.topology = topology;
    this.replicaCount = topology.replicas();
    this.shardIndex = shardIndex;
    this.snapshotInterval = snapshotInterval;
    this.members = new Machine[replicaCount];
    this.invariants =
        new RaftInvariants(
            replicaCount,
            replica -> members[replica].hasTwin ? null : members[replica].findRunningReplica());
    Environment clientEnvironment = world.getNode(0).start();
    this.clientLoop = clientEnvironment.loop();
    for (int replica = 0; replica < replicaCount; replica++) {
      clients.add(new RpcClient(clientEnvironment, getNodeIndex(replica)));
      blockedNodes.add(new HashSet<>());
      redirects.add(new Redirects());
      members[replica] = new Machine(replica, world.getNode(getNodeIndex(replica)));
      machines.add(members[replica]);
      start(replica);
    }
  }

  SimulatedNode getNode(int replica) {
    return members[replica].node;
  }

  SimulatedDisk getDisk(int replica) {
    return getNode(replica).getDisk();
  }

  void start(int replica) {
    members[replica].start();
  }

  /** Returns the machine that the methods with a replica index act on. */
  Machine getMember(int replica) {
    return members[replica];
  }

  /** Returns every machine that has been a member or a learner. */
  List<Machine> listMachines() {
    return Collections.unmodifiableList(machines);
  }

  /** Starts the next generation of {@code replica} on an empty machine without an address. */
  Machine startLearner(int replica) {
    Machine learner = createMachine(replica, machines.size());
    learner.start();
    return learner;
  }

  /** Starts a second machine of the generation of {@code original}, without an address. */
  Machine startTwin(Machine original, Map<String, byte[]> files) {
    Machine twin = createMachine(original.replica, original.node.getGeneration());
    twin.node.getDisk().restoreFiles(files);
    twin.hasTwin = true;
    original.hasTwin = true;
    twin.start();
    return twin;
  }

  /** Replaces each member by a stopped machine with the generation that it has in {@code other}. */
  void copyGenerations(SimulatedShard other) {
    for (int replica = 0; replica < replicaCount; replica++) {
      int generation = other.getNode(replica).getGeneration();
      if (generation != getNode(replica).getGeneration()) {
        getNode(replica).kill();
        setMember(createMachine(replica, generation));
      }
    }
    updateAddresses();
  }

  private Machine createMachine(int replica, int generation) {
    Machine machine = new Machine(replica, world.createMachine(getNodeIndex(replica), generation));
    Arrays.stream(members).forEach(member -> machine.node.setAddress(member.node));
    machines.add(machine);
    return machine;
  }

  /**
   * Replaces the machine of {@code replica} as a runner would, and waits until it has recovered.
   */
  Machine replaceMachine(int replica) {
    Machine learner = startLearner(replica);
    waitUntil("an admitted learner", 10_000, () -> learner.isInPhase(ReplicaPhase.MEMBER));
    setMember(learner);
    updateAddresses();
    waitUntil("a recovered member", 10_000, () -> getMetric(replica, Metric.STORE_RECOVERING) == 0);
    return learner;
  }

  /** Makes the methods with a replica index act on {@code machine}, and changes no address. */
  void setMember(Machine machine) {
    members[machine.replica] = machine;
    machine.node.setBlockedDestinations(blockedNodes.get(machine.replica));
  }

  /** Tells each process that starts the members' generations if {@code condition} then holds. */
  void tellGenerationsIf(BooleanSupplier condition) {
    isToldGenerations = condition;
  }

  /** Gives the client and every machine the address of each member. */
  void updateAddresses() {
    for (Machine member : members) {
      world.getNode(0).setAddress(member.node);
      machines.forEach(machine -> machine.node.setAddress(member.node));
    }
  }

  /** Starts a second, empty machine of {@code replica} on the unused node {@code nodeIndex}. */
  Replica startDuplicate(int replica, int nodeIndex) throws IOException {
    Environment.Replication environment =
        world.getNode(nodeIndex).startWithReplication().replication();
    Replica duplicate =
        new Replica(
            ReplicaIdentity.of(topology, INVENTORY, getNodeIndex(replica)),
            topology,
            environment,
            new SplittableRandom(1),
            snapshotInterval,
            () -> new ReplicaTiming(0),
            status -> {});
    environment.loop().execute(duplicate::start);
    return duplicate;
  }

  boolean hasOpenGate(int replica) {
    return members[replica].service.getReplica().findSyncNanos().isPresent();
  }

  /** Kills the replica, passes its files through {@code damage} and starts it again. */
  void restart(int replica, UnaryOperator<Map<String, byte[]>> damage) {
    getNode(replica).kill();
    getDisk(replica).restoreFiles(damage.apply(getDisk(replica).copyFiles()));
    start(replica);
  }

  List<Map<String, byte[]>> copyDisks() {
    return IntStream.range(0, replicaCount)
        .mapToObj(replica -> getDisk(replica).copyFiles())
        .toList();
  }

  /** Kills every replica, then starts each with its element of {@code disks}. */
  void restartAll(List<Map<String, byte[]>> disks) {
    IntStream.range(0, replicaCount).forEach(replica -> getNode(replica).kill());
    IntStream.range(0, replicaCount)
        .forEach(replica -> restart(replica, files -> disks.get(replica)));
  }

  void enableFailover(long riderTimeoutMillis) {
    hasControls = true;
    riderTimeoutNanos = MILLISECONDS.toNanos(riderTimeoutMillis);
    Arrays.stream(members).forEach(member -> member.service.setControls(createControls()));
  }

  void enableCoalescing() {
    hasCoalescing = true;
    Arrays.stream(members).forEach(member -> member.service.setControls(createControls()));
  }

  /** Tells each query that it has a worker, from which time a booking can be joined. */
  void enableWorkers() {
    reportsWorkers = true;
  }

  void transferLeadership(int leader, int successor) {
    members[leader].queryLoop.execute(() -> members[leader].service.transferLeadership(successor));
  }

  /** Applies to the later processes of {@code replica}. */
  void requireMark(int replica, HighWaterMark mark) {
    requiredMarks.put(replica, mark);
  }

  /** Returns the last mark that a process with a required one has written. */
  /** Holds every replica that has a required mark to {@code marks} too, from now on. */
  void shareMarks(List<HighWaterMark> marks) {
    sharedMarks = marks;
    requiredMarks.forEach(
        (replica, own) -> {
          Machine machine = getMember(replica);
          machine.queryLoop.execute(
              () -> machine.service.setRequiredMarks(new RequiredMarks(own, marks)));
        });
  }

  HighWaterMark getSyncedMark(int replica) {
    return syncedMarks.getOrDefault(replica, HighWaterMark.NONE);
  }

  HighWaterMark getWrittenMark(int replica) {
    return writtenMarks.getOrDefault(replica, HighWaterMark.NONE);
  }

  void setServiceTimeMillis(long millis) {
    serviceTimeNanos = MILLISECONDS.toNanos(millis);
  }

  void setLinkBytesPerSecond(long bytesPerSecond) {
    linkBytesPerSecond = bytesPerSecond;
  }

  void setReplyBytesPerSecond(long bytesPerSecond) {
    replyBytesPerSecond = bytesPerSecond;
  }

  /** Applies to replicas that start later. */
  void setMaxLedgerBytes(long maxBytes) {
    maxLedgerBytes = maxBytes;
  }

  BookingLedger getLedger(int replica) {
    return members[replica].service.getReplica().getDirectory().getLedger();
  }

  History readHistory(int replica) {
    return members[replica].service.getReplica().getDirectory().readHistory(List.of());
  }

  void blockLink(int sender, int receiver) {
    blockedNodes.get(sender).add(getNodeIndex(receiver));
    getNode(sender).setBlockedDestinations(blockedNodes.get(sender));
  }

  void cutLink(int first, int second) {
    blockLink(first, second);
    blockLink(second, first);
  }

  /**
   * Makes the new replication connections of {@code sender} to {@code receiver} reach {@code
   * nodeIndex}.
   */
  void redirectLink(int sender, int receiver, int nodeIndex) {
    redirects.get(sender).setTarget(getNodeIndex(receiver), nodeIndex);
  }

  /** Closes the others' replication connections to {@code replica}, and may refuse new ones. */
  void setConnectionsRefused(int replica, boolean isRefused) {
    for (int sender = 0; sender < replicaCount; sender++) {
      redirectLink(sender, replica, isRefused ? Redirects.REFUSED : getNodeIndex(replica));
    }
  }

  /** See {@link HeldLinks}. */
  void holdLink(int sender, int receiver) {
    heldLinks.holdLink(sender, receiver);
  }

  void healLink(int sender, int receiver) {
    blockedNodes.get(sender).remove(getNodeIndex(receiver));
    getNode(sender).setBlockedDestinations(blockedNodes.get(sender));
    heldLinks.releaseLink(sender, receiver);
  }

  void isolate(int replica) {
    for (int other = 0; other < replicaCount; other++) {
      blockLink(replica, other);
      blockLink(other, replica);
    }
  }

  void healLinks() {
    for (int replica = 0; replica < replicaCount; replica++) {
      for (int other = 0; other < replicaCount; other++) {
        healLink(replica, other);
      }
    }
  }

  long getMetric(int replica, Metric metric) {
    return members[replica].getMetric(metric);
  }

  boolean isLeader(int replica) {
    return getNode(replica).isRunning() && getMetric(replica, Metric.STORE_LEADER) == 1;
  }

  /** Returns the replica that leads the highest term, or -1. */
  int findLeader() {
    int leader = -1;
    for (int replica = 0; replica < replicaCount; replica++) {
      if (isLeader(replica) && (leader < 0 || getTerm(replica) > getTerm(leader))) {
        leader = replica;
      }
    }
    return leader;
  }

  long getTerm(int replica) {
    return getMetric(replica, Metric.STORE_TERM);
  }

  /** Runs {@code check} after every event, beside the invariants. */
  void setEventCheck(Runnable check) {
    eventCheck = check;
  }

  void runForMillis(long millis) {
    runForNanos(MILLISECONDS.toNanos(millis));
  }

  void runForNanos(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs the world, checks the invariants after every event, and returns {@code condition}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    return world.runUntil(
        () -> {
          invariants.verifyInvariants();
          eventCheck.run();
          return condition.getAsBoolean();
        },
        timeoutNanos);
  }

  void waitUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    assertThat(runUntil(condition, MILLISECONDS.toNanos(timeoutMillis)))
        .as("%s within %d ms, seed %d", description, timeoutMillis, world.getSeed())
        .isTrue();
  }

  /** Waits for a leader, then for every reconnect, and returns the leader. */
  int waitForLeader() {
    waitUntil("a leader", 10_000, () -> findLeader() >= 0);
    runForMillis(300);
    return findLeader();
  }

  void waitForBookingCount(int replica, long expectedCount) {
    waitUntil(
        expectedCount + " bookings on replica " + replica,
        10_000,
        () -> getMetric(replica, Metric.STORE_BOOKINGS) == expectedCount);
  }

  /** Sends a request. {@code onOutcome} gets the reply, or a {@link CallFailure}. */
  void send(int replica, Message request, long timeoutNanos, Consumer<Object> onOutcome) {
    send(replica, request, RequestContext.DEFAULT, timeoutNanos, onOutcome);
  }

  void send(
      int replica,
      Message request,
      RequestContext context,
      long timeoutNanos,
      Consumer<Object> onOutcome) {
    clients
        .get(replica)
        .call(
            request, context, timeoutNanos, ReplyHandler.of(onOutcome::accept, onOutcome::accept));
  }

  /** Returns the client node's caller of each replica. */
  List<RpcClient> getClients() {
    return List.copyOf(clients);
  }

  long getClientNanos() {
    return clientLoop.nanoTime();
  }

  RequestContext createContext(long timeoutMillis) {
    return RequestContext.DEFAULT.withDeadline(
        Deadline.of(clientLoop, clientLoop.nanoTime(), MILLISECONDS.toNanos(timeoutMillis)));
  }

  /** Sends all requests at once and returns their outcomes in the same order. */
  List<Object> callAll(int replica, List<? extends Message> requests) {
    Map<Integer, Object> outcomes = new TreeMap<>();
    for (int index = 0; index < requests.size(); index++) {
      int requestIndex = index;
      send(
          replica,
          requests.get(index),
          CALL_TIMEOUT_NANOS,
          outcome -> outcomes.put(requestIndex, outcome));
    }
    waitUntil("every outcome", 2000, () -> outcomes.size() == requests.size());
    return List.copyOf(outcomes.values());
  }

  Object call(int replica, Message request) {
    return callAll(replica, List.of(request)).get(0);
  }

  /** As {@link #call}, without the invariants, which know only one machine of each replica. */
  Object callWithoutInvariants(int replica, Message request) {
    List<Object> outcomes = new ArrayList<>();
    send(replica, request, CALL_TIMEOUT_NANOS, outcomes::add);
    world.runUntil(() -> !outcomes.isEmpty(), SECONDS.toNanos(2));
    return outcomes.get(0);
  }

  /** Books any seat for each rider in {@code [firstRider, firstRider + count)}. */
  void bookSeats(int leader, int firstRider, int count) {
    List<BookSeat> requests =
        IntStream.range(firstRider, firstRider + count)
            .mapToObj(SimulatedShard::createRequest)
            .toList();
    assertThat(callAll(leader, requests))
        .allMatch(
            reply -> reply instanceof BookingResult result && result.status() == Status.CREATED);
  }

  /** Returns the request of {@code rider}. Consecutive riders fill one key after another. */
  static BookSeat createRequest(int rider) {
    return new BookSeat(rider / INVENTORY.seats(), "id-" + rider, rider, BookSeat.ANY_SEAT);
  }

  private StoreControls createControls() {
    return StoreControls.create(
        hasControls, hasCoalescing, hasControls, createSettings().riderTimeoutNanos());
  }

  private ChainSettings createSettings() {
    return new ChainSettings(
        0,
        topology,
        INVENTORY,
        riderTimeoutNanos,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        ControlSet.OFF,
        Map.of(),
        /* hasHttp1Riders= */ false);
  }

  private int getNodeIndex(int replica) {
    return topology.getStoreIndex(shardIndex, replica);
  }

  /** A machine that is, was or would be {@code replica}, and its latest process. */
  final class Machine {
    final int replica;
    final SimulatedNode node;
    private StoreService service;
    private EventLoop queryLoop;
    private Metrics metrics;

    /** Such a machine may lack committed entries, so it is no part of a checked majority. */
    private boolean hasTwin;

    private Machine(int replica, SimulatedNode node) {
      this.replica = replica;
      this.node = node;
    }

    /** Returns null unless the machine has a process. */
    @Nullable Replica findRunningReplica() {
      return node.isRunning() ? service.getReplica() : null;
    }

    /** Returns whether the machine has a process, and that is in {@code phase}. */
    boolean isInPhase(ReplicaPhase phase) {
      return node.isRunning() && service.getReplica().getPhase() == phase;
    }

    long getMetric(Metric metric) {
      return metrics.getValue(metric);
    }

    @Override
    public String toString() {
      Replica process = findRunningReplica();
      return "replica %d of generation %d: %s"
          .formatted(
              replica,
              node.getGeneration(),
              process == null
                  ? "stopped"
                  : "%s, recovered %s, conflict %s, log at %s"
                      .formatted(
                          process.getPhase(),
                          process.isRecovered(),
                          process.getConflict(),
                          process.getDirectory().getLog().getLastPosition()));
    }

    void start() {
      Environment process =
          node.startWithReplication(
              isToldGenerations.getAsBoolean()
                  ? Arrays.stream(members).map(member -> member.node.getGeneration()).toList()
                  : List.of());
      Environment.Replication replication = process.replication();
      Environment environment =
          new Environment(
              process.loop(),
              process.transport(),
              process.random(),
              new Environment.Replication(
                  replication.loop(),
                  new EncodingTransport(
                      heldLinks.decorateTransport(
                          replica,
                          node,
                          replication.loop(),
                          new ThrottledTransport(
                              redirects.get(replica).decorateTransport(replication.transport()),
                              replication.loop(),
                              () -> linkBytesPerSecond,
                              () -> replyBytesPerSecond)),
                      new ReplicationCodec()),
                  replication.storage(),
                  replication.generations()));
      metrics = new Metrics();
      service =
          new StoreService(
              createSettings(),
              createControls(),
              getNodeIndex(replica),
              environment,
              new DelayStage(process.loop(), () -> serviceTimeNanos, () -> reportsWorkers),
              metrics,
              snapshotInterval,
              maxLedgerBytes);
      new RpcServer(process.loop(), service, () -> 0).listen(process.transport());
      process.loop().execute(service::start);
      if (requiredMarks.containsKey(replica)) {
        service.startMarkGuard(
            new RequiredMarks(requiredMarks.get(replica), sharedMarks),
            (mark, isSynced) -> {
              writtenMarks.put(replica, mark);
              if (isSynced) {
                syncedMarks.put(replica, mark);
              }
            });
      }
      queryLoop = process.loop();
    }
  }
}
