package dev.marisol.checker;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RiderHistoryVisitor;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.safety.SafetyChecks;
import dev.marisol.checker.summary.Summaries;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the safety promises of one history with a bounded number of bookings in memory. If the
 * history has more, it is read again for each of several disjoint sets of keys. If one such set has
 * too many, its bookings that hold no seat are divided further.
 */
final class SafetyPasses implements RiderHistoryVisitor {
  /** Passes the records of the history to a visitor. */
  interface HistorySource {
    void readHistory(RiderHistoryVisitor visitor) throws IOException;
  }

  /** A booking and its seat take about 400 bytes, and all together get a third of the heap. */
  private static final long HEAP_BYTES_PER_BOOKING = 1200;

  /** A set of keys may exceed the mean size by chance. */
  private static final double MAX_KEY_SET_RATIO = 1.5;

  private final RunDescription run;
  private final long maxBookingCount;
  private final Predicate<Attempt> includesRead;
  private final Predicate<Attempt> includesBooking;

  /** Null once {@link #maxBookingCount} has been exceeded. */
  private @Nullable SafetyChecks checks;

  /** Gets the requests that were acknowledged or read back with a seat, if it is set. */
  private @Nullable LongSet seatHolders;

  private boolean isFirstPass;
  private long bookingCount;
  private long readBackCount;

  /** The read-backs that the later passes have matched with a booking. */
  private long matchedCount;

  SafetyPasses(RunDescription run, long maxBookingCount) {
    this(run, new SafetyChecks(run), maxBookingCount, attempt -> true, attempt -> true);
    isFirstPass = true;
  }

  private SafetyPasses(
      RunDescription run,
      @Nullable SafetyChecks checks,
      long maxBookingCount,
      Predicate<Attempt> includesRead,
      Predicate<Attempt> includesBooking) {
    this.run = run;
    this.checks = checks;
    this.maxBookingCount = maxBookingCount;
    this.includesRead = includesRead;
    this.includesBooking = includesBooking;
  }

  /** Returns the bookings that each of the histories that are read in parallel can keep. */
  static long computeMaxBookingCount(RunDescription run) {
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory()
        / HEAP_BYTES_PER_BOOKING
        / Math.min(run.generatorCount(), runtime.availableProcessors());
  }

  /**
   * Returns the finished checks of the history, which this object has visited once.
   *
   * @param problems why the history is incomplete; further reasons are added
   */
  SafetyChecks finishChecks(HistorySource source, List<String> problems) {
    if (checks != null) {
      checks.finishHistory(problems.isEmpty());
      return checks;
    }
    SafetyChecks total = new SafetyChecks(run);
    int count = countPasses(bookingCount);
    for (int index = 0; index < count; index++) {
      int setIndex = index;
      Predicate<Attempt> hasKey =
          attempt ->
              findSet(RiderHistoryFormat.packKey(attempt.train(), attempt.day()), count)
                  == setIndex;
      SafetyChecks keyChecks = checkKeys(hasKey, source, problems);
      keyChecks.finishHistory(problems.isEmpty());
      Summaries.addSummary(total, Summaries.writeSummary(keyChecks));
    }
    if (matchedCount < readBackCount && problems.isEmpty()) {
      problems.add("a rider history has a read-back of a request that sent no booking");
    }
    return total;
  }

  private SafetyChecks checkKeys(
      Predicate<Attempt> hasKey, HistorySource source, List<String> problems) {
    long maxCount = (long) (MAX_KEY_SET_RATIO * (double) maxBookingCount);
    SafetyPasses pass = new SafetyPasses(run, new SafetyChecks(run), maxCount, hasKey, hasKey);
    pass.readHistory(source, problems);
    if (pass.checks != null) {
      matchedCount += pass.readBackCount;
      return pass.checks;
    }
    LongSet holders = new LongOpenHashSet();
    SafetyPasses holderPass = new SafetyPasses(run, null, 0, hasKey, hasKey);
    holderPass.seatHolders = holders;
    holderPass.readHistory(source, problems);

    // Only the holders change the seats, with which the reads and the other bookings are compared.
    SafetyChecks keyChecks = new SafetyChecks(run);
    Predicate<Attempt> isHolder = attempt -> holders.contains(attempt.requestId());
    checkBookings(keyChecks, hasKey, hasKey.and(isHolder), source, problems);
    int count = countPasses(pass.bookingCount);
    for (int index = 0; index < count; index++) {
      int setIndex = index;
      Predicate<Attempt> isInSet = attempt -> findSet(attempt.requestId(), count) == setIndex;
      checkBookings(
          keyChecks,
          attempt -> false,
          hasKey.and(isHolder.negate()).and(isInSet),
          source,
          problems);
    }
    return keyChecks;
  }

  private void checkBookings(
      SafetyChecks keyChecks,
      Predicate<Attempt> readFilter,
      Predicate<Attempt> bookingFilter,
      HistorySource source,
      List<String> problems) {
    SafetyPasses pass = new SafetyPasses(run, keyChecks, Long.MAX_VALUE, readFilter, bookingFilter);
    pass.readHistory(source, problems);
    matchedCount += pass.readBackCount;
    keyChecks.finishBookings();
  }

  private void readHistory(HistorySource source, List<String> problems) {
    try {
      source.readHistory(this);
    } catch (IOException e) {
      // The first pass has reported a damaged file.
      if (problems.isEmpty()) {
        problems.add("a rider history cannot be read again: " + e.getMessage());
      }
    }
  }

  private int countPasses(long bookings) {
    return (int) (bookings / maxBookingCount) + 1;
  }

  private static int findSet(long value, int setCount) {
    return Math.floorMod(HashCommon.mix(value), setCount);
  }

  @Override
  public void onRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    if (checks != null && includesRead.test(attempt)) {
      checks.addRead(attempt, ageMillis, changedSeats);
    }
  }

  @Override
  public void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    onRead(attempt, ageMillis, changedSeats);
  }

  @Override
  public void onFailedRead(Attempt attempt) {
    if (checks != null && includesRead.test(attempt)) {
      checks.addFailedRead(attempt);
    }
  }

  @Override
  public void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
    if (!includesBooking.test(attempt)) {
      return;
    }
    if (attempt.attemptIndex() == 0 && ++bookingCount > maxBookingCount) {
      checks = null;
    }
    if (checks != null) {
      checks.addBooking(attempt, rider, requestedSeat, bookedSeat);
    }
    if (seatHolders != null && attempt.outcome() == Outcome.BOOKED) {
      seatHolders.add(attempt.requestId());
    }
  }

  /** A read-back does not name its key, so each later pass takes those of its own bookings. */
  @Override
  public void onReadBack(ReadBack readBack) throws HistoryFormatException {
    if (seatHolders != null && readBack.exists()) {
      seatHolders.add(readBack.requestId());
    }
    if (checks == null) {
      readBackCount++;
    } else if (isFirstPass || checks.hasBooking(readBack.requestId())) {
      checks.addReadBack(readBack);
      readBackCount++;
    }
  }

  @Override
  public void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response) {}

  @Override
  public void onAdvertisedCapacity(long timeNanos, long requestsPerSecond) {}
}
