package dev.marisol.services.store.replication;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import java.util.List;
import java.util.function.Consumer;

/** A booking that a test passes straight to a {@link Leader}. */
public record TestBooking(BookSeat request, Consumer<Message> receiver) implements Leader.Booking {
  public static void bookSeat(Leader leader, BookSeat request, Consumer<Message> receiver) {
    leader.bookSeats(List.of(new TestBooking(request, receiver)));
  }

  @Override
  public BookSeat getRequest() {
    return request;
  }

  @Override
  public void onResult(Message result) {
    receiver.accept(result);
  }
}
