package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The callers and callees of the temporary node of {@link SelfWarmUp}. */
final class SyntheticRemote implements RequestHandler {
  private static final int REQUEST_COUNT = 4000;
  private static final int CONCURRENCY = 16;
  private static final int KEY_COUNT = 256;
  private static final int RARE_CASE_PERIOD = 7;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final int keyCount;
  private final SeatMap sold;
  private final CompletableFuture<Integer> completion = new CompletableFuture<>();
  private int receivedCount;
  private int sentCount;
  private int resultCount;

  SyntheticRemote(EventLoop loop, Inventory inventory) {
    this.loop = loop;
    keyCount = Math.min(KEY_COUNT, inventory.countKeys());
    sold = SeatMap.createEmpty(inventory.seats());
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    boolean isRareCase = ++receivedCount % RARE_CASE_PERIOD == 0;
    if (request instanceof Get && isRareCase) {
      responder.reply(new Miss(new FillToken(0, loop.nanoTime()), null, true, keyCount));
    } else if (request instanceof Get || request instanceof ReadAvailability) {
      responder.reply(isRareCase ? Refusal.SHED : new Availability(sold, 0, 0));
    } else if (request instanceof BookSeat booking) {
      responder.reply(new BookingResult(BookingResult.Status.CREATED, 0, booking.rider()));
    } else if (request instanceof PollChanges) {
      responder.reply(new Changes(0, List.of()));
    } else if (request instanceof ReadLeader) {
      responder.reply(new LeaderStatus(0, 1, 0, 0));
    } else {
      responder.reply(request);
    }
  }

  /**
   * Sends the requests that a node of {@code tier} serves, for at most {@code maxNanos}.
   *
   * @return the number of replies that were not refusals
   */
  CompletableFuture<Integer> sendRequests(Caller caller, Tier tier, long maxNanos) {
    loop.schedule(maxNanos, () -> completion.complete(resultCount));
    for (int index = 0; index < CONCURRENCY; index++) {
      sendRequest(caller, tier);
    }
    return completion;
  }

  private void sendRequest(Caller caller, Tier tier) {
    if (++sentCount > REQUEST_COUNT) {
      completion.complete(resultCount);
      return;
    }
    int key = sentCount % keyCount;
    caller.call(
        createRequest(tier, key),
        RequestContext.DEFAULT,
        TIMEOUT_NANOS,
        ReplyHandler.of(
            reply -> {
              resultCount += reply instanceof Refusal ? 0 : 1;
              if (reply instanceof Miss miss && caller instanceof RpcClient cache) {
                cache.send(new Fill(key, miss.token(), sold, 0, TIMEOUT_NANOS));
              }
              sendRequest(caller, tier);
            },
            failure -> sendRequest(caller, tier)));
  }

  private Message createRequest(Tier tier, int key) {
    if (tier == Tier.CACHE) {
      return new Get(key);
    }
    return sentCount % RARE_CASE_PERIOD == 0
        ? new BookSeat(key, "warm-up", sentCount, BookSeat.ANY_SEAT)
        : new ReadAvailability(key);
  }
}
