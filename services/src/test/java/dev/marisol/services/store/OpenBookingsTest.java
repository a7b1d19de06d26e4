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

  @ParameterizedTest
  @CsvSource({"1, 1, CREATED", "1, 2, EXISTING", "0, 0, EXISTING"})
  void repeatIsCreatedOnlyIfItBelongsToTheSameRequest(
      long firstId, long repeatId, Status expected) {
    Responder first = bookings.openBooking(BOOKING.withRequestId(firstId), replies::add);
    assertThat(bookings.tryJoinBooking(BOOKING.withRequestId(repeatId), replies::add)).isTrue();
    first.reply(new BookingResult(Status.CREATED, 3, 42));

    assertThat(replies)
        .containsExactly(
            new BookingResult(Status.CREATED, 3, 42), new BookingResult(expected, 3, 42));
  }

  @Test
  void refusalReachesEveryRepeatAndEndsTheSharing() {
    Responder first = bookings.openBooking(BOOKING, replies::add);
    assertThat(bookings.tryJoinBooking(BOOKING, replies::add)).isTrue();
    assertThat(bookings.tryJoinBooking(BOOKING, replies::add)).isTrue();
    first.reply(Refusal.OUTCOME_UNKNOWN);

    assertThat(replies).hasSize(3).containsOnly(Refusal.OUTCOME_UNKNOWN);
    assertThat(bookings.tryJoinBooking(BOOKING, replies::add)).isFalse();
  }

  @Test
  void reusedBookingIdWithOtherParametersIsExecutedByItself() {
    bookings.openBooking(BOOKING, replies::add);

    assertThat(bookings.tryJoinBooking(new BookSeat(7, "id", 43, 3), replies::add)).isFalse();
    assertThat(bookings.tryJoinBooking(new BookSeat(7, "id", 42, 4), replies::add)).isFalse();
  }
}
