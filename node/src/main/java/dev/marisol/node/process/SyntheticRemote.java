package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The callers and callees of the temporary node of {@link SelfWarmUp}. */
final class SyntheticRemote implements RequestHandler {
  /** The timeout of the requests that follow {@link #sendRequests}. */
  static final long SHORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(180);

  private static final int REQUEST_COUNT = 4000;
  private static final long STALL_NANOS = MILLISECONDS.toNanos(110);

  /** Three such stalls make a loop take itself for throttled. */
  private static final long SHORT_STALL_NANOS = MILLISECONDS.toNanos(16);

  private static final int FAILING_BATCH_COUNT = 12;
  private static final int FAILING_BATCH_SIZE = 24;
  private static final int BATCHES_PER_STALL = 4;
  private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(2);
  private static final int CONCURRENCY = 16;
  private static final int KEY_COUNT = 256;
  private static final int RARE_CASE_PERIOD = 7;
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final int keyCount;
  private final int allKeyCount;
  private final SeatMap sold;
  private final long nearlyStaleAgeNanos;
  private final CompletableFuture<Integer> completion = new CompletableFuture<>();
  private int receivedCount;
  private int overloadStartCount = Integer.MAX_VALUE;
  private int sentCount;
  private int resultCount;
  private boolean isFailing;

  SyntheticRemote(EventLoop loop, ChainSettings settings) {
    Inventory inventory = settings.inventory();
    nearlyStaleAgeNanos = settings.cache().maxStalenessNanos() - STALL_NANOS / 2;
    this.loop = loop;
    keyCount = Math.min(KEY_COUNT, inventory.countKeys());
    allKeyCount = inventory.countKeys();
    sold = SeatMap.createEmpty(inventory.seats());
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    boolean isRareCase = ++receivedCount % RARE_CASE_PERIOD == 0;
    if (isFailing && (request instanceof RiderRequest || request instanceof Get)) {
      failRequest(request, responder);
    } else if (request instanceof Get && isRareCase) {
      responder.reply(
          new Miss(
              new FillToken(0, loop.nanoTime()),
              null,
              true,
              keyCount,
              loop.nanoTime() - TIMEOUT_NANOS));
    } else if (request instanceof Get || request instanceof ReadAvailability) {
      long nowNanos = loop.nanoTime();
      responder.reply(
          isRareCase
              ? Refusal.SHED
              : new SeatSnapshot(sold, 0, 0, nowNanos, nowNanos + TIMEOUT_NANOS));
    } else if (request instanceof BookSeat booking) {
      responder.reply(new BookingResult(BookingResult.Status.CREATED, 0, booking.rider()));
    } else if (request instanceof PollChanges) {
      responder.reply(new Changes(0, List.of(), 0));
    } else if (request instanceof ReadLeader) {
      responder.reply(new LeaderStatus(0, 1, 0));
    } else {
      responder.reply(request);
    }
  }

  /** Gives no reply, or each reply of a tier in trouble, in turn. */
  private void failRequest(Message request, Responder responder) {
    long nowNanos = loop.nanoTime();
    switch (receivedCount % 5) {
      case 0 -> responder.reply(Refusal.SHED);
      case 1 -> responder.reply(Refusal.UNAVAILABLE);
      case 2 ->
          responder.reply(
              request instanceof BookSeat
                  ? Refusal.OUTCOME_UNKNOWN
                  : new SeatSnapshot(sold, 0, 0, nowNanos - nearlyStaleAgeNanos, nowNanos));
      default -> {}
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

  /** Sends batches of requests that fail, between short stalls. It does not wait for replies. */
  CompletableFuture<Integer> sendFailingRequests(Caller caller, Tier tier) {
    isFailing = true;
    CompletableFuture<Integer> sent = new CompletableFuture<>();
    sendFailingBatch(caller, tier, FAILING_BATCH_COUNT, sent);
    return sent;
  }

  private void sendFailingBatch(
      Caller caller, Tier tier, int remainingCount, CompletableFuture<Integer> sent) {
    for (int index = 0; index < FAILING_BATCH_SIZE; index++) {
      var unused = sendOverloadRequest(caller, tier);
    }
    if (remainingCount % BATCHES_PER_STALL == 0) {
      LockSupport.parkNanos(SHORT_STALL_NANOS);
    }
    if (remainingCount == 1) {
      sent.complete(resultCount);
    } else {
      loop.schedule(
          BATCH_INTERVAL_NANOS, () -> sendFailingBatch(caller, tier, remainingCount - 1, sent));
    }
  }

  /**
   * Sends more requests than one read takes, and stalls the loop before they are read.
   *
   * @return the number of replies so far that were not refusals, once all of these have ended
   */
  CompletableFuture<Integer> sendBacklog(Caller caller, Tier tier, int requestCount) {
    overloadStartCount = receivedCount + CONCURRENCY;
    CompletableFuture<?>[] calls = new CompletableFuture<?>[requestCount];
    Arrays.setAll(calls, index -> sendOverloadRequest(caller, tier));
    // The JIT compiles a lambda that has never run as a trap, which discards all of its callers.
    ReplyHandler ignoringHandler = ReplyHandler.of(reply -> {}, failure -> {});
    ignoringHandler.failLater(loop, CallFailure.NOT_SENT);
    LockSupport.parkNanos(STALL_NANOS);
    return CompletableFuture.allOf(calls).thenApply(ended -> resultCount);
  }

  /** Some are retries, and some time out within a stall. */
  private CompletableFuture<?> sendOverloadRequest(Caller caller, Tier tier) {
    CompletableFuture<Object> call = new CompletableFuture<>();
    caller.call(
        createRequest(tier, ++sentCount % allKeyCount),
        sentCount % 3 == 2 ? RequestContext.DEFAULT.asRetry() : RequestContext.DEFAULT,
        sentCount % 5 == 1 ? STALL_NANOS / 2 : SHORT_TIMEOUT_NANOS,
        ReplyHandler.of(
            reply -> {
              resultCount += reply instanceof Refusal ? 0 : 1;
              call.complete(reply);
            },
            call::complete));
    return call;
  }

  /** Returns the backlog to report, so that the node refuses some requests of the backlog. */
  long getBacklogNanos() {
    return receivedCount >= overloadStartCount ? TIMEOUT_NANOS : 0;
  }

  private void sendRequest(Caller caller, Tier tier) {
    if (++sentCount > REQUEST_COUNT || completion.isDone()) {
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
                cache.send(new Fill(key, miss.token(), sold, 0, 0, TIMEOUT_NANOS));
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
