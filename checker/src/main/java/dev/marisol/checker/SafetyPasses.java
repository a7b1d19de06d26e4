package dev.marisol.checker;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RiderHistoryVisitor;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.safety.SafetyChecks;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the safety promises of one history with a bounded number of bookings in memory. If the
 * history has more, it is read again for each of several disjoint sets of keys.
 */
final class SafetyPasses implements RiderHistoryVisitor {
  /** Passes the records of the history to a visitor. */
  interface HistorySource {
    void readHistory(RiderHistoryVisitor visitor) throws IOException;
  }

  /** A booking and its seat take about 400 bytes, and all together get a third of the heap. */
  private static final long HEAP_BYTES_PER_BOOKING = 1200;

  private final RunDescription run;
  private final long maxBookingCount;
  private final int passIndex;
  private final int passCount;

  /** Null once {@link #maxBookingCount} has been exceeded. */
  private @Nullable SafetyChecks checks;

  private long bookingCount;
  private long readBackCount;

  SafetyPasses(RunDescription run, long maxBookingCount) {
    this(run, maxBookingCount, 0, 1);
  }

  private SafetyPasses(RunDescription run, long maxBookingCount, int passIndex, int passCount) {
    this.run = run;
    this.maxBookingCount = maxBookingCount;
    this.passIndex = passIndex;
    this.passCount = passCount;
    checks = new SafetyChecks(run);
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
    int count = (int) (bookingCount / maxBookingCount) + 1;
    long matchedCount = 0;
    for (int index = 0; index < count; index++) {
      SafetyPasses pass = new SafetyPasses(run, Long.MAX_VALUE, index, count);
      try {
        source.readHistory(pass);
      } catch (IOException e) {
        // The first pass has reported a damaged file.
        if (problems.isEmpty()) {
          problems.add("a rider history cannot be read again: " + e.getMessage());
        }
      }
      matchedCount += pass.readBackCount;
      total.addAll(pass.finishChecks(source, problems));
    }
    if (matchedCount < readBackCount && problems.isEmpty()) {
      problems.add("a rider history has a read-back of a request that sent no booking");
    }
    return total;
  }

  private @Nullable SafetyChecks findChecks(Attempt attempt) {
    long key = RiderHistoryFormat.packKey(attempt.train(), attempt.day());
    return passCount == 1 || Math.floorMod(HashCommon.mix(key), passCount) == passIndex
        ? checks
        : null;
  }

  @Override
  public void onRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    SafetyChecks selected = findChecks(attempt);
    if (selected != null) {
      selected.addRead(attempt, ageMillis, changedSeats);
    }
  }

  @Override
  public void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    onRead(attempt, ageMillis, changedSeats);
  }

  @Override
  public void onFailedRead(Attempt attempt) {
    SafetyChecks selected = findChecks(attempt);
    if (selected != null) {
      selected.addFailedRead(attempt);
    }
  }

  @Override
  public void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
    if (attempt.attemptIndex() == 0 && ++bookingCount > maxBookingCount) {
      checks = null;
    }
    SafetyChecks selected = findChecks(attempt);
    if (selected != null) {
      selected.addBooking(attempt, rider, requestedSeat, bookedSeat);
    }
  }

  /** A read-back does not name its key, so each pass takes those of its own bookings. */
  @Override
  public void onReadBack(ReadBack readBack) throws HistoryFormatException {
    if (checks == null) {
      readBackCount++;
    } else if (passCount == 1 || checks.hasBooking(readBack.requestId())) {
      checks.addReadBack(readBack);
      readBackCount++;
    }
  }

  @Override
  public void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response) {}

  @Override
  public void onAdvertisedCapacity(long timeNanos, long requestsPerSecond) {}
}
