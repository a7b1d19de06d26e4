package dev.marisol.runtime.rpc;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await a reply on one connection, and their timeouts. They are linked in expiry
 * order, which is nearly send order, so one timer serves all of them. A call that is far out of
 * order gets its own timer, since a search for its position would cost most when the process has
 * least CPU to spare.
 */
public final class PendingCalls {
  private static final int MAX_SEARCH_STEPS = 8;

  private final EventLoop loop;
  private final CallTable callsById = new CallTable();
  private @Nullable PendingCall head;
  private @Nullable PendingCall tail;
  private @Nullable Timer timer;
  private long timerNanos;

  public PendingCalls(EventLoop loop) {
    this.loop = loop;
  }

  public int size() {
    return callsById.size();
  }

  public boolean contains(long callId) {
    return callsById.contains(callId);
  }

  /** Adds a call that fails with {@link CallFailure#TIMEOUT} at {@code expiryNanos}. */
  public void add(long callId, long expiryNanos, ReplyHandler handler) {
    PendingCall previous = tail;
    for (int step = 0;
        step < MAX_SEARCH_STEPS && previous != null && previous.expiryNanos > expiryNanos;
        step++) {
      previous = previous.previous;
    }
    PendingCall call =
        new PendingCall(
            callId,
            previous == null ? expiryNanos : Math.max(expiryNanos, previous.expiryNanos),
            handler);
    if (call.expiryNanos != expiryNanos) {
      call.ownTimer =
          loop.schedule(Math.max(0, expiryNanos - loop.nanoTime()), () -> expireCall(call));
    }
    callsById.add(call);
    linkCalls(call, previous == null ? head : previous.next);
    linkCalls(previous, call);
    armTimer();
  }

  /** Removes a call and returns its handler, or null if it has already ended. */
  public @Nullable ReplyHandler remove(long callId) {
    PendingCall call = callsById.remove(callId);
    if (call == null) {
      return null;
    }
    call.cancelOwnTimer();
    linkCalls(call.previous, call.next);
    // A dead call in the old generation would keep every later call alive through these links.
    call.previous = null;
    call.next = null;
    call.nextInBucket = null;
    return call.handler;
  }

  /** Fails every call that is pending now, in about expiry order. */
  public void failAll(CallFailure failure) {
    PendingCall call = head;
    head = null;
    tail = null;
    callsById.clear();
    for (; call != null; call = call.next) {
      call.cancelOwnTimer();
      call.handler.onFailure(failure);
    }
  }

  /**
   * Fails the calls that are pending now and whose handler matches {@code filter}, in about expiry
   * order.
   */
  public void failMatching(Predicate<ReplyHandler> filter, CallFailure failure) {
    failCalls(call -> filter.test(call.handler), failure);
  }

  /** Fails the calls that are pending now and whose id is below {@code callId}. */
  void failEarlierCalls(long callId, CallFailure failure) {
    failCalls(call -> call.callId < callId, failure);
  }

  private void failCalls(Predicate<PendingCall> filter, CallFailure failure) {
    List<PendingCall> matches = new ArrayList<>();
    for (PendingCall call = head; call != null; call = call.next) {
      if (filter.test(call)) {
        matches.add(call);
      }
    }
    matches.forEach(call -> remove(call.callId));
    matches.forEach(call -> call.handler.onFailure(failure));
  }

  /** Returns the handlers of the pending calls, in about expiry order. */
  public List<ReplyHandler> listHandlers() {
    List<ReplyHandler> handlers = new ArrayList<>(size());
    for (PendingCall call = head; call != null; call = call.next) {
      handlers.add(call.handler);
    }
    return handlers;
  }

  private void linkCalls(@Nullable PendingCall previous, @Nullable PendingCall next) {
    if (previous == null) {
      head = next;
    } else {
      previous.next = next;
    }
    if (next == null) {
      tail = previous;
    } else {
      next.previous = previous;
    }
  }

  private void armTimer() {
    if (head == null || (timer != null && timerNanos <= head.expiryNanos)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = head.expiryNanos;
    timer = loop.schedule(Math.max(0, timerNanos - loop.nanoTime()), this::expireCalls);
  }

  private void expireCalls() {
    long nowNanos = loop.nanoTime();
    while (head != null && head.expiryNanos <= nowNanos) {
      expireCall(head);
    }
    timer = null;
    armTimer();
  }

  private void expireCall(PendingCall call) {
    remove(call.callId);
    call.handler.onFailure(CallFailure.TIMEOUT);
  }
}
