package dev.marisol.services.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenBookingsTest {
  private static final BookSeat BOOKING = new BookSeat(7, "id", 42, 3);

  private final OpenBookings bookings = new OpenBookings();
  private final List<Message> replies = new ArrayList<>();
  private final List<BookSeat> executedRepeats = new ArrayList<>();

  private boolean tryJoinBooking(BookSeat booking) {
    return bookings.tryJoinBooking(booking, replies::add, () -> executedRepeats.add(booking));
  }

  /** Request 1 may have created the booking that the rider's hedge, request 2, then finds. */
  @Test
  void repeatOfAnotherRequestIsExecutedIfTheBookingExisted() {
    Responder hedge =
        bookings.openBooking(BOOKING.withRequestId(2), /* nowNanos= */ 0, replies::add);
    assertThat(tryJoinBooking(BOOKING.withRequestId(1))).isTrue();
    hedge.reply(new BookingResult(Status.EXISTING, 3, 42));

    assertThat(replies).containsExactly(new BookingResult(Status.EXISTING, 3, 42));
    assertThat(executedRepeats).containsExactly(BOOKING.withRequestId(1));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, CREATED", "1, 2, EXISTING", "0, 0, EXISTING"})
  void repeatIsCreatedOnlyIfItBelongsToTheSameRequest(
      long firstId, long repeatId, Status expected) {
    Responder first =
        bookings.openBooking(BOOKING.withRequestId(firstId), /* nowNanos= */ 0, replies::add);
    assertThat(tryJoinBooking(BOOKING.withRequestId(repeatId))).isTrue();
    first.reply(new BookingResult(Status.CREATED, 3, 42));

    assertThat(replies)
        .containsExactly(
            new BookingResult(Status.CREATED, 3, 42), new BookingResult(expected, 3, 42));
  }

  @Test
  void refusalReachesEveryRepeatAndEndsTheSharing() {
    Responder first = bookings.openBooking(BOOKING, /* nowNanos= */ 0, replies::add);
    assertThat(tryJoinBooking(BOOKING)).isTrue();
    assertThat(tryJoinBooking(BOOKING)).isTrue();
    first.reply(Refusal.OUTCOME_UNKNOWN);

    assertThat(replies).hasSize(3).containsOnly(Refusal.OUTCOME_UNKNOWN);
    assertThat(tryJoinBooking(BOOKING)).isFalse();
  }

  @Test
  void reusedBookingIdWithOtherParametersIsExecutedByItself() {
    bookings.openBooking(BOOKING, /* nowNanos= */ 0, replies::add);

    assertThat(tryJoinBooking(new BookSeat(7, "id", 43, 3))).isFalse();
    assertThat(tryJoinBooking(new BookSeat(7, "id", 42, 4))).isFalse();
  }
}
