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

  void dispatch(Request request, Consumer<Response> responder) {
    loop.recordInput();
    connection.recordRequest();
    try {
      handler.handle(
          request, estimateStartNanos(request), response -> sendResponse(response, responder));
    } catch (ProblemException exception) {
      sendResponse(exception.getResponse(), responder);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
    }
  }

  private long estimateStartNanos(Request request) throws ProblemException {
    long nowNanos = loop.nanoTime();
    if (request.sentMillis() == null) {
      return nowNanos - connection.getInputAgeNanos();
    }
    long sentMillis = RequestCodec.parseNumber("Request-Sent-Ms", request.sentMillis());
    if (originMillis == NO_ORIGIN) {
      // The first request has no faster one to be compared with.
      originMillis = sentMillis;
      long arrivalNanos = nowNanos - connection.getInputAgeNanos();
      return arrivalNanos - transit.estimateDelayNanos(0, arrivalNanos);
    }
    long elapsedMillis =
        Math.max(-MAX_ELAPSED_MILLIS, Math.min(sentMillis - originMillis, MAX_ELAPSED_MILLIS));
    return nowNanos - transit.estimateDelayNanos(MILLISECONDS.toNanos(elapsedMillis), nowNanos);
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
