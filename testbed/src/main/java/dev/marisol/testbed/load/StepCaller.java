package dev.marisol.testbed.load;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends all HTTP requests of a {@link ServiceStep.Attempt} within one timeout, and passes on only
 * the last reply. A plain {@link ServiceRequest} is sent as it is. Confined to one loop.
 */
public final class StepCaller implements Caller {
  private final EventLoop loop;
  private final List<Caller> clients;

  /** The URL that gets every HTTP request for which no redirect has named another. */
  private final int urlIndex;

  private StepCaller(EventLoop loop, List<Caller> clients, int urlIndex) {
    this.loop = loop;
    this.clients = clients;
    this.urlIndex = urlIndex;
  }

  /** Returns a caller for each of {@code clients}, which are those of the service's URLs. */
  public static List<Caller> wrapClients(EventLoop loop, List<Caller> clients) {
    return IntStream.range(0, clients.size())
        .<Caller>mapToObj(index -> new StepCaller(loop, clients, index))
        .toList();
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    if (request instanceof ServiceStep.Attempt attempt) {
      attempt.step().startAttempt();
      new OpenAttempt(attempt, context, loop.nanoTime() + timeoutNanos, handler).sendRequest();
    } else {
      clients.get(urlIndex).call(request, context, timeoutNanos, handler);
    }
  }

  private final class OpenAttempt implements ReplyHandler {
    private final ServiceStep.Attempt attempt;
    private final RequestContext context;
    private final long endNanos;
    private final ReplyHandler handler;

    OpenAttempt(
        ServiceStep.Attempt attempt, RequestContext context, long endNanos, ReplyHandler handler) {
      this.attempt = attempt;
      this.context = context;
      this.endNanos = endNanos;
      this.handler = handler;
    }

    void sendRequest() {
      long remainingNanos = endNanos - loop.nanoTime();
      if (remainingNanos <= 0) {
        handler.failLater(loop, CallFailure.TIMEOUT);
        return;
      }
      ServiceStep step = attempt.step();
      clients
          .get(step.getUrlIndex().orElse(urlIndex))
          .call(
              step.createRequest(attempt.clientId(), attempt.ticket()),
              context,
              remainingNanos,
              this);
    }

    @Override
    public void onReply(Message reply) {
      if (attempt.step().onReply((ServiceReply) reply)) {
        sendRequest();
      } else {
        handler.onReply(reply);
      }
    }

    @Override
    public void onFailure(CallFailure failure) {
      handler.onFailure(failure);
    }
  }
}
