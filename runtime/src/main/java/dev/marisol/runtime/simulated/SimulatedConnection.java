package dev.marisol.runtime.simulated;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Frame;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Frames arrive in order, as the same objects that were sent. */
final class SimulatedConnection implements Connection {
  private final Scheduler scheduler;
  private final SimulatedTransport transport;
  private final SimulatedConnection peer;
  private @Nullable ConnectionHandler handler;
  private Runnable onFailure = () -> {};
  private long lastArrivalNanos;
  private boolean closed;

  private final class FrameArrival extends Event {
    private final Frame frame;
    private final long sentAtNanos = scheduler.nanoTime();

    FrameArrival(Frame frame) {
      super(peer.transport.loop);
      this.frame = frame;
    }

    @Override
    void run() {
      // A sender that was killed inside a blocking call never got to send what followed the call.
      if (peer.handler != null && !peer.closed && transport.loop.wasRunningAt(sentAtNanos)) {
        peer.handler.onFrame(frame);
      }
    }
  }

  /** Creates both ends. This one belongs to {@code transport}. */
  SimulatedConnection(Scheduler scheduler, SimulatedTransport transport, SimulatedTransport other) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.peer = new SimulatedConnection(this, other);
  }

  private SimulatedConnection(SimulatedConnection peer, SimulatedTransport transport) {
    this.scheduler = peer.scheduler;
    this.transport = transport;
    this.peer = peer;
  }

  /** Exchanges handshakes with the peer. Each end opens when it gets the other's. */
  void connect(
      Function<Connection, ConnectionHandler> acceptor,
      Function<Connection, ConnectionHandler> onOpen,
      Runnable onConnectFailure) {
    onFailure = onConnectFailure;
    transport.openConnections.add(this);
    peer.transport.openConnections.add(peer);
    sendHandshake(
        () -> {
          if (peer.sendHandshake(() -> handler = onOpen.apply(this))) {
            peer.handler = acceptor.apply(peer);
          }
        });
    transport.loop.schedule(
        Connector.CONNECT_TIMEOUT_NANOS,
        () -> {
          if (handler == null) {
            close();
          }
        });
  }

  @Override
  public void send(Frame frame) {
    int destination = peer.transport.node.getIndex();
    if (transport.faults.affects(destination)) {
      transport.faults.send(destination, () -> transmitFrame(frame));
    } else {
      transmitFrame(frame);
    }
  }

  @Override
  public void close() {
    if (markClosed()) {
      transport.loop.execute(this::notifyHandler);
      peer.transport.loop.schedule(drawArrivalNanos() - scheduler.nanoTime(), peer::onPeerClosed);
    }
  }

  /** Returns whether the handshake was sent. */
  private boolean sendHandshake(Runnable onArrival) {
    if (transport.faults.isBlocked(peer.transport.node.getIndex())) {
      return false;
    }
    peer.transport.loop.schedule(
        drawArrivalNanos() - scheduler.nanoTime(),
        () -> {
          if (!peer.closed) {
            onArrival.run();
          }
        });
    return true;
  }

  private void transmitFrame(Frame frame) {
    if (!closed) {
      scheduler.add(drawArrivalNanos(), new FrameArrival(frame));
    }
  }

  private void onPeerClosed() {
    if (markClosed()) {
      notifyHandler();
    }
  }

  private boolean markClosed() {
    closed = true;
    return transport.openConnections.remove(this);
  }

  private void notifyHandler() {
    if (handler != null) {
      handler.onClose();
    } else {
      onFailure.run();
    }
  }

  private long drawArrivalNanos() {
    lastArrivalNanos =
        Math.max(lastArrivalNanos, scheduler.nanoTime() + transport.node.drawLatencyNanos());
    return lastArrivalNanos;
  }
}
