package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.call.ChainProtocol;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RoutedRefusal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Executes a rider's request again if its refusal came too late to pass on.
 *
 * <p>After 50 ms only an answer keeps the promise {@code shed_latency}, so such a request stays at
 * the gateway for as long as an answer is of use. Each resend waits for half of the request's age,
 * and is paid for by the gateway's retry budget. A read that fails at 100 ms of a 1 s timeout is
 * sent again at about 150, 225, 340, 500, 750 and 875 ms.
 *
 * <p>Once most such requests have waited in vain, late refusals are passed on until there has been
 * none for 1 s. Confined to the loop. See journal/overdue-requests.md.
 */
final class OverdueResender {
  /** The bound on refusals, less the time that a reply takes from a busy gateway to its rider. */
  static final long OVERDUE_NANOS = MILLISECONDS.toNanos(47);

  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long LONG_WAIT_NANOS = 2 * Refusal.RETRY_AFTER_NANOS;
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(1000);

  /** Earlier answers outweigh at most this many requests that have waited in vain. */
  private static final int MAX_ANSWER_SURPLUS = 32;

  /** Of {@code max_staleness}, for the age of a read. The rest is for the age of its answer. */
  private static final double STALENESS_SHARE = 0.6;

  private final RequestHandler executor;
  private final RetryBudget budget;
  private final EventLoop loop;
  private final long maxReadAgeNanos;
  private final LongSupplier roundTripNanos;
  private long lateRefusalNanos;
  private long promptAnswerNanos;

  /** The resent requests that were answered, less those that were not. */
  private int answerSurplus;

  /**
   * Creates the resender of one gateway loop.
   *
   * @param executor must reply as to a rider, with the route of a refusal if it has one
   * @param roundTripNanos returns the shortest round trip to a booking node
   */
  OverdueResender(
      RequestHandler executor,
      LongSupplier roundTripNanos,
      RetryBudget budget,
      EventLoop loop,
      long maxStalenessNanos) {
    this.executor = executor;
    this.roundTripNanos = roundTripNanos;
    this.budget = budget;
    this.loop = loop;
    maxReadAgeNanos = (long) (STALENESS_SHARE * (double) maxStalenessNanos);
    lateRefusalNanos = loop.nanoTime();
    promptAnswerNanos = lateRefusalNanos;
  }

  /** Records the reply to a call to the booking tier. */
  void recordReply(Deadline deadline, Message reply) {
    if (!(reply instanceof Refusal) && deadline.getElapsedNanos() < OVERDUE_NANOS) {
      promptAnswerNanos = loop.nanoTime();
    }
  }

  /**
   * Gives {@code responder} the answer to a resend of {@code request}, or else a refusal that is
   * true of all its attempts.
   *
   * @param refusal the late reply, with or without a route
   */
  void resendRequest(
      Message request, RequestContext context, Message refusal, Responder responder) {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lateRefusalNanos > MEMORY_NANOS) {
      answerSurplus = 0;
    }
    lateRefusalNanos = nowNanos;
    if (answerSurplus < 0
        || isExplainedByLink(context.deadline())
        || !isWorthWaiting(request, context, refusal)) {
      responder.reply(refusal);
    } else {
      new Resend(request, context, responder).reply(refusal);
    }
  }

  /**
   * A slow link delays every refusal alike, and every resend too. The round trip of a ping also
   * includes the stalls of a node, but some calls escape those.
   */
  private boolean isExplainedByLink(Deadline deadline) {
    return loop.nanoTime() - promptAnswerNanos > MEMORY_NANOS
        && deadline.getElapsedNanos() - roundTripNanos.getAsLong() < OVERDUE_NANOS;
  }

  /**
   * An overload sheds a resend first, and a booking's resend takes the credit at the store that its
   * rider's retry needs. Both are worth it only with enough time to outlast the cause.
   */
  private boolean isWorthWaiting(Message request, RequestContext context, Message refusal) {
    Outcome outcome = ChainProtocol.INSTANCE.classifyReply(RoutedRefusal.removeRoute(refusal));
    // A retry is shed from a far shorter queue than a first attempt, so that proves no overload.
    boolean isOverloaded = outcome == Outcome.SHED && !context.isRetry();
    boolean isCheap = request instanceof ReadAvailability && !isOverloaded;
    return getUsefulNanos(request, context.deadline())
        > (isCheap ? 2 * MIN_DELAY_NANOS : LONG_WAIT_NANOS);
  }

  private long getUsefulNanos(Message request, Deadline deadline) {
    return request instanceof ReadAvailability
        ? Math.min(deadline.getRemainingNanos(), maxReadAgeNanos - deadline.getElapsedNanos())
        : deadline.getRemainingNanos();
  }

  private long computeDelayNanos(Message request, Deadline deadline) {
    long spanNanos = Math.min(deadline.getElapsedNanos(), getUsefulNanos(request, deadline));
    return Math.min(MAX_DELAY_NANOS, spanNanos / 2);
  }

  private final class Resend implements Responder {
    private final Message request;
    private final RequestContext context;
    private final Responder responder;
    private final Set<Integer> route = new LinkedHashSet<>();
    private boolean hasRoute;
    private Refusal overallRefusal = Refusal.NOT_FORWARDED;
    private int paidCount;

    Resend(Message request, RequestContext context, Responder responder) {
      this.request = request;
      this.context = context;
      this.responder = responder;
    }

    @Override
    public void reply(Message reply) {
      if (!(RoutedRefusal.removeRoute(reply) instanceof Refusal refusal)) {
        budget.refundRetries(paidCount);
        answerSurplus = Math.min(answerSurplus + 1, MAX_ANSWER_SURPLUS);
        responder.reply(reply);
        return;
      }
      if (reply instanceof RoutedRefusal routed) {
        hasRoute = true;
        route.addAll(routed.bookingNodes());
      }
      Outcome outcome = ChainProtocol.INSTANCE.classifyReply(refusal);
      Outcome overall =
          outcome.includeEarlierAttempts(
              overallRefusal != Refusal.NOT_FORWARDED, overallRefusal == Refusal.OUTCOME_UNKNOWN);
      overallRefusal =
          overall == outcome ? refusal : (Refusal) ChainProtocol.INSTANCE.createRefusal(overall);
      scheduleAttempt();
    }

    private void scheduleAttempt() {
      long delayNanos = computeDelayNanos(request, context.deadline());
      if (delayNanos >= MIN_DELAY_NANOS) {
        loop.schedule(delayNanos, this::sendAttempt);
        return;
      }
      answerSurplus--;
      responder.reply(
          hasRoute ? new RoutedRefusal(overallRefusal, List.copyOf(route)) : overallRefusal);
    }

    private void sendAttempt() {
      if (overallRefusal == Refusal.NOT_FORWARDED) {
        // No node has counted the request yet, so it is still a first attempt.
        executor.handle(request, context, this);
      } else if (budget.tryAcquireRetry()) {
        paidCount++;
        executor.handle(request, context.asRetry(), this);
      } else {
        scheduleAttempt();
      }
    }
  }
}
