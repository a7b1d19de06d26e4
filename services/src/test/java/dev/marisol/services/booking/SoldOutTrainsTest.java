package dev.marisol.services.booking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.SoldOutConflict;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SoldOutTrainsTest {
  private static final int SEAT_COUNT = 8;
  private static final Connection LEADER =
      new Connection() {
        @Override
        public void send(Frame frame) {}

        @Override
        public void close() {}
      };

  /** The requests include resends, reused ids, and ids with equal hashes ("Aa" and "BB"). */
  @Property(seed = "1", tries = 200)
  void answersExactlyAsTheStoreWould(@ForAll long seed) {
    BookingLedger reference = new BookingLedger(SEAT_COUNT);
    BookingLedger store = new BookingLedger(SEAT_COUNT);
    Metrics metrics = new Metrics();
    SoldOutTrains trains =
        new SoldOutTrains(
            (request, context, responder) -> responder.reply(bookSeat(store, (BookSeat) request)),
            key -> LEADER,
            metrics);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 1; index <= 300; index++) {
      String bookingId = (random.nextBoolean() ? "Aa" : "BB") + random.nextInt(20);
      int seat = random.nextBoolean() ? BookSeat.ANY_SEAT : random.nextInt(SEAT_COUNT);
      BookSeat request = new BookSeat(random.nextInt(2), bookingId, 1, seat);
      List<Message> replies = new ArrayList<>();
      trains.handle(request, RequestContext.DEFAULT, replies::add);
      assertThat(replies).containsExactly(reference.bookSeat(index, request));
    }
    assertThat(metrics.getValue(Metric.SOLD_OUT_ANSWERS)).isGreaterThan(100);
  }

  private static Message bookSeat(BookingLedger store, BookSeat request) {
    BookingResult result = store.bookSeat(store.getLastLogIndex() + 1, request);
    List<Integer> idHashes = store.listSoldOutIdHashes(request.key());
    return idHashes.isEmpty() ? result : new SoldOutConflict(result, idHashes);
  }
}
