package dev.marisol.node.assembly;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.EventLoopQueue;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.CacheMessage;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/**
 * The {@code admission} control for a node's CPU. Reads and bookings pass through its queue while
 * the loop is saturated. Health checks, fills and the change feed never wait.
 */
final class LoopAdmission implements RequestHandler {
  /** Of the timeout. The rest is for an attempt at another gateway. */
  private static final double ACCEPT_WAIT_SHARE = 0.5;

  /** An answer takes several iterations, and must come before the rider hedges. */
  private static final double HEDGED_ACCEPT_WAIT_SHARE = 1.0 / 16;

  /** Of {@code max_staleness}, for a read's waits. The rest is for the age of its answer. */
  private static final double STALENESS_SHARE = 0.6;

  /**
   * A loop under a CPU quota does not lag until it has spent the quota, and then stalls. So demoted
   * reads are refused for this long after saturation, for each level of demotion beyond the first.
   */
  private static final long WITHHOLDING_NANOS = MILLISECONDS.toNanos(100);

  private static final Priority HEAVIEST_PRIORITY = Priority.ofDemotion(Priority.MAX_DEMOTION);

  private final EventLoopQueue queue;
  private final boolean isGateway;
  private final long riderTimeoutNanos;
  private final Priority bookingPriority;
  private final Metrics metrics;
  private final RequestHandler next;
  private final NanoClock clock;
  private long hedgingEndNanos;
  private long saturatedAtNanos;

  LoopAdmission(
      ChainSettings settings,
      Tier tier,
      Priority bookingPriority,
      EventLoop loop,
      Metrics metrics,
      RequestHandler next) {
    queue =
        new EventLoopQueue(
            loop,
            NodeAssembly.createQueueDelayLimit(settings),
            (long) (STALENESS_SHARE * (double) settings.cache().maxStalenessNanos()));
    isGateway = tier == Tier.GATEWAY;
    riderTimeoutNanos = settings.riderTimeoutNanos();
    this.bookingPriority = bookingPriority;
    this.metrics = metrics;
    this.next = next;
    clock = loop;
    hedgingEndNanos = loop.nanoTime();
    saturatedAtNanos = hedgingEndNanos - Priority.MAX_DEMOTION * WITHHOLDING_NANOS;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (!queue.isSaturated()
        || !(request instanceof RiderRequest || request instanceof CacheMessage.Get)) {
      next.handle(request, context, responder);
      return;
    }
    Deadline deadline = context.deadline();
    // A deadline on a constant clock lets the whole decision use one clock reading.
    Deadline snapshot =
        Deadline.of(
            () -> 0,
            -deadline.getElapsedNanos(),
            Math.min(deadline.getTimeoutNanos(), riderTimeoutNanos));
    Priority priority =
        isGateway && request instanceof RiderRequest.BookSeat && !context.priority().isDemoted()
            ? bookingPriority
            : context.priority();
    if (!queue.tryEnqueue(
        new RequestContext(snapshot, priority, context.isRetry()),
        () -> next.handle(request, context, responder))) {
      countShed(metrics, isGateway);
      responder.reply(isGateway ? Refusal.LOCAL_SHED : Refusal.SHED);
    }
  }

  /** Returns true, and counts a shed, if the next read is to be refused without being decoded. */
  boolean tryShedRead(Priority priority, boolean isRetry) {
    if (!isWithheld(priority) && queue.tryReserveSlot(priority, isRetry)) {
      return false;
    }
    countShed(metrics, isGateway);
    return true;
  }

  /** Returns whether the priority of a read can affect {@link #tryShedRead}. */
  boolean wasRecentlySaturated() {
    if (queue.isSaturated()) {
      saturatedAtNanos = clock.nanoTime();
    }
    return isWithheld(HEAVIEST_PRIORITY);
  }

  private boolean isWithheld(Priority priority) {
    return priority.getDemotion() > 1
        && clock.nanoTime() - saturatedAtNanos < WITHHOLDING_NANOS * (priority.getDemotion() - 1);
  }

  /** Notes a request that its rider has marked as a retry or hedge. */
  void recordRetry() {
    hedgingEndNanos = clock.nanoTime() + riderTimeoutNanos;
  }

  /**
   * Riders that hedge turn a wait into more load, and spread their retries if refused. Others use
   * up their retries at once, so they are better left waiting.
   */
  long getMaxAcceptWaitNanos() {
    boolean isHedged = clock.nanoTime() - hedgingEndNanos < 0;
    return (long) (riderTimeoutNanos * (isHedged ? HEDGED_ACCEPT_WAIT_SHARE : ACCEPT_WAIT_SHARE));
  }

  long getBacklogNanos() {
    return queue.getBacklogNanos();
  }

  static void countShed(Metrics metrics, boolean isGateway) {
    metrics.increment(Metric.REQUESTS);
    metrics.increment(Metric.SHED);
    if (isGateway) {
      metrics.increment(Metric.RIDER_FAILURES);
    }
  }
}
