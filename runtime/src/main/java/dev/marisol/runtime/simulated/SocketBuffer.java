package dev.marisol.runtime.simulated;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The items that have arrived on one connection and that its {@link PollingLoop} has not run. The
 * loop reads a number of items at once, and then runs them one at a time.
 */
final class SocketBuffer {
  private @Nullable Input head;
  private @Nullable Input tail;

  /** The index in {@link #head} of the next item to run. */
  private int headIndex;

  private int unreadCount;
  private boolean hasNewRead;

  boolean hasUnreadItems() {
    return unreadCount > 0;
  }

  /** Adds the next item of {@code input}. */
  void addItem(Input input) {
    unreadCount++;
    if (tail == null) {
      head = input;
    } else if (tail != input) {
      tail.nextInBuffer = input;
    }
    tail = input;
  }

  boolean startsWithNewConnection() {
    return requireNonNull(head).opensConnection(headIndex);
  }

  /** Marks at most {@code maxCount} items as read, and returns their number. */
  int readItems(int maxCount) {
    int count = Math.min(maxCount, unreadCount);
    unreadCount -= count;
    hasNewRead = true;
    return count;
  }

  /** Returns whether {@link #readItems} was called since the last call of this method. */
  boolean takeNewRead() {
    boolean result = hasNewRead;
    hasNewRead = false;
    return result;
  }

  /** Removes the first item that has been read, and returns the input that runs it. */
  Input removeItem() {
    Input input = requireNonNull(head);
    if (++headIndex == input.itemCount) {
      headIndex = 0;
      head = input.nextInBuffer;
      // A link from a dead input in the old generation would keep all later ones alive.
      input.nextInBuffer = null;
      if (head == null) {
        tail = null;
      }
    }
    return input;
  }
}
