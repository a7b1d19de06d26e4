package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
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
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers the bookings of a sold-out train without a query. No booking is ever cancelled, so such a
 * train's booking ids are final, and any other id conflicts. An id that may be among them goes to
 * the store, which recognizes a retry.
 *
 * <p>A restore from a backup does remove bookings, and restarts the replicas. So the ids count only
 * while the leader that sent them still answers on the same connection.
 */
final class SoldOutTrains implements RequestHandler {
  private static final int MAX_KEY_COUNT = 256;

  private record SoldOutTrain(IntSet idHashes, Connection source) {}

  private final RequestHandler store;
  private final IntFunction<@Nullable Connection> leaderConnections;
  private final Metrics metrics;
  private final Int2ObjectLinkedOpenHashMap<SoldOutTrain> trainsByKey =
      new Int2ObjectLinkedOpenHashMap<>();

  /** {@code leaderConnections} finds the connection to the leader of a key's shard. */
  SoldOutTrains(
      RequestHandler store, IntFunction<@Nullable Connection> leaderConnections, Metrics metrics) {
    this.leaderConnections = leaderConnections;
    this.store = store;
    this.metrics = metrics;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (!(request instanceof BookSeat booking)) {
      store.handle(request, context, responder);
      return;
    }
    SoldOutTrain train = trainsByKey.getAndMoveToLast(booking.key());
    if (train == null
        || !train.source().equals(leaderConnections.apply(booking.key()))
        || train.idHashes().contains(booking.bookingId().hashCode())) {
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
    Connection source = leaderConnections.apply(key);
    if (source != null) {
      trainsByKey.put(key, new SoldOutTrain(new IntOpenHashSet(conflict.idHashes()), source));
    }
    if (trainsByKey.size() > MAX_KEY_COUNT) {
      trainsByKey.removeFirst();
    }
    return conflict.result();
  }
}
