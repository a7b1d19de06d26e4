package dev.marisol.services.store;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.tier.ServiceStage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes queries on the query loop during one term of leadership. */
final class LeaderQueries {
  private final Leader leader;
  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ServiceStage stage;
  private final ReadBarrier barrier;
  private int pendingBookingCount;

  /** The reply to all remaining work once the term has ended. */
  private @Nullable NotLeader redirect;

  LeaderQueries(Leader leader, EventLoop queryLoop, EventLoop replicationLoop, ServiceStage stage) {
    this.leader = leader;
    this.queryLoop = queryLoop;
    this.replicationLoop = replicationLoop;
    this.stage = stage;
    this.barrier =
        new ReadBarrier(
            queryLoop,
            onConfirmed ->
                replicationLoop.execute(
                    () -> leader.confirmLeadership(() -> queryLoop.execute(onConfirmed))));
  }

  void submitQuery(RiderRequest request, RequestContext context, Responder responder) {

    stage.submit(request, context, new Query(request, responder));
  }

  void pollChanges(PollChanges poll, Responder responder) {
    barrier.awaitRound(new Query(poll, responder));
  }

  /** Redirects all work that has not reached the log. Raft answers the bookings that have. */
  void close(NotLeader newRedirect) {
    redirect = newRedirect;
    stage.evictQueuedWork();
    barrier.refuseWaitingReads();
  }

  private void replicateBooking(BookSeat request, Responder responder) {
    pendingBookingCount++;
    Consumer<Message> onResult =
        result ->
            queryLoop.execute(
                () -> {
                  pendingBookingCount--;
                  responder.reply(result);
                });
    replicationLoop.execute(() -> leader.bookSeat(request, onResult));
  }

  private final class Query implements ServiceStage.Work, ReadBarrier.Read {
    private final Message request;
    private final long round = barrier.getNextRound();
    private Responder responder;

    Query(Message request, Responder responder) {
      this.request = request;

      this.responder = responder;
    }

    @Override
    public long getRound() {
      return round;
    }

    @Override
    public void onServed() {
      responder = stage.trackDownstream(responder);
      if (redirect != null) {
        responder.reply(redirect);
      } else if (!(request instanceof BookSeat booking)) {
        barrier.awaitRound(this);
      } else if (pendingBookingCount < Leader.MAX_PENDING_BOOKINGS) {
        replicateBooking(booking, responder);
      } else {
        responder.reply(Refusal.UNAVAILABLE);
      }
    }

    @Override
    public void onConfirmed() {
      BookingLedger ledger = leader.getLedger();
      if (request instanceof ReadAvailability read) {
        responder.reply(ledger.readAvailability(read.key()));
      } else if (request instanceof ReadBooking read) {
        responder.reply(ledger.readBooking(read.key(), read.bookingId()));
      } else {
        responder.reply(ledger.readChanges(((PollChanges) request).version()));
      }
    }

    @Override
    public void onRefused(Refusal refusal) {
      responder.reply(redirect == null ? refusal : redirect);
    }
  }
}
