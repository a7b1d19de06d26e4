package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.TransitEstimator;
import java.util.function.Consumer;

/** Passes the requests of one connection to the application, with the time that they began. */
final class RequestDispatcher {
  /** Keeps the difference of any two send times within 64 bits in nanoseconds. */
  private static final long MAX_ELAPSED_MILLIS = 1L << 41;

  private static final long NO_ORIGIN = -1;

  private final NettyEventLoop loop;
  private final NetworkFaults faults;
  private final HttpHandler handler;
  private final ServerConnection connection;
  private final TransitEstimator transit = new TransitEstimator();
  private long originMillis = NO_ORIGIN;

  RequestDispatcher(
      NettyEventLoop loop, NetworkFaults faults, HttpHandler handler, ServerConnection connection) {
    this.loop = loop;
    this.faults = faults;
    this.handler = handler;
    this.connection = connection;
  }

  /** An injected delay applies to refusals too, so it rules the short path out. */
  boolean tryShedRead(boolean isRetry) {
    return !faults.affects(NetworkFaults.EXTERNAL_CLIENT) && handler.tryShedRead(isRetry);
  }

  void dispatch(Request request, boolean isHttp1, Consumer<Response> responder) {
    loop.recordInput();
    connection.recordRequest();
    try {
      Consumer<Response> sender = response -> sendResponse(response, responder);
      if (isHttp1) {
        handler.handleHttp1(request, estimateStartNanos(request), sender);
      } else {
        handler.handle(request, estimateStartNanos(request), sender);
      }
    } catch (ProblemException exception) {
      sendResponse(exception.getResponse(), responder);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
    }
  }

  private long estimateStartNanos(Request request) throws ProblemException {
    if (request.sentMillis() == null) {
      return connection.getArrivalNanos();
    }
    long sentMillis = RequestCodec.parseNumber("Request-Sent-Ms", request.sentMillis());
    if (originMillis == NO_ORIGIN) {
      // The first request has no faster one to be compared with.
      originMillis = sentMillis;
      long arrivalNanos = connection.getArrivalNanos();
      return arrivalNanos - transit.estimateDelayNanos(0, arrivalNanos);
    }
    long elapsedMillis =
        Math.max(-MAX_ELAPSED_MILLIS, Math.min(sentMillis - originMillis, MAX_ELAPSED_MILLIS));
    long readNanos = connection.getReadNanos();
    return readNanos - transit.estimateDelayNanos(MILLISECONDS.toNanos(elapsedMillis), readNanos);
  }

  private void sendResponse(Response response, Consumer<Response> responder) {
    if (faults.affects(NetworkFaults.EXTERNAL_CLIENT)) {
      faults.send(NetworkFaults.EXTERNAL_CLIENT, () -> writeResponse(response, responder));
    } else {
      writeResponse(response, responder);
    }
  }

  private void writeResponse(Response response, Consumer<Response> responder) {
    responder.accept(response);
    connection.recordResponse();
  }
}
