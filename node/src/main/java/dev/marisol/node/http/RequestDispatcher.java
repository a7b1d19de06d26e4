package dev.marisol.node.http;

import dev.marisol.controls.NanoClock;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import java.util.function.Consumer;

/**
 * Passes the requests of one connection to the application. An exception fails only its request.
 */
final class RequestDispatcher implements ReadHandler.Origin {
  static final Response INTERNAL_ERROR =
      Problem.INTERNAL_ERROR.createResponse("the server's log has the cause");

  private final NettyEventLoop loop;
  private final NetworkFaults faults;
  private final HttpHandler handler;
  private final ReadHandler readHandler;
  private final ServerConnection connection;
  private final ConnectionTable table;

  RequestDispatcher(
      NettyEventLoop loop,
      NetworkFaults faults,
      HttpHandler handler,
      ServerConnection connection,
      ConnectionTable table) {
    this.table = table;
    this.loop = loop;
    this.faults = faults;
    this.handler = handler;
    readHandler = handler instanceof RiderApi api ? api.getReadHandler() : ReadHandler.NONE;
    this.connection = connection;
  }

  /** An injected delay applies to refusals too, so it rules the short path out. */
  boolean tryShedRead(long clientId, boolean isRetry) {
    return !faults.affects(NetworkFaults.EXTERNAL_CLIENT) && handler.tryShedRead(clientId, isRetry);
  }

  void dispatch(Request request, long startNanos, boolean isHttp1, Consumer<Response> responder) {
    loop.recordInput();
    boolean isAtLimit = isHttp1 && isAtConnectionLimit();
    connection.recordRequest();
    ResponseSender sender = new ResponseSender(responder);
    try {
      if (isAtLimit) {
        handler.handleAtConnectionLimit(request, startNanos, sender);
      } else if (isHttp1) {
        handler.handleHttp1(request, startNanos, sender);
      } else {
        handler.handle(request, startNanos, sender);
      }
    } catch (RuntimeException failure) {
      logFailure(failure);
      sender.accept(INTERNAL_ERROR);
    } catch (Error failure) {
      loop.fail(failure);
    }
  }

  ReadHandler getReadHandler() {
    return readHandler;
  }

  /** Returns whether {@link #dispatch} refuses the next HTTP/1.1 request. */
  boolean isAtConnectionLimit() {
    return table.isFullOfRequests();
  }

  /** Returns whether the application has admission, and so serves reads after other requests. */
  boolean hasAdmission() {
    return handler.getMaxAcceptWaitNanos() != Long.MAX_VALUE;
  }

  void dispatchRead(PlainRead read, long startNanos, int streamId) {
    recordRead();
    executeRead(read, startNanos, streamId);
  }

  /** Must precede {@link #executeRead}, and makes the connection busy. */
  void recordRead() {
    loop.recordInput();
    connection.recordRequest();
  }

  void executeRead(PlainRead read, long startNanos, int streamId) {
    try {
      readHandler.handleRead(read, startNanos, this, streamId);
    } catch (RuntimeException failure) {
      logFailure(failure);
    } catch (Error failure) {
      loop.fail(failure);
    }
  }

  @Override
  public NanoClock getClock() {
    return loop;
  }

  @Override
  public boolean isHttp1() {
    return connection.getSession() instanceof Http1ServerSession;
  }

  @Override
  public boolean isWaiting(int streamId) {
    return connection.getSession().isWaiting(streamId);
  }

  @Override
  public void sendResponse(int streamId, Response response) {
    if (faults.affects(NetworkFaults.EXTERNAL_CLIENT)) {
      sendResponse(response, late -> connection.getSession().sendReadResponse(streamId, late));
    } else {
      connection.getSession().sendReadResponse(streamId, response);
      connection.recordResponse();
    }
  }

  private void logFailure(RuntimeException failure) {
    loop.getWarnings().logWarning("a request's handler failed", failure);
  }

  /** Sends only the first response, since a handler that has thrown may respond as well. */
  private final class ResponseSender implements Consumer<Response> {
    private final Consumer<Response> responder;
    private boolean hasResponded;

    ResponseSender(Consumer<Response> responder) {
      this.responder = responder;
    }

    @Override
    public void accept(Response response) {
      if (!hasResponded) {
        hasResponded = true;
        sendResponse(response, responder);
      }
    }
  }

  private void sendResponse(Response response, Consumer<Response> responder) {
    if (faults.affects(NetworkFaults.EXTERNAL_CLIENT)) {
      // The injected delay stands for the network, which a response enters after its expiry check.
      Response delayed =
          loop.nanoTime() > response.expiryNanos()
              ? response
              : response.withExpiry(Response.NO_EXPIRY);
      faults.send(NetworkFaults.EXTERNAL_CLIENT, () -> writeResponse(delayed, responder));
    } else {
      writeResponse(response, responder);
    }
  }

  private void writeResponse(Response response, Consumer<Response> responder) {
    responder.accept(response);
    connection.recordResponse();
  }
}
