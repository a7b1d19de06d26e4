package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request as a separate rider's app would, and records every attempt. No request affects
 * another. Confined to one loop.
 */
final class RiderClient {
  /** A later retry may reach the store in another window of the bound than its request. */
  private static final long MAX_UNMARKED_AGE_NANOS = Duration.ofMillis(100).toNanos();

  private static final RequestContext RETRY_CONTEXT = RequestContext.DEFAULT.asRetry();

  /**
   * One for each adjacent cell. A further shed suggests that all gateways are overloaded, where a
   * resend only takes CPU from answers. See journal/standing-loop-queue.md.
   */
  private static final int MAX_RESENT_SHEDS = 2;

  private final EventLoop loop;
  private final Caller[] gateways;
  private final RiderRoutes routes;
  private final Scenario scenario;
  private final RiderPolicy policy;
  private final ReplyClassifier classifier;

  /** Locked from the clock reading to the record, so that end times never decrease. */
  private final RiderHistoryWriter history;

  private final AttemptRecorder recorder;
  private final long originNanos;
  private final long jitterSeed;

  /** Saves a generator per retry where no draw affects a delay. */
  private final SplittableRandom unusedRandom = new SplittableRandom(0);

  private final long earlyEndNanos;
  private final boolean hasKeyAffinity;

  // Nearly all hedges and retries have one of these two delays. Any other takes a timer of the
  // loop.
  private final FixedDelayQueue hedges;
  private final FixedDelayQueue retries;

  private @Nullable LongConsumer latencyListener;
  private boolean retrying = true;
  private long periodEndNanos = Long.MAX_VALUE;
  private long measuredEndNanos = Long.MAX_VALUE;
  private int openRequestCount;

  /** The open requests that arrived before {@link #measuredEndNanos}. */
  private int openMeasuredCount;

  private int openAttemptCount;
  private long requestCount;
  private long answeredCount;
  private long lostCount;
  private long earlyPendingCount;
  private long earlyLostCount;

  /** Creates a client whose recorded times count from {@code originNanos}. */
  RiderClient(
      LoadPeriod.Context context,
      RiderPolicy policy,
      RiderHistoryWriter history,
      long originNanos) {
    loop = context.loop();
    gateways = context.gateways().toArray(Caller[]::new);
    routes = context.routes();
    scenario = context.scenario();
    this.policy = policy;
    hasKeyAffinity = scenario.service() == null && context.hasKeyAffinity();
    this.history = history;
    recorder = new AttemptRecorder(history, scenario.service());
    this.originNanos = originNanos;
    earlyEndNanos = scenario.getHealthCheckTime().minusSeconds(1).toNanos();
    hedges = new FixedDelayQueue(loop, policy.getHedgeDelayNanos());
    retries = new FixedDelayQueue(loop, policy.backoff().initialNanos());
    jitterSeed = LoadSeeds.getJitterSeed(scenario);
    classifier = ReplyClassifier.fromScenario(scenario);
  }

  /** Sends a request. {@code observer} is null in a scenario without populations. */
  void sendRequest(Arrival arrival, Message message, @Nullable RequestObserver observer) {
    // A request before time zero only brings a journey to its step. It is not counted or recorded.
    requestCount += arrival.timeNanos() < 0 ? 0 : 1;
    openRequestCount++;
    earlyPendingCount += arrival.timeNanos() >= 0 && arrival.timeNanos() < earlyEndNanos ? 1 : 0;
    new OpenRequest(arrival, message, observer).sendAttempt();
  }

  /**
   * Sets the end of the period, on the loop's clock. After it, a request that has timed out is not
   * retried: it is already lost, and the load of its retries would affect no figure.
   */
  void setPeriodEnd(long endNanos) {
    periodEndNanos = endNanos;
  }

  /** Ends the measured period {@code durationNanos} after the origin. Requests go on arriving. */
  void endMeasurementAfter(long durationNanos) {
    measuredEndNanos = durationNanos;
  }

  boolean hasOpenMeasuredRequests() {
    return openMeasuredCount > 0;
  }

  /** Passes the latency in nanoseconds of each timely answer to {@code listener}. */
  void setLatencyListener(LongConsumer listener) {
    latencyListener = listener;
  }

  /** Sends no further retry or hedge. */
  void stopRetrying() {
    retrying = false;
  }

  LoadCounts getCounts() {
    return new LoadCounts(
        requestCount, answeredCount, lostCount, earlyPendingCount, earlyLostCount);
  }

  int getOpenRequestCount() {
    return openRequestCount;
  }

  boolean isIdle() {
    return (retrying ? openRequestCount : openAttemptCount) == 0;
  }

  /** All that one rider knows. At most one further attempt is scheduled at a time. */
  private final class OpenRequest extends FixedDelayQueue.Task {
    private final Arrival arrival;
    private final Message message;
    private final @Nullable RequestObserver observer;
    private final boolean isMeasured;
    private int nextGateway;
    private int triedGatewayCount;
    private int attemptCount;
    private int openCount;
    private @Nullable Timer timer;

    /** An attempt that has ended, whose object the next one reuses. */
    private @Nullable OpenAttempt endedAttempt;

    private boolean mayHaveReachedStore;
    private int shedCount;
    private boolean answered;
    private boolean waitlisted;
    private boolean counted;

    OpenRequest(Arrival arrival, Message message, @Nullable RequestObserver observer) {
      this.arrival = arrival;
      this.message = message;
      this.observer = observer;
      isMeasured = arrival.timeNanos() < measuredEndNanos;
      openMeasuredCount += isMeasured ? 1 : 0;
      nextGateway = routes.selectFirstGateway(arrival);
    }

    @Override
    public void run() {
      timer = null;
      if (retrying) {
        sendAttempt();
      }
    }

    void sendAttempt() {
      long nowNanos = loop.nanoTime();
      boolean isRetry =
          mayHaveReachedStore
              || openCount > 0
              || (attemptCount > 0
                  && nowNanos - originNanos - arrival.timeNanos() > MAX_UNMARKED_AGE_NANOS);
      OpenAttempt attempt = endedAttempt != null ? endedAttempt : new OpenAttempt();
      endedAttempt = null;
      openCount++;
      openAttemptCount++;
      attempt.start(policy.cooperative() && isRetry, nowNanos);
      scheduleAttempt(
          policy.getHedgeDelayNanos(attemptCount, getRemainingNanos(nowNanos)), nowNanos);
    }

    private void scheduleAttempt(long delayNanos, long nowNanos) {
      dequeue();
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      if (delayNanos == hedges.getDelayNanos()) {
        hedges.add(this, nowNanos);
      } else if (delayNanos == retries.getDelayNanos()) {
        retries.add(this, nowNanos);
      } else if (delayNanos != RiderPolicy.NEVER) {
        timer = loop.schedule(delayNanos, this);
      }
    }

    private void scheduleRetry(Outcome outcome, long nowNanos) {
      if (nowNanos >= periodEndNanos && getRemainingNanos(nowNanos) <= 0) {
        scheduleAttempt(RiderPolicy.NEVER, nowNanos);
        return;
      }
      var random =
          policy.hasRandomDelays()
              ? new SplittableRandom(
                  HashCommon.murmurHash3(jitterSeed + arrival.requestId()) + attemptCount)
              : unusedRandom;
      scheduleAttempt(
          policy.drawRetryDelayNanos(outcome, attemptCount, getRemainingNanos(nowNanos), random),
          nowNanos);
    }

    private long getRemainingNanos(long nowNanos) {
      return originNanos + arrival.timeNanos() + policy.timeoutNanos() - nowNanos;
    }

    private void advanceGateway() {
      nextGateway = routes.selectNextGateway(arrival, nextGateway, ++triedGatewayCount);
    }

    private void countOutcome(Attempt attempt) {
      long slackNanos = attempt.arrivalNanos() + policy.timeoutNanos() - attempt.endNanos();
      if (counted) {
        return;
      }
      if (attempt.outcome().isAnswer() && slackNanos >= 0) {
        counted = true;
        answeredCount++;
        if (latencyListener != null) {
          latencyListener.accept(attempt.endNanos() - attempt.arrivalNanos());
        }
      } else if (attempt.last() || slackNanos < 0) {
        counted = true;
        lostCount++;
        earlyLostCount += arrival.timeNanos() < earlyEndNanos ? 1 : 0;
      }
      if (counted && arrival.timeNanos() < earlyEndNanos) {
        earlyPendingCount--;
      }
    }

    private final class OpenAttempt implements ReplyHandler {
      private int attemptIndex;
      private long sendNanos;
      private boolean isMarkedRetry;
      private int gateway;
      private int connectCount;

      void start(boolean isRetry, long nowNanos) {
        attemptIndex = attemptCount++;
        sendNanos = nowNanos;
        isMarkedRetry = isRetry;
        connectCount = 0;
        callNextGateway();
      }

      private void callNextGateway() {
        nextGateway = routes.findServingGateway(nextGateway);
        gateway = nextGateway;
        connectCount++;
        if (policy.failover()) {
          advanceGateway();
        }
        RequestContext context = isMarkedRetry ? RETRY_CONTEXT : RequestContext.DEFAULT;
        Message sent = observer == null ? message : observer.prepareAttempt(message, attemptIndex);
        gateways[gateway].call(sent, context, policy.timeoutNanos(), this);
      }

      @Override
      public void onReply(Message received) {
        Message reply = RoutedRefusal.removeRoute(received);
        List<Integer> route =
            received instanceof RoutedRefusal routed ? routed.bookingNodes() : null;
        mayHaveReachedStore |= reply != Refusal.NOT_FORWARDED;
        synchronized (history) {
          long endNanos = loop.nanoTime();
          endAttempt(
              classifier.classifyReply(arrival, reply, endNanos - sendNanos),
              reply,
              route,
              endNanos);
        }
      }

      @Override
      public void onFailure(CallFailure failure) {
        if (!policy.failover()) {
          advanceGateway();
        } else if (failure == CallFailure.NOT_SENT
            && connectCount < routes.countTriesOfAllGateways()) {
          callNextGateway();
          return;
        }
        mayHaveReachedStore |= failure != CallFailure.NOT_SENT;
        synchronized (history) {
          endAttempt(ReplyClassifier.classifyFailure(failure), null, null, loop.nanoTime());
        }
      }

      private void endAttempt(
          Outcome outcome, @Nullable Message reply, @Nullable List<Integer> route, long endNanos) {
        openCount--;
        openAttemptCount--;
        boolean isLatest = attemptIndex == attemptCount - 1;
        boolean wasAnswered = answered;
        answered |= outcome.isAnswer();
        waitlisted |= observer != null && observer.onAttemptEnded(outcome, reply);
        if (answered || waitlisted) {
          scheduleAttempt(RiderPolicy.NEVER, endNanos);
        } else if (reply == Refusal.LOCAL_SHED
            && shedCount < Math.min(MAX_RESENT_SHEDS, routes.countGateways() - 1)) {
          // One overloaded gateway is a partial failure.
          if (isLatest) {
            if (policy.failover()) {
              nextGateway = routes.selectGatewayAfterShed(arrival, nextGateway, shedCount);
            }
            scheduleRetry(Outcome.UNAVAILABLE, endNanos);
          }
        } else if (isLatest || outcome == Outcome.SHED) {
          scheduleRetry(outcome, endNanos);
        }
        shedCount += outcome == Outcome.SHED ? 1 : 0;
        boolean last = openCount == 0 && timer == null && !isQueued();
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
                    ? routes.getRouter().getCacheNode(arrival.key())
                    : Attempt.UNKNOWN_NODE,
                hasKeyAffinity
                    ? routes.getRouter().getBookingNode(arrival.key())
                    : Attempt.UNKNOWN_NODE,
                gateway,
                outcome,
                route);
        if (arrival.timeNanos() >= 0) {
          recorder.recordAttempt(arrival, message, ended, reply);
          countOutcome(ended);
        }
        if (last) {
          openRequestCount--;
          openMeasuredCount -= isMeasured ? 1 : 0;
        } else {
          endedAttempt = this;
        }
        if (observer != null && !wasAnswered && (answered || last)) {
          observer.onRequestDecided(ended.endNanos());
        }
      }
    }
  }
}
