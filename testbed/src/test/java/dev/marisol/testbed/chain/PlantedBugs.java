package dev.marisol.testbed.chain;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.Storage;
import dev.marisol.runtime.Transport;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Bugs that change one tier of the real chain by decorating its environment. */
final class PlantedBugs {
  private PlantedBugs() {}

  static Environment skipSync(Environment node) {
    Environment.Replication replication = node.replication();
    return replaceReplication(
        node, replication.transport(), new UnsyncedStorage(replication.storage()));
  }

  static Environment sellTakenSeats(Environment node) {
    return rewriteReplies(
        node,
        (request, reply) ->
            request instanceof BookSeat booking
                    && reply.equals(BookingResult.withoutBooking(Status.SEAT_TAKEN))
                ? new BookingResult(Status.CREATED, booking.seat(), booking.rider())
                : reply);
  }

  static Environment reportFreeSeatsAsTaken(Environment node) {
    return interceptInbound(
        node,
        (request, caller, server) -> {
          if (request instanceof BookSeat booking && booking.seat() % 10 == 9) {
            caller.accept(BookingResult.withoutBooking(Status.SEAT_TAKEN));
          } else {
            server.call(request, caller);
          }
        });
  }

  static Environment reportUnknownOutcomeAsRefusal(Environment node) {
    return rewriteReplies(
        node, (request, reply) -> reply == Refusal.OUTCOME_UNKNOWN ? Refusal.UNAVAILABLE : reply);
  }

  /**
   * A replica that has led goes on claiming to, and tells the change feed that nothing changed. The
   * replicas share {@code hashesByVersion}, since a feed rejects a wrong hash.
   */
  static Environment readAfterLosingLeadership(Environment node, Map<Long, Long> hashesByVersion) {
    LeaderStatus[] claimedStatus = new LeaderStatus[1];
    boolean[] hasLed = new boolean[1];

    return rewriteReplies(
        node,
        (request, reply) -> {
          hasLed[0] |= reply instanceof Changes;
          if (reply instanceof Changes changes) {
            hashesByVersion.put(changes.getEndVersion(), changes.endHash());
          }
          if (reply instanceof LeaderStatus status) {
            claimedStatus[0] = hasLed[0] ? claimedStatus[0] : status;
            return claimedStatus[0];
          }
          return request instanceof PollChanges poll && reply instanceof NotLeader
              ? new Changes(
                  Math.max(0, poll.version()),
                  List.of(),
                  hashesByVersion.getOrDefault(poll.version(), 0L))
              : reply;
        });
  }

  /** The cache takes every fill to be current, so it replays no change that overtook the fill. */
  static Environment ignoreFillVersion(Environment node) {
    Changes[] feed = {new Changes(0, List.of(), 0)};
    CallInterceptor recordFeed =
        CallInterceptor.rewriteReplies(
            (request, reply) -> {
              feed[0] = reply instanceof Changes changes ? changes : feed[0];
              return reply;
            });
    return interceptInbound(
        replaceTransport(
            node, InterceptingTransport.interceptOutbound(node.transport(), recordFeed)),
        (request, caller, server) ->
            server.call(
                request instanceof Fill fill
                    ? new Fill(
                        fill.key(),
                        fill.token(),
                        fill.sold(),
                        feed[0].getEndVersion(),
                        feed[0].endHash(),
                        fill.ttlNanos())
                    : request,
                caller));
  }

  static Environment serveEntriesWithoutFeed(Environment node) {
    Map<Message, Message> lastHits = new HashMap<>();
    return rewriteReplies(
        node,
        (request, reply) -> {
          if (reply instanceof SeatSnapshot hit) {
            lastHits.put(request, hit.shiftTimes(HOURS.toNanos(1)));
          }
          return reply instanceof Miss miss && !miss.feedCurrent()
              ? lastHits.getOrDefault(request, miss)
              : reply;
        });
  }

  /** Fixes the age of each reply at one clock reading, and subtracts it from the next. */
  static Environment subtractAgeFromLaterReading(Environment node) {
    CallInterceptor redate =
        CallInterceptor.rewriteReplies(
            (request, reply) -> {
              long ageFixedAtNanos = node.loop().nanoTime();
              return reply.shiftTimes(node.loop().nanoTime() - ageFixedAtNanos);
            });
    return replaceTransport(
        node, InterceptingTransport.interceptOutbound(node.transport(), redate));
  }

  /** Repeats every booking that the store takes longer than its mean service time to answer. */
  static Environment retryWithoutBudget(Environment node) {
    CallInterceptor hedge =
        (request, caller, server) -> {
          if (!(request instanceof BookSeat)) {
            server.call(request, caller);
            return;
          }
          Timer retry =
              node.loop().schedule(MILLISECONDS.toNanos(5), () -> server.call(request, caller));
          server.call(
              request,
              reply -> {
                retry.cancel();
                caller.accept(reply);
              });
        };
    return replaceTransport(node, InterceptingTransport.interceptOutbound(node.transport(), hedge));
  }

  static Environment delaySheds(Environment node) {
    return interceptInbound(
        node,
        (request, caller, server) ->
            server.call(
                request,
                reply -> {
                  long delayNanos = reply == Refusal.SHED ? MILLISECONDS.toNanos(51) : 0;
                  node.loop().schedule(delayNanos, () -> caller.accept(reply));
                }));
  }

  private static Environment rewriteReplies(Environment node, BinaryOperator<Message> rewrite) {
    return interceptInbound(node, CallInterceptor.rewriteReplies(rewrite));
  }

  private static Environment interceptInbound(Environment node, CallInterceptor interceptor) {
    return replaceTransport(
        node, InterceptingTransport.interceptInbound(node.transport(), interceptor));
  }

  private static Environment replaceTransport(Environment node, Transport transport) {
    return new Environment(node.loop(), transport, node.random(), node.replication());
  }

  private static Environment replaceReplication(
      Environment node, Transport transport, Storage storage) {
    return new Environment(
        node.loop(),
        node.transport(),
        node.random(),
        new Environment.Replication(
            node.replication().loop(), transport, storage, node.replication().generations()));
  }
}
