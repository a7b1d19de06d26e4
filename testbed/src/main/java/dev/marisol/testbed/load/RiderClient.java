package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.AttemptStatus;
import dev.marisol.controls.retry.CallAttempt;
import dev.marisol.controls.retry.RetryableCall;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Sends each request as a rider's app would, and records every attempt. Confined to one loop. */
final class RiderClient {
  private final EventLoop loop;
  private final GatewayRouter router;
  private final RiderRetries retries;
  private final Scenario scenario;
  private final RiderPolicy policy;
  private final ReplyClassifier classifier;
  private final AttemptRecorder recorder;
  private final long originNanos;
  private final boolean hasKeyAffinity;
  private boolean resending = true;
  private int openRequestCount;
  private int deferredRequestCount;
  private long requestCount;
  private long answeredCount;
  private long lostCount;

  /** Creates a client whose recorded times count from {@code originNanos}. */
  RiderClient(LoadPeriod.Context context, AttemptRecorder recorder, long originNanos) {
    loop = context.loop();
    router = context.router();
    retries = context.retries();
    scenario = context.scenario();
    policy = context.policy();
    hasKeyAffinity = scenario.service() == null && context.hasKeyAffinity();
    this.recorder = recorder;
    this.originNanos = originNanos;
    classifier = ReplyClassifier.fromScenario(scenario);
  }

  void sendRequest(Arrival arrival, Message message) {
    requestCount++;
    openRequestCount++;
    if (policy.failover() != null) {
      retries.budget().recordRequest();
      retries.resends().recordRequest();
    }
    retries.executor().execute(RequestContext.DEFAULT, new OpenRequest(arrival, message));
  }

  /** Makes each open attempt the last of its request, and drops deferred resends. */
  void stopResending() {
    resending = false;
  }

  LoadCounts getCounts() {
    return new LoadCounts(requestCount, answeredCount, lostCount);
  }

  boolean isIdle() {
    return openRequestCount == (resending ? 0 : deferredRequestCount);
  }

  /**
   * With failover, a failed request is resent to another gateway at once. If that fails too, the
   * outage is not the gateway's, and the remaining resends are deferred.
   */
  private final class OpenRequest implements RetryableCall<Outcome> {
    private final Arrival arrival;
    private final Message message;
    private final Route route = new Route();
    private int nextGateway;
    private int attemptCount;
    private int openCount;
    private boolean mayBeLost;
    private boolean wasResentEarly;
    private boolean hadFinalResend;
    private boolean finished;
    private boolean counted;

    OpenRequest(Arrival arrival, Message message) {
      this.arrival = arrival;
      this.message = message;
      nextGateway = arrival.gateway();
    }

    @Override
    public void sendAttempt(CallAttempt<Outcome> attempt) {
      openCount++;
      int gateway = router.selectGateway(arrival, nextGateway, route);
      router
          .getGateway(gateway)
          .call(
              message,
              policy.cooperative() ? attempt.getContext() : RequestContext.DEFAULT,
              policy.timeoutNanos(),
              new OpenAttempt(attempt, gateway));
    }

    @Override
    public boolean canRetry(long backoffNanos) {
      return hasResendLeft()
          && (policy.failover() == null
              || (getRemainingNanos() > 0 ? attemptCount == 1 : arrival.booking()));
    }

    @Override
    public boolean canHedge() {
      return hasResendLeft()
          && getRemainingNanos() > 0
          && router.hasResponsiveGateway(
              mayBeLost ? Long.MAX_VALUE : FailoverTimes.SLOW_LINK_NANOS);
    }

    @Override
    public void onResult(Outcome outcome) {
      long minDelayNanos = outcome == Outcome.SHED ? Refusal.RETRY_AFTER_NANOS : 0;
      finished =
          policy.failover() == null
              || outcome.isAnswer()
              || (hadFinalResend && !arrival.booking())
              || !hasResendLeft()
              || getRemainingNanos() <= minDelayNanos * 3 / 2;
      if (!finished) {
        deferredRequestCount++;
        retries
            .resends()
            .scheduleResend(
                arrival.booking(),
                getRemainingNanos(),
                Math.max(
                    minDelayNanos,
                    policy.backoff().drawDelayNanos(attemptCount - 1, retries.random())),
                policy.retries() + 1 - attemptCount,
                this::sendDeferredResend);
      } else if (wasResentEarly && outcome.isAnswer()) {
        retries.resends().recordEarlyAnswer();
      }
    }

    private void sendDeferredResend(boolean isFinal) {
      if (resending) {
        deferredRequestCount--;
        wasResentEarly = !isFinal;
        hadFinalResend = isFinal;
        retries.executor().execute(RequestContext.DEFAULT.asRetry(), this);
      }
    }

    private boolean hasResendLeft() {
      return resending && attemptCount <= policy.retries();
    }

    private long getRemainingNanos() {
      return originNanos + arrival.timeNanos() + policy.timeoutNanos() - loop.nanoTime();
    }

    private void countOutcome(Attempt attempt) {
      long slackNanos = attempt.arrivalNanos() + policy.timeoutNanos() - attempt.endNanos();
      if (counted) {
        return;
      }
      if (attempt.outcome().isAnswer() && slackNanos >= 0) {
        counted = true;
        answeredCount++;
      } else if (attempt.last() || slackNanos < 0) {
        counted = true;
        lostCount++;
      }
    }

    private final class OpenAttempt implements ReplyHandler {
      private final CallAttempt<Outcome> attempt;
      private final int gateway;
      private final int attemptIndex = attemptCount++;
      private final long sendNanos = loop.nanoTime();

      OpenAttempt(CallAttempt<Outcome> attempt, int gateway) {
        this.attempt = attempt;
        this.gateway = gateway;
      }

      @Override
      public void onReply(Message reply) {
        long endNanos = loop.nanoTime();
        endAttempt(
            classifier.classifyReply(arrival, reply, endNanos - sendNanos),
            reply,
            reply != Refusal.NOT_FORWARDED,
            endNanos);
      }

      @Override
      public void onFailure(CallFailure failure) {
        nextGateway = router.getNextGateway(arrival, gateway);
        endAttempt(
            ReplyClassifier.classifyFailure(failure),
            null,
            failure != CallFailure.NOT_SENT,
            loop.nanoTime());
      }

      @Override
      public void onEndpointSilent() {
        mayBeLost = true;
        attempt.requestHedge();
      }

      private void endAttempt(
          Outcome outcome, @Nullable Message reply, boolean forwarded, long endNanos) {
        openCount--;
        if (policy.retries() == 0 && !outcome.isAnswer() && outcome != Outcome.SHED) {
          router.recordFailure(gateway);
        }
        if (outcome.isAnswer()) {
          router.recordAnswer(gateway, route);
          attempt.complete(outcome, AttemptStatus.SUCCEEDED);
        } else if (policy.isRetryable(outcome, getRemainingNanos() > 0)
            || (outcome == Outcome.SHED
                && attemptIndex == 0
                && router.recordShed(gateway, route))) {
          attempt.complete(outcome, forwarded ? AttemptStatus.FAILED : AttemptStatus.NOT_FORWARDED);
        } else {
          attempt.complete(outcome, AttemptStatus.REJECTED);
        }
        boolean last = finished && openCount == 0;
        Attempt ended =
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
                scenario.service() == null
                    ? Placement.getCacheNode(arrival.key(), scenario.topology())
                    : Attempt.UNKNOWN_NODE,
                hasKeyAffinity
                    ? Placement.getBookingNode(arrival.key(), scenario.topology())
                    : Attempt.UNKNOWN_NODE,
                gateway,
                outcome);
        recorder.recordAttempt(arrival, ended, reply);
        countOutcome(ended);
        if (last) {
          openRequestCount--;
        }
      }
    }
  }
}
