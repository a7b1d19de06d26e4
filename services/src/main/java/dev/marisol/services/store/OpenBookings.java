package dev.marisol.services.store;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bookings that a leader has begun to execute, and not yet answered. A retry or hedge of one of
 * them shares its reply, and so takes neither a worker nor a log entry. Confined to the query loop.
 * See journal/hedged-bookings.md.
 */
final class OpenBookings {
  /** By the booking without its request id, which differs between a rider's attempts. */
  private final Map<BookSeat, OpenBooking> bookings = new HashMap<>();

  /**
   * Returns whether an equal booking is open, whose reply {@code responder} will then get.
   *
   * @param execution runs instead if the open booking is of another request and finds that the
   *     booking exists, since the request of {@code booking} may be the one that created it
   */
  boolean tryJoinBooking(BookSeat booking, Responder responder, Runnable execution) {
    OpenBooking open = bookings.get(booking.withRequestId(BookSeat.NO_REQUEST_ID));
    if (open != null) {
      open.addRepeat(booking.requestId(), responder, execution);
    }
    return open != null;
  }

  /** Returns whether an equal booking is open, and has been since before {@code nanoTime}. */
  boolean isOpenSince(BookSeat booking, long nanoTime) {
    OpenBooking open = bookings.get(booking.withRequestId(BookSeat.NO_REQUEST_ID));
    return open != null && open.startNanos - nanoTime < 0;
  }

  /** Returns the responder that must get the reply to {@code booking} in place of the given one. */
  Responder openBooking(BookSeat booking, long nowNanos, Responder responder) {
    BookSeat key = booking.withRequestId(BookSeat.NO_REQUEST_ID);
    OpenBooking open = new OpenBooking(key, booking.requestId(), nowNanos, responder);
    return bookings.putIfAbsent(key, open) == null ? open : responder;
  }

  private record Repeat(
      long requestId, Responder responder, Runnable execution, @Nullable Repeat earlier) {}

  private final class OpenBooking implements Responder {
    private final BookSeat key;
    private final long requestId;
    private final long startNanos;
    private final Responder responder;
    private @Nullable Repeat latestRepeat;

    OpenBooking(BookSeat key, long requestId, long startNanos, Responder responder) {
      this.key = key;
      this.startNanos = startNanos;
      this.requestId = requestId;
      this.responder = responder;
    }

    void addRepeat(long repeatRequestId, Responder repeatResponder, Runnable execution) {
      latestRepeat = new Repeat(repeatRequestId, repeatResponder, execution, latestRepeat);
    }

    @Override
    public void reply(Message reply) {
      bookings.remove(key);
      responder.reply(reply);
      for (Repeat repeat = latestRepeat; repeat != null; repeat = repeat.earlier()) {
        boolean isSameRequest =
            repeat.requestId() == requestId && requestId != BookSeat.NO_REQUEST_ID;
        if (isSameRequest) {
          repeat.responder().reply(reply);
        } else if (repeat.requestId() != BookSeat.NO_REQUEST_ID
            && reply instanceof BookingResult result
            && result.status() == Status.EXISTING) {
          repeat.execution().run();
        } else {
          repeat.responder().reply(toRepeatReply(reply));
        }
      }
    }
  }

  /** Only the request that has created a booking is told so. */
  private static Message toRepeatReply(Message reply) {
    return reply instanceof BookingResult result && result.status() == Status.CREATED
        ? new BookingResult(Status.EXISTING, result.seat(), result.rider())
        : reply;
  }
}
