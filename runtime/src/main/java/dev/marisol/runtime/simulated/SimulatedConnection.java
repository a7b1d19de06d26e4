package dev.marisol.runtime.simulated;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Frame;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Frames arrive in order, as the same objects that were sent. */
final class SimulatedConnection implements Connection {
  private final EventScheduler scheduler;
  private final SimulatedTransport transport;
  private final SimulatedConnection remote;
  private final Queue<Input> socketBuffer = new ArrayDeque<>();
  private final Queue<Frame> unsentFrames = new ArrayDeque<>();
  private final Runnable flushTask = this::flushFrames;
  private @Nullable ConnectionHandler handler;
  private Runnable onFailure = () -> {};
  private long lastArrivalNanos;
  private boolean isInitiator;
  private boolean closed;

  private final class FrameArrival extends Input {
    private final Frame frame;
    private final long sentAtNanos = scheduler.nanoTime();

    FrameArrival(Frame frame) {
      super(remote.transport.loop, remote.socketBuffer);
      this.frame = frame;
    }

    @Override
    boolean opensConnection() {
      return frame.message() instanceof CpuModel.ConnectingMessage message
          && message.opensConnection();
    }

    @Override
    void run() {
      // A sender that was killed inside a blocking call never got to send what followed the call.
      if (remote.handler != null && !remote.closed && transport.loop.wasRunningAt(sentAtNanos)) {
        remote.handler.onFrame(frame);
      }
    }
  }

  /** Creates both ends. This one belongs to {@code transport}. */
  SimulatedConnection(
      EventScheduler scheduler, SimulatedTransport transport, SimulatedTransport other) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.remote = new SimulatedConnection(this, other);
  }

  private SimulatedConnection(SimulatedConnection remote, SimulatedTransport transport) {
    this.scheduler = remote.scheduler;
    this.transport = transport;
    this.remote = remote;
  }

  /** Exchanges handshakes with the remote end. Each end opens when it gets the other's. */
  void connect(
      Function<Connection, ConnectionHandler> acceptor,
      Function<Connection, ConnectionHandler> onOpen,
      Runnable onConnectFailure) {
    isInitiator = true;
    onFailure = onConnectFailure;
    transport.openConnections.add(this);
    remote.transport.openConnections.add(remote);
    sendHandshake(
        () -> {
          if (remote.sendHandshake(() -> handler = onOpen.apply(this))) {
            remote.handler = acceptor.apply(remote);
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

  boolean isOpenedTo(SimulatedNode machine) {
    return isInitiator && remote.transport.node.equals(machine);
  }

  @Override
  public void send(Frame frame) {
    int destination = remote.transport.node.getIndex();
    if (transport.faults.affects(destination)) {
      transport.faults.send(destination, () -> transmitFrame(frame));
    } else {
      transmitFrame(frame);
    }
  }

  @Override
  public void close() {
    if (!transport.loop.isStopped()) {
      flushFrames();
    }
    if (markClosed()) {
      transport.loop.execute(this::notifyHandler);
      sendSignal(remote::onRemoteClosed);
    }
  }

  /** Returns whether the handshake was sent. */
  private boolean sendHandshake(Runnable onArrival) {
    if (transport.faults.isBlocked(remote.transport.node.getIndex())) {
      return false;
    }
    sendSignal(
        () -> {
          if (!remote.closed) {
            onArrival.run();
          }
        });
    return true;
  }

  private void sendSignal(Runnable onArrival) {
    scheduler.add(
        drawArrivalNanos(),
        new Input(remote.transport.loop, remote.socketBuffer) {
          @Override
          void run() {
            onArrival.run();
          }
        });
  }

  private void transmitFrame(Frame frame) {
    if (closed) {
      return;
    }
    if (transport.loop instanceof PollingLoop loop && loop.isExecuting()) {
      if (unsentFrames.isEmpty()) {
        loop.addFlush(flushTask);
      }
      unsentFrames.add(frame);
    } else {
      scheduler.add(drawArrivalNanos(), new FrameArrival(frame));
    }
  }

  private void flushFrames() {
    if (!closed && !unsentFrames.isEmpty()) {
      long arrivalNanos = drawArrivalNanos();
      while (!unsentFrames.isEmpty()) {
        scheduler.add(arrivalNanos, new FrameArrival(unsentFrames.remove()));
      }
    }
  }

  private void onRemoteClosed() {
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
