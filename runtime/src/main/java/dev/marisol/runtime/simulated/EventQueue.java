package dev.marisol.runtime.simulated;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Pending events, in order of tick and then of submission. Those of the current block of ticks and
 * the next, which include nearly every frame, are in a timing wheel with one slot per tick, so
 * adding and removing them compares nothing. Later ones, mostly timers that will be cancelled, wait
 * in one list per block. See journal/simulation-speed.md.
 */
final class EventQueue {
  private static final int BLOCK_BITS = 12;
  private static final int SLOT_COUNT = 2 << BLOCK_BITS;
  private static final int SLOT_MASK = SLOT_COUNT - 1;

  /** With this many, blocks that are under 16 s apart do not share an entry. */
  private static final int OPEN_BLOCK_COUNT = 4096;

  /** Events of the block that begins at {@code startTick}, in order of submission. */
  private record Block(long startTick, long sequenceNumber, List<Event> events) {}

  /** The last event of each slot's circular list. */
  private final @Nullable Event[] tails = new Event[SLOT_COUNT];

  private final long[] occupiedSlots = new long[SLOT_COUNT / Long.SIZE];
  private final Queue<Block> distantBlocks =
      new PriorityQueue<>(
          Comparator.comparingLong(Block::startTick).thenComparingLong(Block::sequenceNumber));

  /**
   * The lists that take new events, by the low bits of their block. If another block takes an
   * entry, the first gets a second list for its later events.
   */
  private final @Nullable Block[] openBlocks = new Block[OPEN_BLOCK_COUNT];

  private long blockCount;
  private long currentTick;

  /** The start of the first of {@link #distantBlocks}. */
  private long distantTick = Long.MAX_VALUE;

  /** The first tick whose events are not in the wheel. */
  private long wheelEndTick = SLOT_COUNT;

  long getCurrentTick() {
    return currentTick;
  }

  /** Adds {@code event} at {@code tick}, which must not precede the current tick. */
  void add(long tick, Event event) {
    if (tick < wheelEndTick) {
      addToWheel(tick, event);
      return;
    }
    long startTick = tick >> BLOCK_BITS << BLOCK_BITS;
    Block block = openBlocks[getBlockIndex(tick)];
    if (block == null || block.startTick() != startTick) {
      block = new Block(startTick, blockCount++, new ArrayList<>());
      openBlocks[getBlockIndex(tick)] = block;
      distantBlocks.add(block);
      distantTick = Math.min(distantTick, startTick);
    }
    event.tick = tick;
    block.events().add(event);
  }

  private static int getBlockIndex(long tick) {
    return (int) (tick >> BLOCK_BITS) & (OPEN_BLOCK_COUNT - 1);
  }

  private void addToWheel(long tick, Event event) {
    int slot = (int) tick & SLOT_MASK;
    Event tail = tails[slot];
    if (tail == null) {
      event.next = event;
      occupiedSlots[slot / Long.SIZE] |= 1L << slot;
    } else {
      event.next = tail.next;
      tail.next = event;
    }
    tails[slot] = event;
  }

  /**
   * Advances to the next event and removes it, or advances to {@code limitTick} if that is first.
   */
  @Nullable Event removeNext(long limitTick) {
    long blockTick;
    do {
      blockTick = distantTick;
      advanceTo(findOccupiedTick(Math.min(limitTick, blockTick)));
    } while (currentTick == blockTick);
    int slot = (int) currentTick & SLOT_MASK;
    Event tail = tails[slot];
    if (tail == null) {
      return null;
    }
    Event head = tail.next;
    if (head == tail) {
      tails[slot] = null;
      occupiedSlots[slot / Long.SIZE] &= ~(1L << slot);
    }
    tail.next = head.next;
    head.next = head;
    return head;
  }

  private void advanceTo(long tick) {
    currentTick = tick;
    wheelEndTick = (tick >> BLOCK_BITS << BLOCK_BITS) + SLOT_COUNT;
    while (distantTick < wheelEndTick) {
      moveToWheel(distantBlocks.remove());
      distantTick = distantBlocks.isEmpty() ? Long.MAX_VALUE : distantBlocks.element().startTick();
    }
  }

  private void moveToWheel(Block block) {
    openBlocks[getBlockIndex(block.startTick())] = null;
    for (Event event : block.events()) {
      if (!event.isCancelled()) {
        addToWheel(event.tick, event);
      }
    }
  }

  /**
   * Returns the first tick that has an event in the wheel, or {@code limitTick} if that is first.
   */
  private long findOccupiedTick(long limitTick) {
    long endTick = Math.min(limitTick, wheelEndTick);
    for (long tick = currentTick; tick < endTick; tick = (tick | (Long.SIZE - 1)) + 1) {
      int slot = (int) tick & SLOT_MASK;
      long slots = occupiedSlots[slot / Long.SIZE] >>> slot;
      if (slots != 0) {
        return Math.min(limitTick, tick + Long.numberOfTrailingZeros(slots));
      }
    }
    return limitTick;
  }
}
