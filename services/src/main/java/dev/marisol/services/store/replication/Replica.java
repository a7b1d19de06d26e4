package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a replica on the replication loop: load the data directory, pass the start-up
 * gate, then run Raft. After a failed write the disk's contents are unknown, so the replica starts
 * over from what it can read, as a restarted process would.
 */
public final class Replica {
  /** The unit of every timeout in this package. */
  private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  private static final int RETRY_DELAY_TICKS = 40;
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final Environment.Replication environment;
  private final ReplicaContext context;
  private final Consumer<ReplicaStatus> statusListener;
  private volatile DataDirectory directory;

  // At most one is present. With neither, the replica is waiting to reload its directory.
  private @Nullable StartupGate gate;
  private @Nullable RaftSession session;
  private int retryDelayTicks;

  /**
   * Loads the data directory.
   *
   * @param random for the exclusive use of the replication loop
   * @param statusListener called on the replication loop
   * @throws DataDirectoryException if the replica must not start from this directory
   */
  public Replica(
      ReplicaIdentity identity,
      Topology topology,
      Environment.Replication environment,
      RandomGenerator random,
      int snapshotInterval,
      Consumer<ReplicaStatus> statusListener)
      throws IOException {
    this.environment = environment;
    this.statusListener = statusListener;
    this.directory = DataDirectory.load(environment.storage(), identity);
    Peers peers = new Peers(identity, topology, environment, random, this::suspectLeader);
    this.context =
        new ReplicaContext(identity, environment.loop(), peers, random, snapshotInterval);
  }

  /** Starts listening and probing. Called on the replication loop. */
  public void start() {
    new RpcServer(context.loop(), this::handleMessage, () -> 0).listen(environment.transport());
    gate = createGate();
    onTick();
  }

  /** Returns the current data directory. Thread-safe. */
  public DataDirectory getDirectory() {
    return directory;
  }

  @Nullable RaftSession getSession() {
    return session;
  }

  private void onTick() {
    context.loop().schedule(TICK_NANOS, this::onTick);
    if (session != null) {
      session.onTick();
    } else if (retryDelayTicks > 0) {
      retryDelayTicks--;
    } else if (gate == null) {
      reloadDirectory();
    } else {
      StartupGate.Bounds bounds = gate.poll();
      if (bounds != null) {
        startSession(gate, bounds);
      }
    }
  }

  private void handleMessage(Message message, RequestContext callContext, Responder responder) {
    if (message instanceof Probe probe) {
      if (session != null) {
        session.answerProbe(probe, responder);
      } else if (gate != null) {
        responder.reply(readDiskState());
      }
    } else if (session != null) {
      session.receiveMessage(message);
    }
  }

  private void suspectLeader(Member peer) {
    if (session != null) {
      session.suspectLeader(peer);
    }
  }

  private ProbeReply readDiskState() {
    RaftLogFile log = directory.getLog();
    return new ProbeReply(log.getTerm(), log.getLastPosition(), false);
  }

  private StartupGate createGate() {
    return new StartupGate(
        context.loop(), context.peers(), context.identity().getMajority(), readDiskState());
  }

  private void startSession(StartupGate openGate, StartupGate.Bounds bounds) {
    gate = null;
    try {
      directory.rewriteFiles(bounds.term(), bounds.position());
    } catch (IOException | DataDirectoryException failure) {
      LOGGER.error("cannot start {}: {}", context.identity(), failure.toString());
      reloadDirectory();
      return;
    }
    session =
        new RaftSession(
            context,
            directory,
            openGate,
            bounds.position(),
            statusListener,
            () -> {
              session = null;
              reloadDirectory();
            });
    session.start();
  }

  /** Answers probes from the disk at once, but waits before the next attempt to write to it. */
  private void reloadDirectory() {
    retryDelayTicks = RETRY_DELAY_TICKS;
    try {
      directory = DataDirectory.load(environment.storage(), context.identity());
      gate = createGate();
    } catch (IOException | DataDirectoryException failure) {
      LOGGER.error("cannot read {}: {}", context.identity(), failure.toString());
    }
  }
}
