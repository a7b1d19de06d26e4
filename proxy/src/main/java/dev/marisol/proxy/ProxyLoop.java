package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.routing.Route;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that the connections of one event loop share. */
final class ProxyLoop {
  /** Timeouts are seconds long, so one periodic sweep replaces a timer for each request. */
  static final long SWEEP_PERIOD_NANOS = MILLISECONDS.toNanos(250);

  /** During a drain, a busy client gets this long to learn of the close from a response. */
  private static final long DRAIN_IDLE_NANOS = SECONDS.toNanos(1);

  /** The callers' timeout if none is set. The gate assumes the same. */
  private static final long ASSUMED_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyLoop.class);

  final EventLoop eventLoop;
  final ProxyControls controls;
  final LagCompensator lagCompensator;

  /** A healthy upstream answers within this time. */
  final long healthyLatencyNanos;

  final long idleTimeoutNanos;
  final RequestBody.CopyBudget copyBudget = new RequestBody.CopyBudget();

  /** The acknowledged uploads that are still being sent, although their clients have left. */
  final AtomicInteger detachedUploadCount = new AtomicInteger();

  private final SocketBudget sockets;
  private final StartQueue startQueue;
  private final List<UpstreamPool> pools;
  private final List<LoopMember> members = new ArrayList<>();
  private final Queue<DeferredFlush> pendingFlushes = new ArrayDeque<>();
  private final Runnable flushTask = this::flushChannels;
  private final Runnable batchTask = this::startBatch;
  private boolean isFlushScheduled;
  private boolean isDraining;
  private int homeIndex;

  /** The time of the latest sweep, which is precise enough for timeouts and costs no clock read. */
  private long coarseNanos = NanoClock.SYSTEM.nanoTime();

  /**
   * Flushes a channel once, after the loop has handled all the input of its current iteration. The
   * responses of many upstream connections then reach an HTTP/2 client in one system call.
   */
  final class DeferredFlush {
    private final Runnable action;
    private boolean isPending;

    DeferredFlush(Runnable action) {
      this.action = action;
    }

    void request() {
      if (!isPending) {
        isPending = true;
        pendingFlushes.add(this);
        scheduleFlush();
      }
    }
  }

  ProxyLoop(EventLoop eventLoop, ProxyControls controls, SocketBudget sockets) {
    this.eventLoop = eventLoop;
    this.controls = controls;
    this.sockets = sockets;
    lagCompensator =
        new LagCompensator(
            (task, delayNanos) -> {
              var unused = eventLoop.schedule(task, delayNanos, NANOSECONDS);
            });
    Duration timeout = controls.settings.timeout();
    long timeoutNanos =
        timeout.equals(ProxySettings.NO_TIMEOUT) ? ASSUMED_TIMEOUT_NANOS : timeout.toNanos();
    healthyLatencyNanos = (long) (controls.settings.healthyTimeoutShare() * timeoutNanos);
    idleTimeoutNanos = controls.settings.idleTimeout().toNanos();
    startQueue = new StartQueue(timeoutNanos, coarseNanos);
    pools = controls.upstreams.stream().map(upstream -> new UpstreamPool(this, upstream)).toList();
    var unused =
        eventLoop.scheduleWithFixedDelay(
            this::sweepMembers, SWEEP_PERIOD_NANOS, SWEEP_PERIOD_NANOS, NANOSECONDS);
  }

  /** Returns the handler of {@code request}, which the caller must start. */
  RequestHandler createHandler(ClientStream client, ClientRequest request) {
    RouteTable.Match match =
        controls.routes.matchRequest(request.head().method(), request.head().uri());
    return match.isCoalesced() && request.isRead()
        ? new CoalescedRead(this, client, request, match)
        : new Exchange(this, client, request, match);
  }

  /** Starts {@code request} now, or in a later iteration if this one has started a full batch. */
  void submitRequest(StartQueue.Entry request, boolean isCritical) {
    scheduleFlush();
    startQueue.submitEntry(request, isCritical);
  }

  private void startBatch() {
    scheduleFlush();
    startQueue.startBatch();
  }

  /** Returns for how long requests wait for this loop. Thread-safe. */
  long getStartDelayNanos() {
    return startQueue.getDelayNanos();
  }

  /** Returns the pool of the upstream for the next attempt, which is added to {@code attempts}. */
  UpstreamPool selectPool(Route attempts) {
    homeIndex = (homeIndex + 1) % pools.size();
    return pools.get(
        controls.selector.selectEndpoint(
            homeIndex, ThreadLocalRandom.current().nextInt(), attempts));
  }

  /** Makes room for a new upstream connection, and returns whether {@code request} may open it. */
  boolean tryReserveSocket(ClientRequest request) {
    if (sockets.isUpstreamShareUsed() || !sockets.allowsConnection(request)) {
      return tryCloseIdleConnection() || sockets.allowsConnection(request);
    }
    return true;
  }

  private boolean tryCloseIdleConnection() {
    return pools.stream().anyMatch(UpstreamPool::tryCloseIdleConnection);
  }

  /** Makes this loop the one that watches all upstreams for silence. */
  void watchUpstreams() {
    List<UpstreamLoad> loads = controls.upstreams.stream().map(upstream -> upstream.load).toList();
    addMember(
        LoopMember.of(
            nowNanos ->
                UpstreamLoad.updateSilence(loads, SWEEP_PERIOD_NANOS, healthyLatencyNanos)));
  }

  long getCoarseNanos() {
    return coarseNanos;
  }

  /** Returns for how long a client connection may have no request. */
  long getClientIdleNanos() {
    return isDraining ? DRAIN_IDLE_NANOS : Limits.CLIENT_IDLE_NANOS;
  }

  boolean isDraining() {
    return isDraining;
  }

  void beginDraining() {
    isDraining = true;
    sweepMembers();
  }

  void addMember(LoopMember member) {
    member.memberIndex = members.size();
    members.add(member);
  }

  /** Removes {@code member}, unless it is not in the list. */
  void removeMember(LoopMember member) {
    if (member.memberIndex >= 0) {
      LoopMember last = members.remove(members.size() - 1);
      if (last != member) {
        members.set(member.memberIndex, last);
        last.memberIndex = member.memberIndex;
      }
      member.memberIndex = -1;
    }
  }

  private void sweepMembers() {
    coarseNanos = NanoClock.SYSTEM.nanoTime();
    for (LoopMember member : members.toArray(LoopMember[]::new)) {
      try {
        if (member.memberIndex >= 0) {
          member.checkTimeouts(coarseNanos);
        }
      } catch (RuntimeException failure) {
        // An exception would cancel the periodic task, and with it every timeout of this loop.
        LOGGER.error("A timeout check failed", failure);
      }
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      // An ordinary task could run several times between two polls, each counted as an iteration.
      ((SingleThreadEventLoop) eventLoop).executeAfterEventLoopIteration(flushTask);
    }
  }

  private void flushChannels() {
    try {
      for (DeferredFlush flush = pendingFlushes.poll();
          flush != null;
          flush = pendingFlushes.poll()) {
        flush.isPending = false;
        flush.action.run();
      }
    } finally {
      isFlushScheduled = false;
      if (startQueue.endIteration(NanoClock.SYSTEM.nanoTime())) {
        // A task from the tail task runs after the next poll, which then does not block.
        eventLoop.execute(batchTask);
      }
    }
    lagCompensator.endIteration();
  }

  /** Logs {@code cause} unless a peer or the network can cause it. */
  static void logUnexpectedFailure(Throwable cause) {
    if (!(cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof Http2Exception)) {
      LOGGER.error("Closing a connection after an unexpected failure", cause);
    }
  }
}
