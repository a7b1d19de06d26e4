package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends each request as a rider's app would, and records every attempt. Confined to one loop. */
final class RiderClient {
  private final EventLoop loop;
  private final List<Caller> gateways;
  private final Scenario scenario;
  private final RiderPolicy policy;
  private final ReplyClassifier classifier;
  private final AttemptRecorder recorder;
  private final long originNanos;
  private boolean resending = true;
  private int openRequestCount;
  private long requestCount;
  private long answeredCount;
  private long lostCount;

  /** Creates a client whose recorded times count from {@code originNanos}. */
  RiderClient(LoadPeriod.Context context, AttemptRecorder recorder, long originNanos) {
    loop = context.loop();
    gateways = context.gateways();
    scenario = context.scenario();
    policy = context.policy();
    this.recorder = recorder;
    this.originNanos = originNanos;
    classifier = ReplyClassifier.fromScenario(scenario);
  }

  void sendRequest(Arrival arrival, RiderRequest message) {
    requestCount++;
    openRequestCount++;
    new OpenRequest(arrival, message).sendAttempt();
  }

  /** Makes each open attempt the last of its request. */
  void stopResending() {
    resending = false;
  }

  LoadCounts getCounts() {
    return new LoadCounts(requestCount, answeredCount, lostCount);
  }

  boolean isIdle() {
    return openRequestCount == 0;
  }

  private final class OpenRequest implements ReplyHandler {
    private final Arrival arrival;
    private final RiderRequest message;
    private int gateway;
    private int attemptIndex;
    private long sendNanos;
    private boolean sentBefore;
    private boolean lost;

    OpenRequest(Arrival arrival, RiderRequest message) {
      this.arrival = arrival;
      this.message = message;
      gateway = arrival.gateway();
    }

    void sendAttempt() {
      sendNanos = loop.nanoTime();
      RequestContext context = RequestContext.DEFAULT;
      // If no attempt has left this process, the chain sees an original request.
      boolean marked = policy.cooperative() && sentBefore;
      gateways
          .get(gateway)
          .call(message, marked ? context.asRetry() : context, policy.timeoutNanos(), this);
    }

    @Override
    public void onReply(Message reply) {
      long endNanos = loop.nanoTime();
      sentBefore = true;
      endAttempt(classifier.classifyReply(arrival, reply, endNanos - sendNanos), reply, endNanos);
    }

    @Override
    public void onFailure(CallFailure failure) {
      sentBefore |= failure != CallFailure.NOT_SENT;
      endAttempt(ReplyClassifier.classifyFailure(failure), null, loop.nanoTime());
    }

    private void endAttempt(Outcome outcome, @Nullable Message reply, long endNanos) {
      boolean last = !resending || !policy.shouldResend(outcome, attemptIndex);
      Attempt attempt =
          new Attempt(
              arrival.requestId(),
              attemptIndex,
              last,
              arrival.timeNanos(),
              sendNanos - originNanos,
              endNanos - originNanos,
              scenario.inventory().getTrain(arrival.key()),
              scenario.inventory().getDay(arrival.key()),
              Placement.getShard(arrival.key(), scenario.topology()),
              Placement.getCacheNode(arrival.key(), scenario.topology()),
              gateway,
              outcome);
      recorder.recordAttempt(arrival, attempt, reply);
      countOutcome(attempt);
      if (last) {
        openRequestCount--;
        return;
      }
      attemptIndex++;
      if (reply == null) {
        selectNextGateway();
      }
      if (policy.backoffNanos() == 0) {
        sendAttempt();
      } else {
        loop.schedule(policy.backoffNanos(), this::sendAttempt);
      }
    }

    private void countOutcome(Attempt attempt) {
      long slackNanos = attempt.arrivalNanos() + policy.timeoutNanos() - attempt.endNanos();
      if (attempt.outcome().isAnswer() && slackNanos >= 0) {
        answeredCount++;
      } else if (!lost && (attempt.last() || slackNanos <= 0)) {
        lost = true;
        lostCount++;
      }
    }

    /**
     * Visits the other gateways in turn, from a seeded one, so that a failed gateway's riders
     * spread evenly and none is tried twice before all have been.
     */
    private void selectNextGateway() {
      int otherCount = gateways.size() - 1;
      if (otherCount > 0) {
        int offset =
            gateway == arrival.gateway()
                ? Math.floorMod(HashCommon.murmurHash3(arrival.requestId()), otherCount)
                : Math.floorMod(gateway - arrival.gateway(), gateways.size()) % otherCount;
        gateway = (arrival.gateway() + 1 + offset) % gateways.size();
      }
    }
  }
}
