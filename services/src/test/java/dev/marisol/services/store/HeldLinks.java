package dev.marisol.services.store;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.simulated.SimulatedNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;

/**
 * Holds the frames of open connections in the receiver's socket buffer. They outlive their sender,
 * and the connections of its next process overtake them.
 */
final class HeldLinks {
  private static final int UNKNOWN_SENDER = -1;

  private final List<Socket> sockets = new ArrayList<>();
  private final Map<SimulatedNode, EventLoop> loopsByMachine = new HashMap<>();

  /** A frame arrives as the object that was sent, which identifies its sender to the other end. */
  private final IdentityHashMap<Frame, Integer> sendersByFrame = new IdentityHashMap<>();

  /** Whether a process without this decorator has sent a frame, which no hold would cover. */
  private boolean hasUnknownSender;

  /** Returns the transport of a new process of {@code replica} on {@code machine}. */
  Transport decorateTransport(
      int replica, SimulatedNode machine, EventLoop loop, Transport delegate) {
    EventLoop previousLoop = loopsByMachine.put(machine, loop);
    sockets.removeIf(socket -> socket.loop.equals(previousLoop));
    return new Transport() {
      @Override
      public void listen(Function<Connection, ConnectionHandler> acceptor) {
        delegate.listen(connection -> new Socket(replica, loop, connection, acceptor));
      }

      @Override
      public void connect(
          int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
        delegate.connect(
            nodeIndex, connection -> new Socket(replica, loop, connection, onOpen), onFailure);
      }
    };
  }

  void holdLink(int sender, int receiver) {
    if (hasUnknownSender) {
      throw new IllegalStateException("cannot hold a link: a frame had an unknown sender");
    }
    for (Socket socket : sockets) {
      socket.isHeld |= socket.sender == sender && socket.replica == receiver;
    }
  }

  void releaseLink(int sender, int receiver) {
    for (Socket socket : sockets) {
      if (socket.isHeld && socket.sender == sender && socket.replica == receiver) {
        socket.isHeld = false;
        socket.loop.execute(socket::deliverInput);
      }
    }
  }

  private final class Socket implements Connection, ConnectionHandler {
    private final int replica;
    private final EventLoop loop;
    private final Connection connection;
    private final ConnectionHandler handler;
    private final Queue<Runnable> input = new ArrayDeque<>();
    private int sender = UNKNOWN_SENDER;
    private boolean isHeld;

    Socket(
        int replica,
        EventLoop loop,
        Connection connection,
        Function<Connection, ConnectionHandler> onOpen) {
      this.replica = replica;
      this.loop = loop;
      this.connection = connection;
      sockets.add(this);
      this.handler = onOpen.apply(this);
    }

    @Override
    public void send(Frame frame) {
      sendersByFrame.put(frame, replica);
      connection.send(frame);
    }

    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onFrame(Frame frame) {
      sender = Objects.requireNonNullElse(sendersByFrame.remove(frame), UNKNOWN_SENDER);
      hasUnknownSender |= sender == UNKNOWN_SENDER;
      receiveInput(() -> handler.onFrame(frame));
    }

    @Override
    public void onClose() {
      receiveInput(
          () -> {
            sockets.remove(this);
            handler.onClose();
          });
    }

    private void receiveInput(Runnable delivery) {
      input.add(delivery);
      deliverInput();
    }

    /** Delivers one frame per event, so that the invariants are checked after each. */
    private void deliverInput() {
      if (!isHeld && !input.isEmpty()) {
        input.remove().run();
        if (!input.isEmpty()) {
          loop.execute(this::deliverInput);
        }
      }
    }
  }
}
