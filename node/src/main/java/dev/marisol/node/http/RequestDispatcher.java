package dev.marisol.node.http;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import java.util.function.Consumer;

/**
 * Passes the requests of one connection to the application. An exception fails only its request.
 */
final class RequestDispatcher {
  private final NettyEventLoop loop;
  private final NetworkFaults faults;
  private final HttpHandler handler;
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
    this.connection = connection;
  }

  /** An injected delay applies to refusals too, so it rules the short path out. */
  boolean tryShedRead(boolean isRetry) {
    return !faults.affects(NetworkFaults.EXTERNAL_CLIENT) && handler.tryShedRead(isRetry);
  }

  void dispatch(Request request, long startNanos, boolean isHttp1, Consumer<Response> responder) {
    loop.recordInput();
    connection.recordRequest();
    ResponseSender sender = new ResponseSender(responder);
    try {
      if (isHttp1 && table.isReserveInUse()) {
        handler.handleAtConnectionLimit(request, startNanos, sender);
      } else if (isHttp1) {
        handler.handleHttp1(request, startNanos, sender);
      } else {
        handler.handle(request, startNanos, sender);
      }
    } catch (RuntimeException failure) {
      loop.getWarnings().logWarning("a request's handler failed", failure);
      sender.accept(Problem.INTERNAL_ERROR.createResponse("the server's log has the cause"));
    } catch (Error failure) {
      loop.fail(failure);
    }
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
