package dev.marisol.services.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BookingLedgerTest {
  private static final int SEAT_COUNT = 11;

  private final BookingLedger ledger = new BookingLedger(SEAT_COUNT);

  @Property(seed = "1", tries = 200)
  void matchesMapOfBookings(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BookingLedger actual = new BookingLedger(SEAT_COUNT);
    Map<String, BookSeat> requestsById = new HashMap<>();
    List<BookSeat> requestsBySeat = Arrays.asList(new BookSeat[SEAT_COUNT]);
    for (int logIndex = 1; logIndex <= 60; logIndex++) {
      BookSeat request =
          new BookSeat(
              0, "id-" + random.nextInt(20), random.nextInt(2), random.nextInt(-1, SEAT_COUNT));
      BookSeat existing = requestsById.get(request.bookingId());
      int seat =
          request.seat() == BookSeat.ANY_SEAT ? requestsBySeat.indexOf(null) : request.seat();
      BookingResult expected;
      if (request.equals(existing)) {
        expected =
            new BookingResult(Status.EXISTING, requestsBySeat.indexOf(request), request.rider());
      } else if (existing != null) {
        expected = BookingResult.withoutBooking(Status.BOOKING_ID_REUSED);
      } else if (seat < 0) {
        expected = BookingResult.withoutBooking(Status.SOLD_OUT);
      } else if (requestsBySeat.get(seat) != null) {
        expected = BookingResult.withoutBooking(Status.SEAT_TAKEN);
      } else {
        expected = new BookingResult(Status.CREATED, seat, request.rider());
        requestsById.put(request.bookingId(), request);
        requestsBySeat.set(seat, request);
      }
      assertThat(actual.bookSeat(logIndex, request)).isEqualTo(expected);
    }
    assertThat(actual.readAvailability(0, 0).sold().countSold()).isEqualTo(requestsById.size());
  }

  @Test
  void distinguishesIdsWithEqualHashesAndEqualIdsOfOtherKeys() {
    ledger.bookSeat(1, new BookSeat(0, "Aa", 1, 0));
    assertThat("BB").hasSameHashCodeAs("Aa");
    assertThat(ledger.readBooking(0, "BB").status()).isEqualTo(Status.NOT_FOUND);
    assertThat(ledger.readBooking(1, "Aa").status()).isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void feedRestartsAtCurrentVersionWhenItCannotListEverySale() {
    int version = Changes.MAX_SALES + 1;
    for (int key = 0; key < version; key++) {
      ledger.bookSeat(key + 1, new BookSeat(key, "a", 1, 3));
    }
    assertThat(ledger.readChanges(1).sales()).hasSize(Changes.MAX_SALES).startsWith(new Sale(1, 3));
    long endHash = IntStream.range(0, version).mapToLong(key -> new Sale(key, 3).getHash()).sum();
    assertThat(LongStream.of(PollChanges.LATEST, 0, version + 1L).mapToObj(ledger::readChanges))
        .containsOnly(new Changes(version, List.of(), endHash));
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "6, 0", "6, -1", "6, 11"})
  void refusesBookingThatCannotFollow(long logIndex, int seat) {
    ledger.bookSeat(5, new BookSeat(0, "a", 1, 0));
    SavedBooking booking = new SavedBooking(logIndex, seat, new BookSeat(0, "b", 1, seat));
    assertThatThrownBy(() -> ledger.appendBooking(booking))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
