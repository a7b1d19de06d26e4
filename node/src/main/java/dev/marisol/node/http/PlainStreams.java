package dev.marisol.node.http;

/**
 * The ids of one HTTP/2 connection's streams that hold a {@link PlainRead} and have no other state.
 * Ids rise, so a ring indexed by the id is accessed in sequence, and a stream needs no object.
 */
final class PlainStreams {
  /** No stream has this id. */
  static final int NONE = 0;

  private static final int MIN_SLOT_COUNT = 16;

  /** Bounds the memory for a client that skips ids, or whose few slow reads span many fast ones. */
  private static final int MAX_SLOTS_PER_STREAM = 64;

  private int[] slots = new int[MIN_SLOT_COUNT];
  private int size;

  /** Adds the odd {@code streamId}, and returns the id that it displaces, or {@link #NONE}. */
  int add(int streamId) {
    while (slots[getSlot(streamId)] != NONE && slots.length < MAX_SLOTS_PER_STREAM * size) {
      doubleSlots();
    }
    int displacedId = slots[getSlot(streamId)];
    slots[getSlot(streamId)] = streamId;
    size += displacedId == NONE ? 1 : 0;
    return displacedId;
  }

  boolean contains(int streamId) {
    return streamId != NONE && slots[getSlot(streamId)] == streamId;
  }

  /** Returns whether {@code streamId} was present. */
  boolean remove(int streamId) {
    if (!contains(streamId)) {
      return false;
    }
    slots[getSlot(streamId)] = NONE;
    size--;
    return true;
  }

  int size() {
    return size;
  }

  /** Frees the memory of a past backlog. */
  void shrinkIfEmpty() {
    if (size == 0 && slots.length > MIN_SLOT_COUNT) {
      slots = new int[MIN_SLOT_COUNT];
    }
  }

  private void doubleSlots() {
    int[] previous = slots;
    slots = new int[2 * previous.length];
    for (int streamId : previous) {
      if (streamId != NONE) {
        slots[getSlot(streamId)] = streamId;
      }
    }
  }

  private int getSlot(int streamId) {
    return (streamId >>> 1) & (slots.length - 1);
  }
}
