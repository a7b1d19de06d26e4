package dev.marisol.runtime.rpc;

import static dev.marisol.runtime.rpc.CallTable.NO_SLOT;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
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
  private static final int PREFETCH_COUNT = 32;

  private final EventLoop loop;
  private final CallTable calls = new CallTable();
  private final Runnable expiryTask = this::expireCalls;

  /** The timers of the calls that expire before their position in the list, by call id. */
  private final Map<Long, Timer> ownTimers = new HashMap<>();

  private @Nullable Timer timer;
  private long timerNanos;
  private int unusedPrefetchSum;

  PendingCalls(EventLoop loop) {
    this.loop = loop;
  }

  public int size() {
    return calls.size();
  }

  public boolean contains(long callId) {
    return calls.findSlot(callId) != NO_SLOT;
  }

  /**
   * Adds a call that fails with {@link CallFailure#TIMEOUT} at {@code expiryNanos}.
   *
   * @return its id, which exceeds that of every earlier call
   */
  long add(long expiryNanos, ReplyHandler handler) {
    calls.reserveSlot();
    int previousSlot = calls.getLastSlot();
    for (int step = 0; step < MAX_SEARCH_STEPS && expiresAfter(previousSlot, expiryNanos); step++) {
      previousSlot = calls.getPreviousSlot(previousSlot);
    }
    long callId =
        expiresAfter(previousSlot, expiryNanos)
            ? insertWithOwnTimer(previousSlot, expiryNanos, handler)
            : calls.insertCall(previousSlot, expiryNanos, handler);
    armTimer();
    return callId;
  }

  /** Removes a call and returns its handler, or null if it has already ended. */
  @Nullable ReplyHandler remove(long callId) {
    int slot = calls.findSlot(callId);
    return slot == NO_SLOT ? null : removeCall(slot);
  }

  /** Fails every call that is pending now, in about expiry order. */
  void failAll(CallFailure failure) {
    List<ReplyHandler> handlers = removeCalls(slot -> true);
    calls.clear();
    handlers.forEach(handler -> handler.onFailure(failure));
  }

  /**
   * Fails the calls that are pending now and whose handler matches {@code filter}, in about expiry
   * order.
   */
  public void failMatching(Predicate<ReplyHandler> filter, CallFailure failure) {
    removeCalls(slot -> filter.test(calls.getHandler(slot)))
        .forEach(handler -> handler.onFailure(failure));
  }

  /** Fails the calls that are pending now and whose id is below {@code callId}. */
  void failEarlierCalls(long callId, CallFailure failure) {
    removeCalls(slot -> calls.getCallId(slot) < callId)
        .forEach(handler -> handler.onFailure(failure));
  }

  /** Returns the handlers of the pending calls, in about expiry order. */
  public List<ReplyHandler> listHandlers() {
    List<ReplyHandler> handlers = new ArrayList<>(size());
    for (int slot = calls.getFirstSlot(); slot != NO_SLOT; slot = calls.getNextSlot(slot)) {
      handlers.add(calls.getHandler(slot));
    }
    return handlers;
  }

  private boolean expiresAfter(int slot, long timeNanos) {
    return slot != NO_SLOT && calls.getExpiryNanos(slot) > timeNanos;
  }

  private long insertWithOwnTimer(int previousSlot, long expiryNanos, ReplyHandler handler) {
    long callId = calls.insertCall(previousSlot, calls.getExpiryNanos(previousSlot), handler);
    ownTimers.put(
        callId,
        loop.schedule(
            Math.max(0, expiryNanos - loop.nanoTime()),
            () -> removeCall(calls.findSlot(callId)).onFailure(CallFailure.TIMEOUT)));
    return callId;
  }

  private List<ReplyHandler> removeCalls(IntPredicate slotFilter) {
    List<ReplyHandler> handlers = new ArrayList<>();
    for (int slot = calls.getFirstSlot(); slot != NO_SLOT; ) {
      int nextSlot = calls.getNextSlot(slot);
      if (slotFilter.test(slot)) {
        handlers.add(removeCall(slot));
      }
      slot = nextSlot;
    }
    return handlers;
  }

  private ReplyHandler removeCall(int slot) {
    Timer ownTimer = ownTimers.isEmpty() ? null : ownTimers.remove(calls.getCallId(slot));
    if (ownTimer != null) {
      ownTimer.cancel();
    }
    return calls.removeCall(slot);
  }

  private void armTimer() {
    if (calls.size() == 0) {
      return;
    }
    long expiryNanos = calls.getExpiryNanos(calls.getFirstSlot());
    if (timer != null) {
      if (timerNanos <= expiryNanos) {
        return;
      }
      timer.cancel();
    }
    timerNanos = expiryNanos;
    timer = loop.schedule(Math.max(0, timerNanos - loop.nanoTime()), expiryTask);
  }

  private boolean hasExpired(int slot, long nowNanos) {
    return slot != NO_SLOT && calls.getExpiryNanos(slot) <= nowNanos;
  }

  private void prefetchHandlers(long nowNanos) {
    int count = 0;
    int slot = calls.getFirstSlot();
    // No branch of this loop depends on a handler, so the misses on all of them overlap.
    for (; count < PREFETCH_COUNT && hasExpired(slot, nowNanos); count++) {
      unusedPrefetchSum += calls.getHandler(slot).getClass().getModifiers();
      slot = calls.getNextSlot(slot);
    }
    for (slot = calls.getFirstSlot(); count > 0; count--) {
      unusedPrefetchSum += calls.getHandler(slot).prefetchState();
      slot = calls.getNextSlot(slot);
    }
  }

  private void expireCalls() {
    long nowNanos = loop.nanoTime();
    for (int count = 0; hasExpired(calls.getFirstSlot(), nowNanos); count++) {
      if (count % PREFETCH_COUNT == 0) {
        prefetchHandlers(nowNanos);
      }
      removeCall(calls.getFirstSlot()).onFailure(CallFailure.TIMEOUT);
    }
    timer = null;
    armTimer();
  }
}
