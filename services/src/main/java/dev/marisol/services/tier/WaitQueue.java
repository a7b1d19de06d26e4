package dev.marisol.services.tier;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcResponder;
import dev.marisol.services.tier.StaticPool.QueuedRetry;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/**
 * The requests and retries that wait for a slot of a {@link StaticPool}, in a ring of arrays. A
 * read that arrived by RPC takes 76 bytes and no object, so a queue of a million costs the
 * collector almost nothing. See journal/rpc-request-path.md.
 */
final class WaitQueue {
  /** The handler of a queued request. */
  interface Target {
    void startRequest(Message request, RequestContext context, Responder responder);

    void refuseRequest(Responder responder);
  }

  private static final int INITIAL_CAPACITY = 16;

  /** An empty queue with more slots than this frees them. */
  private static final int MAX_IDLE_CAPACITY = 1 << 14;

  // The offsets of a slot's values in {@link #values}.
  private static final int ARRIVAL = 0;
  private static final int CALL_ID = 1;
  private static final int RECEIVE_TIME = 2;
  private static final int CLOCK_OFFSET = 3;
  private static final int REQUEST = 4;
  private static final int VALUE_COUNT = REQUEST + StoredRequest.VALUE_COUNT;

  private final NanoClock clock;
  private final StoredRequest converter = new StoredRequest();
  private long[] values = {};
  private @Nullable Target[] targets = {};

  /**
   * Each is a {@link QueuedRetry}, a {@link Responder} or the channel of an {@link RpcResponder}.
   */
  private @Nullable Object[] callers = {};

  /** Null for a read or a retry. */
  private @Nullable Message[] otherRequests = {};

  private int firstSlot;
  private int size;

  WaitQueue(NanoClock clock) {
    this.clock = clock;
    setCapacity(INITIAL_CAPACITY);
  }

  int size() {
    return size;
  }

  long getFirstArrivalNanos() {
    return values[VALUE_COUNT * firstSlot + ARRIVAL];
  }

  void addRequest(Target target, Message request, RequestContext context, Responder responder) {
    int slot = addSlot();
    // Even a store of the same reference would make the next collection scan this part.
    if (!target.equals(targets[slot])) {
      targets[slot] = target;
    }
    int start = VALUE_COUNT * slot;
    converter.storeRequest(request, context);
    Message otherRequest = converter.moveTo(values, start + REQUEST);
    if (otherRequest != null) {
      otherRequests[slot] = otherRequest;
    }
    if (responder instanceof RpcResponder call) {
      callers[slot] = call.channel();
      values[start + CALL_ID] = call.callId();
      values[start + RECEIVE_TIME] = call.receivedAtNanos();
      values[start + CLOCK_OFFSET] = call.clockOffsetNanos();
    } else {
      callers[slot] = responder;
    }
  }

  void addRetry(QueuedRetry retry) {
    int slot = addSlot();
    callers[slot] = retry;
  }

  /** Removes the oldest entry, which has got a slot. */
  void resumeFirst() {
    int slot = firstSlot;
    if (callers[slot] instanceof QueuedRetry retry) {
      removeSlot(slot);
      retry.resume();
      return;
    }
    Target target = requireNonNull(targets[slot]);
    converter.copyFrom(values, VALUE_COUNT * slot + REQUEST, otherRequests[slot]);
    Responder responder = loadResponder(slot);
    removeSlot(slot);
    target.startRequest(converter.takeRequest(), converter.loadContext(clock), responder);
  }

  void refuseFirst() {
    refuseEntry(firstSlot);
  }

  void refuseLast() {
    refuseEntry(getSlot(size - 1));
  }

  private void refuseEntry(int slot) {
    if (callers[slot] instanceof QueuedRetry retry) {
      removeSlot(slot);
      retry.refuse();
    } else {
      Target target = requireNonNull(targets[slot]);
      Responder responder = loadResponder(slot);
      removeSlot(slot);
      target.refuseRequest(responder);
    }
  }

  private Responder loadResponder(int slot) {
    int start = VALUE_COUNT * slot;
    return callers[slot] instanceof RpcResponder.ReplyChannel channel
        ? new RpcResponder(
            channel,
            values[start + CALL_ID],
            values[start + RECEIVE_TIME],
            values[start + CLOCK_OFFSET])
        : (Responder) requireNonNull(callers[slot]);
  }

  private int addSlot() {
    if (size == callers.length) {
      setCapacity(2 * size);
    }
    int slot = getSlot(size++);
    values[VALUE_COUNT * slot + ARRIVAL] = clock.nanoTime();
    return slot;
  }

  /** Frees the first or the last slot. */
  private void removeSlot(int slot) {
    callers[slot] = null;
    if (otherRequests[slot] != null) {
      otherRequests[slot] = null;
    }
    if (slot == firstSlot) {
      firstSlot = getSlot(1);
    }
    if (--size == 0 && callers.length > MAX_IDLE_CAPACITY) {
      setCapacity(INITIAL_CAPACITY);
    }
  }

  private int getSlot(int position) {
    return (firstSlot + position) & (callers.length - 1);
  }

  private void setCapacity(int capacity) {
    values = copyEntries(values, new long[VALUE_COUNT * capacity], VALUE_COUNT);
    targets = copyEntries(targets, new Target[capacity], 1);
    otherRequests = copyEntries(otherRequests, new Message[capacity], 1);
    callers = copyEntries(callers, new Object[capacity], 1);
    firstSlot = 0;
  }

  /** Copies the entries to the start of {@code newArray}, where each has {@code width} elements. */
  private <A> A copyEntries(A array, A newArray, int width) {
    int firstLength = Math.min(width * size, Array.getLength(array) - width * firstSlot);
    System.arraycopy(array, width * firstSlot, newArray, 0, firstLength);
    System.arraycopy(array, 0, newArray, firstLength, width * size - firstLength);
    return newArray;
  }
}
