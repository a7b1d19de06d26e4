package dev.marisol.runtime.simulated;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.TcpStatistics;
import dev.marisol.runtime.fault.EmulatedTcp;
import dev.marisol.runtime.netty.WritePacer;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Frames arrive in order, as the same objects that were sent. */
final class SimulatedConnection implements Connection {
  private static final int INITIAL_BATCH_CAPACITY = 4;

  /** A simulated frame has no encoding. This is about the mean size of a real one. */
  private static final int FRAME_BYTES = 128;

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
  private boolean isFlushRequested;
  private boolean isFlushScheduled;

  /** Null until a packet fault first affects either end, since it would delay no write. */
  private @Nullable WritePacer pacer;

  private @Nullable EmulatedTcp tcp;

  /** The frames of one write. */
  private final class FrameBatch extends Input {
    private @Nullable Frame[] frames;
    private int runCount;
    private long sentAtNanos;
    private long writeIntervalNanos = WritePacer.NO_RISE;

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
      if (runCount == 0) {
        remote.recordPacket(writeIntervalNanos);
      }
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
      writeFrames();
      if (tcp != null) {
        tcp.deliverAll();
      }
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
    boolean isBatching = transport.loop instanceof PollingLoop loop && loop.isExecuting();
    if (!isBatching && pacer == null && findActiveTcp() == null) {
      new FrameBatch(frame, 1).transmit();
      return;
    }
    if (unsentFrames == null) {
      unsentFrames = new FrameBatch(frame, INITIAL_BATCH_CAPACITY);
    } else {
      unsentFrames.addFrame(frame);
    }
    if (!isFlushScheduled) {
      requestFlush();
    }
  }

  private void requestFlush() {
    if (!(transport.loop instanceof PollingLoop loop && loop.isExecuting())) {
      flushFrames();
    } else if (!isFlushRequested) {
      isFlushRequested = true;
      loop.addFlush(flushTask);
    }
  }

  /** Follows {@code WriteBatcher}. The simulated nodes share a host, so no least interval holds. */
  private void flushFrames() {
    isFlushRequested = false;
    if (closed || unsentFrames == null) {
      return;
    }
    EmulatedTcp activeTcp = findActiveTcp();
    if (activeTcp != null && activeTcp.isUnreachable()) {
      unsentFrames = null;
      activeTcp.discardAll();
      close();
      return;
    }
    if (pacer != null) {
      long nowNanos = scheduler.nanoTime();
      long delayNanos = pacer.getDelayNanos(nowNanos, 0);
      if (delayNanos > 0) {
        scheduleFlush(delayNanos);
        return;
      }
      unsentFrames.writeIntervalNanos =
          pacer.recordWrite(
              nowNanos, () -> activeTcp == null ? TcpStatistics.NONE : activeTcp.getStatistics());
    }
    writeFrames();
  }

  private void scheduleFlush(long delayNanos) {
    isFlushScheduled = true;
    transport.loop.schedule(
        delayNanos,
        () -> {
          isFlushScheduled = false;
          requestFlush();
        });
  }

  private void writeFrames() {
    FrameBatch batch = unsentFrames;
    if (closed || batch == null) {
      return;
    }
    unsentFrames = null;
    if (tcp == null) {
      batch.transmit();
    } else {
      tcp.write(batch.itemCount * FRAME_BYTES, batch::transmit);
    }
  }

  private void recordPacket(long remoteIntervalNanos) {
    if (remoteIntervalNanos != WritePacer.NO_RISE) {
      getPacer().adoptInterval(scheduler.nanoTime(), remoteIntervalNanos);
    }
    EmulatedTcp activeTcp = findActiveTcp();
    if (activeTcp != null
        && (socketBuffer.takeNewRead() || transport.loop instanceof InstantLoop)) {
      activeTcp.recordRead();
    }
  }

  private @Nullable EmulatedTcp findActiveTcp() {
    tcp = transport.faults.selectTcp(tcp);
    if (tcp != null) {
      getPacer();
    }
    return tcp;
  }

  private WritePacer getPacer() {
    if (pacer == null) {
      pacer = new WritePacer(scheduler.nanoTime());
    }
    return pacer;
  }

  private void onRemoteClosed() {
    if (markClosed()) {
      notifyHandler();
    }
  }

  private boolean markClosed() {
    closed = true;
    if (tcp != null) {
      tcp.discardAll();
    }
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
