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
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Charges a node for each frame that it exchanges with other nodes, and for its disk. The {@link
 * SimulatedFrontEnd} charges a gateway for its riders.
 */
final class MeteredEnvironment {
  private final Tier tier;
  private final CpuMeter meter;

  private MeteredEnvironment(Tier tier, CpuMeter meter) {
    this.tier = tier;
    this.meter = meter;
  }

  static Environment decorate(Environment environment, Tier tier, CpuMeter meter) {
    MeteredEnvironment prices = new MeteredEnvironment(tier, meter);
    Consumer<Frame> chargeReplication = frame -> meter.chargeWork(Work.REPLICATION_MESSAGE);
    Environment.Replication replication = environment.replication();
    return new Environment(
        environment.loop(),
        new MeteredTransport(
            environment.transport(),
            prices::chargeClient,
            tier == Tier.GATEWAY ? frame -> {} : prices::chargeServer),
        environment.random(),
        replication == null
            ? null
            : new Environment.Replication(
                replication.loop(),
                new MeteredTransport(replication.transport(), chargeReplication, chargeReplication),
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

  /** Passes each frame of the connections that it opens, or accepts, to one of two consumers. */
  private record MeteredTransport(
      Transport transport, Consumer<Frame> chargeClient, Consumer<Frame> chargeServer)
      implements Transport {
    @Override
    public void listen(Function<Connection, ConnectionHandler> acceptor) {
      transport.listen(meterConnection(acceptor, chargeServer));
    }

    @Override
    public void connect(
        int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
      transport.connect(nodeIndex, meterConnection(onOpen, chargeClient), onFailure);
    }

    private static Function<Connection, ConnectionHandler> meterConnection(
        Function<Connection, ConnectionHandler> onOpen, Consumer<Frame> charge) {
      return connection ->
          new MeteredHandler(onOpen.apply(new MeteredConnection(connection, charge)), charge);
    }
  }

  private record MeteredConnection(Connection connection, Consumer<Frame> charge)
      implements Connection {
    @Override
    public void send(Frame frame) {
      charge.accept(frame);
      connection.send(frame);
    }

    @Override
    public void close() {
      connection.close();
    }
  }

  private record MeteredHandler(ConnectionHandler handler, Consumer<Frame> charge)
      implements ConnectionHandler {
    @Override
    public void onFrame(Frame frame) {
      charge.accept(frame);
      handler.onFrame(frame);
    }

    @Override
    public void onClose() {
      handler.onClose();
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
