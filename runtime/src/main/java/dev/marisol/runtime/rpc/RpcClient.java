package dev.marisol.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Multiplexes calls to one server on one connection. The connection opens on first use. After it
 * fails, calls fail with {@link CallFailure#NOT_SENT} until a background reconnect succeeds.
 */
public final class RpcClient implements Caller {
  private static final long MIN_RECONNECT_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_RECONNECT_NANOS = MILLISECONDS.toNanos(100);

  /** Observes the server across calls. */
  public interface Listener {
    /** Called for each reply, even one that is too late, before its handler. */
    default void onReplyReceived(long backlogNanos) {}

    default void onConnected() {}

    /** Called when a connection or a connection attempt fails, before the pending calls do. */
    default void onDisconnected() {}

    /** Called after {@link #onDisconnected} if the server's host refused the attempt. */
    default void onRefused() {}

    /** Returns whether the server drops expired calls, so that it must date them correctly. */
    default boolean enforcesDeadlines() {
      return false;
    }
  }

  private enum State {
    IDLE,
    CONNECTING,
    CONNECTED,
    DOWN,
    CLOSED
  }

  private final EventLoop loop;
  private final Connector connector;
  private final RandomGenerator random;
  private final int nodeIndex;
  private final Listener listener;
  private final PendingCalls pendingCalls;
  private final List<Frame.Request> unsentRequests = new ArrayList<>();
  private State state = State.IDLE;
  private @Nullable Connection connection;
  private long reconnectNanos = MIN_RECONNECT_NANOS;

  public RpcClient(
      EventLoop loop,
      Connector connector,
      RandomGenerator random,
      int nodeIndex,
      Listener listener) {
    this.loop = loop;
    this.connector = connector;
    this.random = random;
    this.nodeIndex = nodeIndex;
    this.listener = listener;
    this.pendingCalls = new PendingCalls(loop);
  }

  public RpcClient(Environment environment, int nodeIndex) {
    this(
        environment.loop(),
        environment.transport(),
        environment.random(),
        nodeIndex,
        new Listener() {
          @Override
          public boolean enforcesDeadlines() {
            return true;
          }
        });
  }

  /** Returns whether the last connection or connection attempt failed. */
  public boolean isDown() {
    return state == State.DOWN || state == State.CLOSED;
  }

  /** Returns the open connection. A server that restarts gets another. */
  public @Nullable Connection findConnection() {
    return connection;
  }

  public PendingCalls getPendingCalls() {
    return pendingCalls;
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    if (isDown()) {
      handler.failLater(loop, CallFailure.NOT_SENT);
      return;
    }
    long nowNanos = loop.nanoTime();
    long expiryNanos = nowNanos + timeoutNanos;
    long callId = pendingCalls.add(expiryNanos, handler);
    Frame.Request frame =
        new Frame.Request(
            callId,
            nowNanos,
            context.deadline().equals(Deadline.NONE)
                ? 0
                : nowNanos - context.deadline().getStartNanos(),
            Math.min(context.deadline().getExpiryNanos(), expiryNanos) - nowNanos,
            context.priority().level(),
            context.isRetry(),
            request);
    if (connection != null) {
      connection.send(frame);
    } else {
      unsentRequests.add(frame);
      connectIfIdle();
    }
  }

  /** Sends a message that has no reply. It is dropped unless the connection is open. */
  public void send(Message message) {
    if (connection != null) {
      connection.send(
          new Frame.Request(
              Frame.ONE_WAY, loop.nanoTime(), 0, Frame.NO_TIMEOUT, 0, false, message));
    }
    connectIfIdle();
  }

  /** Opens the connection ahead of its first use. */
  public void connectIfIdle() {
    if (state == State.IDLE) {
      state = State.CONNECTING;
      openConnection();
    }
  }

  /** Fails the pending calls and all later ones, and stops reconnecting. */
  public void close() {
    Connection open = connection;
    state = State.CLOSED;
    connection = null;
    unsentRequests.clear();
    if (open != null) {
      open.close();
    }
    pendingCalls.failAll(CallFailure.CONNECTION_LOST);
  }

  private void openConnection() {
    if (state == State.CLOSED) {
      return;
    }
    connector.connect(
        nodeIndex,
        this::onOpen,
        new Connector.RefusalHandler() {
          @Override
          public void run() {
            onDisconnect(CallFailure.NOT_SENT);
          }

          @Override
          public void onRefused() {
            run();
            listener.onRefused();
          }
        });
  }

  private ConnectionHandler onOpen(Connection opened) {
    if (state == State.CLOSED) {
      loop.execute(opened::close);
    } else {
      useConnection(opened);
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(Frame frame) {
        if (frame instanceof Frame.Reply reply) {
          completeCall(reply);
          if (showsClockStall(reply) && listener.enforcesDeadlines()) {
            opened.close();
          }
        } else {
          opened.close();
        }
      }

      @Override
      public void onClose() {
        List<Frame.Request> requests = opened.listRequestsToResend();
        if (requests.isEmpty() || state == State.CLOSED) {
          onDisconnect(CallFailure.CONNECTION_LOST);
        } else {
          replaceConnection(requests);
        }
      }
    };
  }

  private void useConnection(Connection opened) {
    state = State.CONNECTED;
    connection = opened;
    reconnectNanos = MIN_RECONNECT_NANOS;
    for (Frame.Request request : unsentRequests) {
      if (pendingCalls.contains(request.callId())) {
        opened.send(request);
      }
    }
    unsentRequests.clear();
    listener.onConnected();
  }

  /**
   * No request is read after its reply has arrived. So this node's clock has stood still, and the
   * server takes every call on this connection to be late by as much. See
   * journal/stalled-clock-expired-requests.md.
   */
  private boolean showsClockStall(Frame.Reply reply) {
    return reply.receivedAtNanos() != Frame.NOT_LATE
        && reply.receivedAtNanos() - loop.nanoTime() > TransitEstimator.MAX_ERROR_NANOS;
  }

  /** {@code requests} are the latest calls, in order. Only the earlier ones were written. */
  private void replaceConnection(List<Frame.Request> requests) {
    state = State.CONNECTING;
    connection = null;
    unsentRequests.addAll(requests);
    openConnection();
    pendingCalls.failEarlierCalls(requests.get(0).callId(), CallFailure.CONNECTION_LOST);
  }

  private void completeCall(Frame.Reply reply) {
    listener.onReplyReceived(reply.backlogNanos());
    ReplyHandler handler = pendingCalls.remove(reply.callId());
    if (handler != null) {
      handler.onReply(reply.message());
    }
  }

  private void onDisconnect(CallFailure failure) {
    if (state == State.CLOSED) {
      return;
    }
    state = State.DOWN;
    connection = null;
    unsentRequests.clear();
    loop.schedule(reconnectNanos / 2 + random.nextLong(reconnectNanos), this::openConnection);
    reconnectNanos = Math.min(2 * reconnectNanos, MAX_RECONNECT_NANOS);
    listener.onDisconnected();
    pendingCalls.failAll(failure);
  }
}
