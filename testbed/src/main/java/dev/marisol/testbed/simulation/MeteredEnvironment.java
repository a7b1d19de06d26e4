package dev.marisol.testbed.simulation;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.Storage;
import dev.marisol.runtime.Transport;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RelayMessage;
import dev.marisol.services.protocol.StatusMessage;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.settings.Tier;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Function;

/**
 * Charges a node for each frame that it exchanges with other nodes, and for its disk. The {@link
 * SimulatedFrontEnd} charges a gateway for its riders.
 */
final class MeteredEnvironment {
  /** The part that a node plays on a connection. */
  private enum Role {
    CLIENT,
    SERVER,
    FRONT_END,
    REPLICA
  }

  private final Tier tier;
  private final CpuMeter meter;
  private final BacklogMeter backlog;

  private MeteredEnvironment(Tier tier, CpuMeter meter) {
    this.tier = tier;
    this.meter = meter;
    backlog = new BacklogMeter(meter);
  }

  static Environment decorate(Environment environment, Tier tier, CpuMeter meter) {
    MeteredEnvironment metering = new MeteredEnvironment(tier, meter);
    Environment.Replication replication = environment.replication();
    return new Environment(
        environment.loop(),
        metering
        .new MeteredTransport(
            environment.transport(),
            Role.CLIENT,
            tier == Tier.GATEWAY ? Role.FRONT_END : Role.SERVER),
        environment.random(),
        replication == null
            ? null
            : new Environment.Replication(
                replication.loop(),
                metering.new MeteredTransport(replication.transport(), Role.REPLICA, Role.REPLICA),
                new MeteredStorage(replication.storage(), meter),
                replication.generations()));
  }

  private void chargeClient(Frame frame) {
    if (isRiderWork(frame.message())) {
      meter.chargeWork(Work.CALL);
    } else {
      chargePing(frame.message());
    }
  }

  private void chargeServer(Frame frame) {
    Message message = frame.message();
    if (!isRiderWork(message)) {
      chargePing(message);
    } else if (frame instanceof Frame.Request) {
      meter.chargeWork(Work.REQUEST);
    } else if (!isRefusal(message)) {
      Work storeWork = isBookingResult(message) ? Work.STORE_BOOKING : Work.STORE_READ;
      meter.chargeWork(tier == Tier.STORE ? storeWork : Work.ANSWER);
    }
  }

  private void chargePing(Message message) {
    boolean isPoll =
        message instanceof RelayMessage
            || message instanceof StoreMessage.PollChanges
            || message instanceof StoreMessage.Changes;
    Work work = isPoll ? Work.FEED_POLL : Work.PING;
    meter.chargeWork(isReplicaMessage(message) ? Work.REPLICATION_MESSAGE : work);
    if (message instanceof StoreMessage.Changes changes) {
      meter.chargeWork(Work.FEED_SALE, changes.sales().size());
    } else if (message instanceof RelayMessage.RelayedChanges relayed) {
      relayed
          .shards()
          .forEach(shard -> meter.chargeWork(Work.FEED_SALE, shard.changes().sales().size()));
    }
  }

  private static boolean isRiderWork(Message message) {
    return isRefusal(message)
        || isBookingResult(message)
        || !(message instanceof StatusMessage
            || message instanceof RelayMessage
            || message instanceof StoreMessage);
  }

  private static boolean isReplicaMessage(Message message) {
    return message instanceof StoreMessage.ConfirmTerm
        || message instanceof StoreMessage.MeasureReplica
        || message instanceof StoreMessage.ReadSyncTime
        || message instanceof StoreMessage.Measurement;
  }

  private static boolean isBookingResult(Message message) {
    return message instanceof BookingResult || message instanceof StoreMessage.SoldOutConflict;
  }

  private static boolean isRefusal(Message message) {
    return message instanceof Refusal || message instanceof StoreMessage.NotLeader;
  }

  private final class MeteredTransport implements Transport {
    private final Transport transport;
    private final Role connectingRole;
    private final Role acceptingRole;

    MeteredTransport(Transport transport, Role connectingRole, Role acceptingRole) {
      this.transport = transport;
      this.connectingRole = connectingRole;
      this.acceptingRole = acceptingRole;
    }

    @Override
    public void listen(Function<Connection, ConnectionHandler> acceptor) {
      transport.listen(connection -> new MeteredConnection(connection, acceptingRole, acceptor));
    }

    @Override
    public void connect(
        int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
      transport.connect(
          nodeIndex,
          connection -> new MeteredConnection(connection, connectingRole, onOpen),
          onFailure);
    }
  }

  /** Stands between a connection and its handler, in both directions. */
  private final class MeteredConnection implements Connection, ConnectionHandler {
    private final Connection connection;
    private final Role role;
    private final BacklogMeter.ConnectionRequests requests = backlog.new ConnectionRequests();
    private final ConnectionHandler handler;

    MeteredConnection(
        Connection connection, Role role, Function<Connection, ConnectionHandler> onOpen) {
      this.connection = connection;
      this.role = role;
      handler = onOpen.apply(this);
    }

    @Override
    public void send(Frame frame) {
      chargeFrame(frame);
      connection.send(frame);
    }

    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onFrame(Frame frame) {
      chargeFrame(frame);
      handler.onFrame(frame);
    }

    @Override
    public void onClose() {
      handler.onClose();
    }

    private void chargeFrame(Frame frame) {
      switch (role) {
        case CLIENT -> chargeClient(frame);
        case SERVER -> {
          requests.recordFrame(frame);
          chargeServer(frame);
        }
        case FRONT_END -> requests.recordFrame(frame);
        case REPLICA -> meter.chargeWork(Work.REPLICATION_MESSAGE);
      }
    }
  }

  private record MeteredStorage(Storage storage, CpuMeter meter) implements Storage {
    @Override
    public List<String> listFiles() throws IOException {
      return storage.listFiles();
    }

    @Override
    public InputStream openFile(String name) throws IOException {
      return storage.openFile(name);
    }

    @Override
    public void truncateFile(String name, long size) throws IOException {
      meter.chargeWork(Work.SYNC);
      storage.truncateFile(name, size);
    }

    @Override
    public void append(String name, byte[] bytes) throws IOException {
      meter.chargeWork(Work.LOG_BYTE, bytes.length);
      storage.append(name, bytes);
    }

    @Override
    public void sync(String name) throws IOException {
      meter.chargeWork(Work.SYNC);
      storage.sync(name);
    }

    @Override
    public void overwriteFileStart(String name, byte[] bytes) throws IOException {
      meter.chargeWork(Work.SYNC);
      storage.overwriteFileStart(name, bytes);
    }

    @Override
    public void replaceFile(String name, byte[] contents) throws IOException {
      meter.chargeWork(Work.SYNC);
      storage.replaceFile(name, contents);
    }
  }
}
