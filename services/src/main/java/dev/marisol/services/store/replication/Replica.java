package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.InitialDirectory;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.Append;
import dev.marisol.services.store.replication.ReplicationMessage.CopyReply;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import dev.marisol.services.store.replication.ReplicationMessage.LogSuffix;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import dev.marisol.services.store.replication.ReplicationMessage.Request;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import dev.marisol.services.store.replication.ReplicationMessage.Superseded;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a replica on the replication loop: load the data directory, pass the start-up
 * gate, then run Raft. After a failed write the disk's contents are unknown, so the replica starts
 * over from what it can read, as a restarted process would.
 *
 * <p>A machine that replaces another is a {@link Learner} before its gate.
 */
public final class Replica {
  private static final int RETRY_DELAY_TICKS = 40;
  private static final long MIN_REPORTED_WAIT_NANOS = SECONDS.toNanos(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final Environment.Replication environment;
  private final ReplicaContext context;
  private final Consumer<ReplicaStatus> statusListener;
  private final InitialDirectory initialDirectory;
  private volatile DataDirectory directory;
  private volatile boolean isRecovered;
  private final AwaitedReplicas awaitedReplicas;
  private final Topology topology;
  private volatile DirectoryConflict conflict = DirectoryConflict.NONE;
  private long lastHealthyNanos;

  // Without a learner or a gate, the replica is waiting to reload its directory.
  private @Nullable Learner learner;
  private @Nullable StartupGate gate;
  private volatile @Nullable RaftSession session;
  private int retryDelayTicks;
  private volatile BiConsumer<DataDirectory, Boolean> ledgerListener =
      (unused, mayAcknowledge) -> {};
  private volatile Predicate<DataDirectory> campaignCheck = unused -> true;
  private volatile @Nullable Consumer<Generations> generationListener;
  private Generations publishedGenerations = Generations.ORIGINAL;

  /**
   * Loads the data directory.
   *
   * @param random for the exclusive use of the replication loop
   * @param timing called on the replication loop
   * @param statusListener called on the replication loop
   * @throws DataDirectoryException if the replica must not start from this directory
   */
  public Replica(
      ReplicaIdentity identity,
      Topology topology,
      Environment.Replication environment,
      RandomGenerator random,
      int snapshotInterval,
      Supplier<ReplicaTiming> timing,
      Consumer<ReplicaStatus> statusListener)
      throws IOException {
    this.environment = environment;
    this.topology = topology;
    this.awaitedReplicas =
        new AwaitedReplicas(topology, topology.getStoreIndex(identity.shard(), identity.replica()));
    this.statusListener = statusListener;
    this.directory = DataDirectory.load(environment.storage(), identity);
    this.initialDirectory = InitialDirectory.load(environment.storage(), identity);
    Members members = new Members(identity, topology, environment, random, this::suspectLeader);
    members.getMembership().learnGenerations(directory.getLog().getGenerations());
    // No machine saves its own retirement, so the files are those of a successor.
    if (members.getMembership().getPhase() == ReplicaPhase.RETIRED) {
      throw new DataDirectoryException(
          ("raft.log belongs to generation %d of this replica, which a repair created, expected at"
                  + " most %d. To move a repaired chain to other hosts, use marisol backup")
              .formatted(
                  directory.getLog().getGenerations().getGeneration(identity.replica()),
                  environment.generations().own()));
    }
    members.getMembership().learnGenerations(new Generations(environment.generations().admitted()));
    this.context =
        new ReplicaContext(
            identity,
            environment.loop(),
            members,
            new SilenceDetector(members.getOthers()),
            random,
            snapshotInterval,
            timing);
  }

  /** Starts listening and probing. Called on the replication loop. */
  public void start() {
    new RpcServer(context.loop(), this::handleMessage, () -> 0).listen(environment.transport());
    lastHealthyNanos = context.loop().nanoTime();
    createGateOrLearner();
    onTick();
  }

  /**
   * Sets what runs on the replication loop after each step of a replica that has caught up, before
   * the bookings of that step are acknowledged. It is told whether this replica may acknowledge
   * any. Thread-safe.
   */
  public void setLedgerListener(BiConsumer<DataDirectory, Boolean> listener) {
    ledgerListener = listener;
  }

  /**
   * Sets what decides on the replication loop whether this replica may become a candidate.
   * Thread-safe.
   */
  public void setCampaignCheck(Predicate<DataDirectory> check) {
    campaignCheck = check;
  }

  /**
   * Sets what receives the committed generations on the replication loop, whenever they have risen
   * while this replica is caught up. Thread-safe.
   */
  public void setGenerationListener(Consumer<Generations> listener) {
    generationListener = listener;
  }

  /** Returns the index of this replica in its shard. Thread-safe. */
  public int getIndex() {
    return context.identity().replica();
  }

  /** Returns the current data directory. Thread-safe. */
  public DataDirectory getDirectory() {
    return directory;
  }

  /**
   * Returns the vector of this incarnation if it runs Raft in {@code term}, and so has cast no
   * later vote. Thread-safe.
   */
  public Optional<IncarnationVector> findIncarnationInTerm(int term) {
    RaftSession currentSession = session;
    return currentSession != null && currentSession.getState().term() == term
        ? Optional.of(context.members().getMembership().getVector())
            .filter(vector -> vector.getOwnId() == currentSession.getIncarnation())
        : Optional.empty();
  }

  /** Returns whether {@code incarnation} is the current one of {@code replica}. Thread-safe. */
  public boolean isCurrentIncarnation(int replica, long incarnation) {
    return context
        .members()
        .getMembership()
        .isCurrent(new Incarnation(new Member(replica), incarnation));
  }

  /** Thread-safe. */
  public ReplicaPhase getPhase() {
    return context.members().getMembership().getPhase();
  }

  /** Returns the follower that has been silent longest, if this replica leads. Thread-safe. */
  public Silence getLongestSilence() {
    return context.silences().getLongestSilence();
  }

  /** Returns whether the replica has passed its start-up gate and caught up. Thread-safe. */
  public boolean isRecovered() {
    return isRecovered;
  }

  /** Returns why the data directory of this replica keeps it from starting. Thread-safe. */
  public DirectoryConflict getConflict() {
    return conflict;
  }

  /**
   * Returns a bit for each replica that does not answer, once this one has had no leader for a
   * second. Thread-safe.
   */
  public int getAwaitedReplicas() {
    return awaitedReplicas.getMask();
  }

  /** Returns how long this replica's syncs take, or nothing unless it runs Raft. Thread-safe. */
  public OptionalLong findSyncNanos() {
    RaftSession currentSession = session;
    return currentSession == null
        ? OptionalLong.empty()
        : OptionalLong.of(currentSession.getSyncNanos());
  }

  @Nullable RaftSession getSession() {
    return session;
  }

  private void onTick() {
    context.loop().schedule(ReplicaTiming.TICK_NANOS, this::onTick);
    Membership membership = context.members().getMembership();
    context
        .silences()
        .onTick(
            session != null && session.isServing(),
            membership.getGenerations(),
            context.loop().nanoTime());
    if (membership.isSuperseded(membership.getOwnIncarnation())) {
      restartIncarnation(membership.getOwnIncarnation().id());
    }
    isRecovered = session != null && session.isRecovered() && getPhase() == ReplicaPhase.MEMBER;
    if (retryDelayTicks > 0) {
      retryDelayTicks--;
      if (gate != null) {
        gate.probeUnverifiedMembers();
      }
    } else if (learner != null && !membership.isAdmitted()) {
      learner.onTick();
      if (!conflict.isFoundByWrite() || learner.getConflict() != DirectoryConflict.NONE) {
        reportConflict(learner.getConflict());
      }
    } else if (learner != null) {
      lastHealthyNanos = context.loop().nanoTime();
      createGate(learner.getIncarnation());
    } else if (gate == null) {
      reloadDirectory();
    } else {
      probeUntilHealthy(gate);
      if (session != null) {
        session.onTick();
      } else {
        StartupGate.Bounds bounds = gate.tryOpen();
        if (bounds != null) {
          startSession(gate, bounds);
        } else if (!conflict.isFoundByWrite() || gate.getConflict() != DirectoryConflict.NONE) {
          reportConflict(gate.getConflict());
        }
      }
    }
  }

  private void reportConflict(DirectoryConflict newConflict) {
    if (newConflict != conflict && newConflict != DirectoryConflict.NONE) {
      ReplicaIdentity identity = context.identity();
      LOGGER.error(
          "{}",
          newConflict.describeConflict(
              topology, topology.getStoreIndex(identity.shard(), identity.replica())));
    }
    conflict = newConflict;
  }

  private void probeUntilHealthy(StartupGate currentGate) {
    long nowNanos = context.loop().nanoTime();
    if (session != null && session.hasLeader()) {
      lastHealthyNanos = nowNanos;
    }
    if (session == null || !session.hasLeader() || !session.isRecovered()) {
      currentGate.probeMembers(context.members().getOthers());
    } else {
      currentGate.probeUnverifiedMembers();
    }
    awaitedReplicas.setMask(
        nowNanos - lastHealthyNanos < MIN_REPORTED_WAIT_NANOS
            ? 0
            : currentGate.findAbsentReplicas());
  }

  private void handleMessage(Message message, RequestContext unusedContext, Responder responder) {
    if (message instanceof Probe probe) {
      answerProbe(probe, responder);
    } else if (message instanceof CopyRequest request) {
      answerCopyRequest(request, responder);
    } else if (message instanceof Request request) {
      handleRequest(request, responder);
    }
  }

  private void handleRequest(Request request, Responder responder) {
    boolean isVerified = context.members().verifySender(request.sender());
    if (request.body() instanceof Superseded superseded) {
      // Two incarnations may refuse each other. One at another address must not stop this one.
      if (isVerified || context.members().hasAddress(request.sender())) {
        restartIncarnation(superseded.incarnation());
      }
    } else if (isVerified && session != null && !retiresThisMachine(request.body())) {
      if (!(request.body() instanceof LogSuffix suffix)) {
        session.receiveRequest(request.body(), responder);
      } else if (session.tryAppendAndStop(suffix)) {
        retryDelayTicks = 0;
      }
    }
  }

  /** Returns whether {@code request} has the entry that replaces this machine, or covers it. */
  private boolean retiresThisMachine(ReplicationMessage request) {
    Membership membership = context.members().getMembership();
    Generations generations = Generations.ORIGINAL;
    if (request instanceof Append append) {
      generations = Generations.findIn(append.request().getLogEntries());
    } else if (request instanceof LogSuffix suffix) {
      generations = Generations.findIn(suffix.entries());
    } else if (request instanceof SnapshotOffer offer) {
      generations = offer.generations();
      membership.learnGenerations(generations);
    }
    return generations.getGeneration(getIndex()) > membership.getOwnGeneration();
  }

  private void answerCopyRequest(CopyRequest request, Responder responder) {
    if (session != null) {
      session.answerCopyRequest(request, responder);
    } else if (trySaveLoggedGenerations()) {
      responder.reply(new CopyReply(context.members().getMembership().getGenerations(), null));
    }
  }

  private void restartIncarnation(long incarnation) {
    if (gate == null || gate.getIncarnation() != incarnation) {
      return;
    }
    LOGGER.warn(
        "the shard no longer accepts this start of {}; passing the start-up gate again",
        context.identity());
    if (session != null) {
      session.stop();
    } else {
      createGateOrLearner();
    }
  }

  private void answerProbe(Probe probe, Responder responder) {
    if (session != null && session.getKnownTerm() < probe.requiredTerm()) {
      session.stop();
      retryDelayTicks = 0;
    }
    if (gate == null) {
      return;
    }
    gate.recordProbe(probe);
    if (session != null) {
      session.answerProbe(probe, responder);
    } else {
      ProbeReply reply = gate.readDiskState(probe.checkpoints());
      if (trySaveLoggedGenerations()) {
        responder.reply(reply);
      }
    }
  }

  /**
   * A replica in its gate writes nothing, since its directory may be foreign. But one whose log
   * holds a replacement must not tell the new machine of its commit, or be its witness, and then
   * forget that. Returns false if it has such an entry and cannot write.
   */
  private boolean trySaveLoggedGenerations() {
    Generations known = context.members().getMembership().getGenerations();
    Generations saved = directory.getLog().getGenerations();
    if (!known.isAheadOf(saved)) {
      return true;
    }
    Generations logged = directory.getLog().findLoggedGenerations();
    if (IntStream.range(0, context.identity().replicaCount())
        .allMatch(
            replica ->
                Math.min(known.getGeneration(replica), logged.getGeneration(replica))
                    <= saved.getGeneration(replica))) {
      return true;
    }
    if (retryDelayTicks > 0 || gate == null) {
      return false;
    }
    try {
      directory.saveGenerations(known);
      return true;
    } catch (IOException failure) {
      handleWriteFailure(failure);
      return false;
    }
  }

  private void suspectLeader(Member member) {
    if (session != null) {
      session.suspectLeader(member);
    }
  }

  private void createGateOrLearner() {
    if (context.members().getMembership().isAdmitted()) {
      createGate(context.createIncarnation());
    } else {
      learner = new Learner(context, directory, this::handleWriteFailure);
    }
  }

  private void createGate(long incarnation) {
    learner = null;
    gate = new StartupGate(context, directory, initialDirectory, incarnation);
  }

  private void handleWriteFailure(IOException failure) {
    LOGGER.error("cannot write {}: {}", context.identity(), failure.toString());
    reportConflict(DirectoryConflict.UNWRITABLE);
    reloadDirectory();
  }

  private void startSession(StartupGate openGate, StartupGate.Bounds bounds) {
    History history = directory.readHistory(List.of());
    int term = directory.getLog().getTerm();
    try {
      directory.getLog().dropEntriesAfter(bounds.keptIndex());
      directory.getLog().addGenerations(context.members().getMembership().getGenerations());
      directory.rewriteFiles(bounds.term(), bounds.position());
    } catch (IOException | DataDirectoryException failure) {
      LOGGER.error("cannot start {}: {}", context.identity(), failure.toString());
      reportConflict(
          failure instanceof IOException
              ? DirectoryConflict.UNWRITABLE
              : DirectoryConflict.LOG_LOST);
      openGate.sendLogSuffixes();
      // Others remember only the latest incarnations, so a full disk must not begin one a second.
      // This one has promised nothing, and has only ever replied from its gate.
      reloadDirectory(
          () -> {
            if (directory.getLog().getTerm() == term
                && directory.readHistory(List.of()).equals(history)) {
              createGate(openGate.getIncarnation());
            } else {
              createGateOrLearner();
            }
          });
      return;
    }
    reportConflict(DirectoryConflict.NONE);
    session =
        new RaftSession(
            context,
            directory,
            openGate,
            bounds,
            statusListener,
            () -> campaignCheck.test(directory),
            mayAcknowledge -> {
              if (session != null && session.isRecovered()) {
                ledgerListener.accept(directory, mayAcknowledge);
                publishGenerations();
              }
            },
            () -> {
              session = null;
              reloadDirectory();
            });
    session.start();
  }

  private void publishGenerations() {
    Generations committed = context.members().getMembership().getGenerations();
    Consumer<Generations> listener = generationListener;
    if (listener != null && committed.isAheadOf(publishedGenerations)) {
      publishedGenerations = committed;
      listener.accept(committed);
    }
  }

  private void reloadDirectory() {
    reloadDirectory(this::createGateOrLearner);
  }

  /** Answers probes from the disk at once, but waits before the next attempt to write to it. */
  private void reloadDirectory(Runnable onLoaded) {
    retryDelayTicks = RETRY_DELAY_TICKS;
    learner = null;
    gate = null;
    try {
      directory = directory.reloadLog();
      onLoaded.run();
    } catch (IOException | DataDirectoryException failure) {
      LOGGER.error("cannot read {}: {}", context.identity(), failure.toString());
      reportConflict(DirectoryConflict.UNWRITABLE);
    }
  }
}
