package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.SoldOutConflict;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Answers the bookings of a sold-out train without a query. No booking is ever cancelled, so such a
 * train's booking ids are final, and any other id conflicts. An id that may be among them goes to
 * the store, which recognizes a retry.
 */
final class SoldOutTrains implements RequestHandler {
  private static final int MAX_KEY_COUNT = 256;

  private final RequestHandler store;
  private final Metrics metrics;
  private final Int2ObjectLinkedOpenHashMap<IntSet> idHashesByKey =
      new Int2ObjectLinkedOpenHashMap<>();

  SoldOutTrains(RequestHandler store, Metrics metrics) {
    this.store = store;
    this.metrics = metrics;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (!(request instanceof BookSeat booking)) {
      store.handle(request, context, responder);
      return;
    }
    IntSet idHashes = idHashesByKey.getAndMoveToLast(booking.key());
    if (idHashes == null || idHashes.contains(booking.bookingId().hashCode())) {
      store.handle(request, context, reply -> responder.reply(recordReply(booking.key(), reply)));
    } else {
      metrics.increment(Metric.SOLD_OUT_ANSWERS);
      Status status = booking.seat() == BookSeat.ANY_SEAT ? Status.SOLD_OUT : Status.SEAT_TAKEN;
      responder.reply(BookingResult.withoutBooking(status));
    }
  }

  /** Returns the part of {@code reply} that is for the rider. */
  private Message recordReply(int key, Message reply) {
    if (!(reply instanceof SoldOutConflict conflict)) {
      return reply;
    }
    idHashesByKey.computeIfAbsent(key, unused -> new IntOpenHashSet(conflict.idHashes()));
    if (idHashesByKey.size() > MAX_KEY_COUNT) {
      idHashesByKey.removeFirst();
    }
    return conflict.result();
  }
}
