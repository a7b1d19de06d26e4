package dev.marisol.runtime.simulated;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Frame;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Frames arrive in order, as the same objects that were sent. */
final class SimulatedConnection implements Connection {
  private static final int INITIAL_BATCH_CAPACITY = 4;

  private final EventScheduler scheduler;
  private final SimulatedTransport transport;
  private final SimulatedConnection remote;
  private final SocketBuffer socketBuffer = new SocketBuffer();
  private final Runnable flushTask = this::flushFrames;
  private @Nullable FrameBatch unsentFrames;
  private @Nullable ConnectionHandler handler;
  private Runnable onFailure = () -> {};
  private long lastArrivalNanos;
  private boolean isInitiator;
  private boolean closed;

  /** The frames of one write. */
  private final class FrameBatch extends Input {
    private @Nullable Frame[] frames;
    private int runCount;
    private long sentAtNanos;

    FrameBatch(Frame firstFrame, int capacity) {
      super(remote.transport.loop, remote.socketBuffer);
      frames = new Frame[capacity];
      frames[0] = firstFrame;
    }

    void addFrame(Frame frame) {
      if (itemCount == frames.length) {
        frames = Arrays.copyOf(frames, 4 * itemCount);
      }
      frames[itemCount++] = frame;
    }

    void transmit() {
      sentAtNanos = scheduler.nanoTime();
      scheduler.add(drawArrivalNanos(), this);
    }

    @Override
    boolean opensConnection(int index) {
      return requireNonNull(frames[index]).message() instanceof CpuModel.ConnectingMessage message
          && message.opensConnection();
    }

    @Override
    void run() {
      Frame frame = requireNonNull(frames[runCount]);
      frames[runCount++] = null;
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
    if (!(transport.loop instanceof PollingLoop loop && loop.isExecuting())) {
      new FrameBatch(frame, 1).transmit();
    } else if (unsentFrames == null) {
      unsentFrames = new FrameBatch(frame, INITIAL_BATCH_CAPACITY);
      loop.addFlush(flushTask);
    } else {
      unsentFrames.addFrame(frame);
    }
  }

  private void flushFrames() {
    if (!closed && unsentFrames != null) {
      unsentFrames.transmit();
      unsentFrames = null;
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
