package dev.marisol.testbed.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The riders between two requests, by the time of the next. Confined to one loop.
 *
 * <p>It is a hashed timing wheel (Varghese and Lauck, 1987) whose entries are rows in pages of
 * arrays, so a rider takes 48 bytes, and the garbage collector has no object to trace or copy. Rows
 * are reused. Only the riders of the current tick are objects, in a heap that gives their exact
 * order. See journal/journeys.md.
 */
final class RiderSchedule {
  /** A tick is about 4 ms, and a turn of the wheel about 137 s. */
  private static final int TICK_BITS = 22;

  private static final int BUCKET_COUNT = 1 << 15;
  private static final int PAGE_BITS = 12;
  private static final int PAGE_ROW_COUNT = 1 << PAGE_BITS;
  private static final int NO_ROW = -1;

  // The offsets of a row's values in its page.
  private static final int JOURNEY_ID = 0;
  private static final int DUE_NANOS = 1;
  private static final int WAIT_START_NANOS = 2;
  private static final int KEY_AND_NEXT_ROW = 3;
  private static final int COUNTERS = 4;
  private static final int VALUE_COUNT = 5;

  // The positions of the fields of the COUNTERS value.
  private static final int GATEWAY_SHIFT = 0;
  private static final int REQUEST_INDEX_SHIFT = 15;
  private static final int SENT_COUNT_SHIFT = 30;
  private static final int REFRESH_COUNT_SHIFT = 45;
  private static final int COUNTER_MASK = (1 << 15) - 1;
  private static final long SINGLE_BOOKING_FLAG = 1L << 60;
  private static final long START_RECORD_FLAG = 1L << 61;
  private static final long UNMEASURED_FLAG = 1L << 62;

  private static final class Page {
    final long[] values = new long[PAGE_ROW_COUNT * VALUE_COUNT];
    final JourneyScript.@Nullable Session[] sessions = new JourneyScript.Session[PAGE_ROW_COUNT];
    final @Nullable String[] tickets = new String[PAGE_ROW_COUNT];
  }

  private final List<Page> pages = new ArrayList<>();
  private final int[] firstRowByBucket = new int[BUCKET_COUNT];

  /** The riders that are due in {@link #openTick} or earlier. */
  private final PriorityQueue<RiderState> imminentRiders =
      new PriorityQueue<>(Comparator.comparingLong(rider -> rider.dueNanos));

  private long openTick;
  private int firstFreeRow = NO_ROW;
  private int allocatedRowCount;
  private int usedRowCount;

  /** Creates a schedule whose clock starts at {@code startNanos}. */
  RiderSchedule(long startNanos) {
    openTick = startNanos >> TICK_BITS;
    Arrays.fill(firstRowByBucket, NO_ROW);
  }

  /** Returns the number of rows that exist, which is the highest number that was ever in use. */
  int countAllocatedRows() {
    return allocatedRowCount;
  }

  int countRiders() {
    return usedRowCount + imminentRiders.size();
  }

  /** Adds {@code rider}, which the caller must no longer change. */
  void addRider(RiderState rider) {
    if (rider.dueNanos >> TICK_BITS <= openTick) {
      imminentRiders.add(rider);
      return;
    }
    int row = allocateRow();
    writeRow(row, rider);
    linkRow(row, getBucket(rider.dueNanos >> TICK_BITS));
  }

  /** Removes and returns the earliest rider that is due at {@code nowNanos}, if there is one. */
  @Nullable RiderState pollDueRider(long nowNanos) {
    if (usedRowCount == 0) {
      openTick = Math.max(openTick, nowNanos >> TICK_BITS);
    }
    while (imminentRiders.isEmpty() && openTick < nowNanos >> TICK_BITS) {
      openNextTick();
    }
    RiderState first = imminentRiders.peek();
    return first != null && first.dueNanos <= nowNanos ? imminentRiders.poll() : null;
  }

  /** Returns a time before which no rider is due; {@link Long#MAX_VALUE} without riders. */
  long getEarliestDueNanos() {
    RiderState first = imminentRiders.peek();
    if (first != null) {
      return first.dueNanos;
    }
    return usedRowCount == 0 ? Long.MAX_VALUE : (openTick + 1) << TICK_BITS;
  }

  /** Removes all riders, in no particular order. */
  void removeAllRiders(Consumer<RiderState> consumer) {
    imminentRiders.forEach(consumer);
    imminentRiders.clear();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      for (int row = firstRowByBucket[bucket]; row != NO_ROW; row = firstRowByBucket[bucket]) {
        firstRowByBucket[bucket] = getNextRow(row);
        consumer.accept(removeRow(row));
      }
    }
  }

  private void openNextTick() {
    openTick++;
    int bucket = getBucket(openTick);
    int row = firstRowByBucket[bucket];
    firstRowByBucket[bucket] = NO_ROW;
    while (row != NO_ROW) {
      int nextRow = getNextRow(row);
      if (getPage(row).values[getOffset(row) + DUE_NANOS] >> TICK_BITS == openTick) {
        imminentRiders.add(removeRow(row));
      } else {
        linkRow(row, bucket);
      }
      row = nextRow;
    }
  }

  private int allocateRow() {
    usedRowCount++;
    if (firstFreeRow != NO_ROW) {
      int row = firstFreeRow;
      firstFreeRow = getNextRow(row);
      return row;
    }
    if (allocatedRowCount == pages.size() * PAGE_ROW_COUNT) {
      pages.add(new Page());
    }
    return allocatedRowCount++;
  }

  private void writeRow(int row, RiderState rider) {
    Page page = getPage(row);
    int offset = getOffset(row);
    page.values[offset + JOURNEY_ID] = rider.journeyId;
    page.values[offset + DUE_NANOS] = rider.dueNanos;
    page.values[offset + WAIT_START_NANOS] = rider.waitStartNanos;
    page.values[offset + KEY_AND_NEXT_ROW] = (long) rider.key << Integer.SIZE;
    page.values[offset + COUNTERS] =
        (long) rider.gateway << GATEWAY_SHIFT
            | (long) rider.requestIndex << REQUEST_INDEX_SHIFT
            | (long) rider.sentCount << SENT_COUNT_SHIFT
            | (long) rider.refreshCount << REFRESH_COUNT_SHIFT
            | (rider.isSingleBooking ? SINGLE_BOOKING_FLAG : 0)
            | (rider.hasStartRecord ? START_RECORD_FLAG : 0)
            | (rider.isUnmeasured ? UNMEASURED_FLAG : 0);
    // A store of a reference makes the collector scan that part of the page, so equal ones are
    // skipped. All riders of the chain have the same session.
    if (page.sessions[row % PAGE_ROW_COUNT] != rider.session) {
      page.sessions[row % PAGE_ROW_COUNT] = rider.session;
    }
    if (rider.ticket != null) {
      page.tickets[row % PAGE_ROW_COUNT] = rider.ticket;
    }
  }

  /** Frees {@code row}, which must be in no bucket, and returns its rider. */
  private RiderState removeRow(int row) {
    Page page = getPage(row);
    int offset = getOffset(row);
    long counters = page.values[offset + COUNTERS];
    RiderState rider = new RiderState();
    rider.journeyId = page.values[offset + JOURNEY_ID];
    rider.dueNanos = page.values[offset + DUE_NANOS];
    rider.waitStartNanos = page.values[offset + WAIT_START_NANOS];
    rider.key = (int) (page.values[offset + KEY_AND_NEXT_ROW] >> Integer.SIZE);
    rider.gateway = (int) (counters >> GATEWAY_SHIFT) & COUNTER_MASK;
    rider.requestIndex = (int) (counters >> REQUEST_INDEX_SHIFT) & COUNTER_MASK;
    rider.sentCount = (int) (counters >> SENT_COUNT_SHIFT) & COUNTER_MASK;
    rider.refreshCount = (int) (counters >> REFRESH_COUNT_SHIFT) & COUNTER_MASK;
    rider.isSingleBooking = (counters & SINGLE_BOOKING_FLAG) != 0;
    rider.hasStartRecord = (counters & START_RECORD_FLAG) != 0;
    rider.isUnmeasured = (counters & UNMEASURED_FLAG) != 0;
    rider.session = page.sessions[row % PAGE_ROW_COUNT];
    rider.ticket = page.tickets[row % PAGE_ROW_COUNT];
    if (rider.ticket != null) {
      page.tickets[row % PAGE_ROW_COUNT] = null;
    }
    setNextRow(row, firstFreeRow);
    firstFreeRow = row;
    usedRowCount--;
    return rider;
  }

  private void linkRow(int row, int bucket) {
    setNextRow(row, firstRowByBucket[bucket]);
    firstRowByBucket[bucket] = row;
  }

  private int getNextRow(int row) {
    return (int) getPage(row).values[getOffset(row) + KEY_AND_NEXT_ROW];
  }

  private void setNextRow(int row, int nextRow) {
    long[] values = getPage(row).values;
    int index = getOffset(row) + KEY_AND_NEXT_ROW;
    values[index] = (values[index] & -1L << Integer.SIZE) | Integer.toUnsignedLong(nextRow);
  }

  private Page getPage(int row) {
    return pages.get(row >> PAGE_BITS);
  }

  private static int getOffset(int row) {
    return (row % PAGE_ROW_COUNT) * VALUE_COUNT;
  }

  private static int getBucket(long tick) {
    return (int) tick & (BUCKET_COUNT - 1);
  }
}
