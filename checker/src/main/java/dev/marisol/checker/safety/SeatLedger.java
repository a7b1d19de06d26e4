package dev.marisol.checker.safety;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The seats of one (train, day) that were ever booked or shown as sold. */
final class SeatLedger {
  static final long NEVER = Long.MAX_VALUE;
  private static final long NOT_COMPUTED = -1;

  /** One seat's record. */
  static final class Seat {
    final int number;
    long acknowledgedNanos = NEVER;
    long firstShownNanos = NEVER;
    boolean shown;
    @Nullable Booking owner;

    private Seat(int number) {
      this.number = number;
    }

    /** Returns when the seat's booking was first sent, before which it cannot have been sold. */
    long getEarliestSaleNanos() {
      return owner == null ? NEVER : owner.firstSendNanos;
    }
  }

  private final int train;
  private final int day;
  private final Int2ObjectOpenHashMap<Seat> seats = new Int2ObjectOpenHashMap<>(2);

  /** The acknowledged seats that the latest bitmap omits. */
  private final List<Seat> omittedSeats = new ArrayList<>();

  /** Of {@link #omittedSeats}, the first to be acknowledged: all that a read is compared with. */
  private @Nullable Seat oldestOmittedSeat;

  private long earliestSellOutNanos = NOT_COMPUTED;

  /** Whether a booking with no known outcome may hold one of the seats. */
  boolean hasUnresolvedBooking;

  SeatLedger(int train, int day) {
    this.train = train;
    this.day = day;
  }

  Seat getSeat(int number) {
    return seats.computeIfAbsent(number, Seat::new);
  }

  Collection<Seat> getSeats() {
    return seats.values();
  }

  @Nullable Seat getOldestOmittedSeat() {
    return oldestOmittedSeat;
  }

  /** Returns the earliest time at which every seat can have been sold. All owners must be final. */
  long getEarliestSellOutNanos(int seatCount) {
    if (earliestSellOutNanos == NOT_COMPUTED) {
      earliestSellOutNanos = 0;
      for (int number = 0; number < seatCount && earliestSellOutNanos != NEVER; number++) {
        earliestSellOutNanos =
            Math.max(earliestSellOutNanos, getSeat(number).getEarliestSaleNanos());
      }
    }
    return earliestSellOutNanos;
  }

  void acknowledgeSeat(int number, long timeNanos) {
    Seat seat = getSeat(number);
    if (seat.acknowledgedNanos == NEVER) {
      seat.acknowledgedNanos = timeNanos;
      if (!seat.shown) {
        addOmittedSeat(seat);
      }
    }
  }

  /** Records that the bitmap received at {@code timeNanos} differs from the last in one seat. */
  void toggleShownSeat(int number, long timeNanos) {
    Seat seat = getSeat(number);
    seat.shown = !seat.shown;
    seat.firstShownNanos = Math.min(seat.firstShownNanos, timeNanos);
    if (!seat.shown && seat.acknowledgedNanos != NEVER) {
      addOmittedSeat(seat);
    } else if (omittedSeats.remove(seat)) {
      oldestOmittedSeat = null;
      omittedSeats.forEach(this::updateOldestOmittedSeat);
    }
  }

  private void addOmittedSeat(Seat seat) {
    omittedSeats.add(seat);
    updateOldestOmittedSeat(seat);
  }

  private void updateOldestOmittedSeat(Seat seat) {
    if (oldestOmittedSeat == null || seat.acknowledgedNanos < oldestOmittedSeat.acknowledgedNanos) {
      oldestOmittedSeat = seat;
    }
  }

  @Override
  public String toString() {
    return formatKey(train, day);
  }

  static String formatKey(int train, int day) {
    return "train " + train + " day " + day;
  }
}
