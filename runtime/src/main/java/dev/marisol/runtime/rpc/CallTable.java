package dev.marisol.runtime.rpc;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A doubly linked list of pending calls that also finds them by id, with no object per call. The
 * low bits of a call's id are its slot. Ids increase, and skip the slots that are still in use. So
 * there are no collisions, and calls that end in the order of sending use memory sequentially.
 */
final class CallTable {
  /** The slot before the first call and after the last. */
  static final int NO_SLOT = -1;

  private static final int INITIAL_CAPACITY = 16;

  // The offsets of a slot's values in {@link #values}. A free slot has the id Frame.ONE_WAY.
  private static final int ID = 0;
  private static final int EXPIRY = 1;
  private static final int PREVIOUS = 2;
  private static final int NEXT = 3;
  private static final int VALUE_COUNT = 4;

  private long[] values = new long[VALUE_COUNT * INITIAL_CAPACITY];
  private @Nullable ReplyHandler[] handlers = new ReplyHandler[INITIAL_CAPACITY];
  private int firstSlot = NO_SLOT;
  private int lastSlot = NO_SLOT;
  private int size;
  private long lastCallId = Frame.ONE_WAY;

  int size() {
    return size;
  }

  int getFirstSlot() {
    return firstSlot;
  }

  int getLastSlot() {
    return lastSlot;
  }

  int getPreviousSlot(int slot) {
    return (int) values[VALUE_COUNT * slot + PREVIOUS];
  }

  int getNextSlot(int slot) {
    return (int) values[VALUE_COUNT * slot + NEXT];
  }

  long getCallId(int slot) {
    return values[VALUE_COUNT * slot + ID];
  }

  long getExpiryNanos(int slot) {
    return values[VALUE_COUNT * slot + EXPIRY];
  }

  ReplyHandler getHandler(int slot) {
    return requireNonNull(handlers[slot]);
  }

  /** Returns the slot of the call with {@code callId}, or {@link #NO_SLOT}. */
  int findSlot(long callId) {
    int slot = toSlot(callId);
    return getCallId(slot) == callId && callId != Frame.ONE_WAY ? slot : NO_SLOT;
  }

  /** Makes room for one {@link #insertCall}. It may move every call to another slot. */
  void reserveSlot() {
    if (size < handlers.length / 4 * 3) {
      return;
    }
    long[] oldValues = values;
    @Nullable ReplyHandler[] oldHandlers = handlers;
    int oldSlot = firstSlot;
    allocateSlots(2 * handlers.length);
    while (oldSlot != NO_SLOT) {
      int start = VALUE_COUNT * oldSlot;
      storeCall(
          lastSlot,
          oldValues[start + ID],
          oldValues[start + EXPIRY],
          requireNonNull(oldHandlers[oldSlot]));
      oldSlot = (int) oldValues[start + NEXT];
    }
  }

  /** Inserts a call after {@code previousSlot}, and returns its id. */
  long insertCall(int previousSlot, long expiryNanos, ReplyHandler handler) {
    do {
      lastCallId++;
    } while (getCallId(toSlot(lastCallId)) != Frame.ONE_WAY);
    storeCall(previousSlot, lastCallId, expiryNanos, handler);
    return lastCallId;
  }

  /** Frees {@code slot}, and returns the handler of its call. */
  ReplyHandler removeCall(int slot) {
    ReplyHandler handler = getHandler(slot);
    handlers[slot] = null;
    values[VALUE_COUNT * slot + ID] = Frame.ONE_WAY;
    linkSlots(getPreviousSlot(slot), getNextSlot(slot));
    size--;
    return handler;
  }

  /** Removes every call and frees their memory. Their ids are not used again. */
  void clear() {
    allocateSlots(INITIAL_CAPACITY);
  }

  private void allocateSlots(int capacity) {
    values = new long[VALUE_COUNT * capacity];
    handlers = new ReplyHandler[capacity];
    firstSlot = NO_SLOT;
    lastSlot = NO_SLOT;
    size = 0;
  }

  private void storeCall(int previousSlot, long callId, long expiryNanos, ReplyHandler handler) {
    int slot = toSlot(callId);
    values[VALUE_COUNT * slot + ID] = callId;
    values[VALUE_COUNT * slot + EXPIRY] = expiryNanos;
    handlers[slot] = handler;
    linkSlots(slot, previousSlot == NO_SLOT ? firstSlot : getNextSlot(previousSlot));
    linkSlots(previousSlot, slot);
    size++;
  }

  private void linkSlots(int previousSlot, int nextSlot) {
    if (previousSlot == NO_SLOT) {
      firstSlot = nextSlot;
    } else {
      values[VALUE_COUNT * previousSlot + NEXT] = nextSlot;
    }
    if (nextSlot == NO_SLOT) {
      lastSlot = previousSlot;
    } else {
      values[VALUE_COUNT * nextSlot + PREVIOUS] = previousSlot;
    }
  }

  private int toSlot(long callId) {
    return (int) callId & (handlers.length - 1);
  }
}
