package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.LedgerPage;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLedger;
import dev.marisol.services.store.disk.LedgerBackup;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.LedgerDigest;
import dev.marisol.services.store.ledger.SavedBooking;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the ledger of a running shard, with every booking that was acknowledged before the first
 * attempt. Confined to the event loop of its callers.
 *
 * <p>One linearizable poll fixes the length to copy. A deposed leader cannot answer it. The ledger
 * of every replica is a prefix of one sequence, so the pages can then come from any replica that
 * has them, with or without a leader. Hashes tie each page to the earlier ones, and the last one to
 * the poll.
 */
public final class LedgerDownload {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** A page has at most 202 KiB, so that a replica's other requests wait for it only briefly. */
  private static final int MAX_PAGE_BOOKINGS = 2048;

  private final LedgerBackup destination;

  /** The reply to the poll, or null until a leader has answered. */
  private @Nullable Changes end;

  private LedgerDigest digest = LedgerDigest.EMPTY;

  /** Creates the file of {@code destination}. */
  public LedgerDownload(LedgerBackup destination) throws IOException {
    this.destination = destination;
    destination.createFile();
  }

  /** Returns the reply of a replica that has {@code ledger}. */
  static Message answerRead(BookingLedger ledger, ReadLedger read) {
    int endIndex = Math.min(read.endIndex(), ledger.countBookings());
    if (read.firstIndex() < 0 || read.firstIndex() >= endIndex) {
      return Refusal.UNAVAILABLE;
    }
    int pageEndIndex =
        read.firstIndex() + Math.min(endIndex - read.firstIndex(), MAX_PAGE_BOOKINGS);
    ByteBuf output = Unpooled.buffer();
    for (int index = read.firstIndex(); index < pageEndIndex; index++) {
      BookingFormat.writeBooking(ledger.getBooking(index), output);
    }
    return new LedgerPage(output.nioBuffer(), ledger.getPrefixHash(pageEndIndex));
  }

  /** Returns the digest of the bookings that are saved so far. */
  public LedgerDigest getDigest() {
    return digest;
  }

  /**
   * Continues the copy from each of {@code replicas} in turn, and completes with whether it is
   * finished. It fails with an {@link IOException} if the file cannot be written, or if the shard's
   * ledger is no longer the one that the copy began with.
   */
  public CompletableFuture<Boolean> tryFinish(List<? extends Caller> replicas) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    if (end == null) {
      pollLeader(replicas, result);
    } else {
      requestPage(new ArrayDeque<>(replicas), end, result);
    }
    return result;
  }

  /**
   * Polls every replica at once. Followers refuse sooner than the leader answers, so the order of
   * the replies spares the leader, and puts slow and silent replicas last.
   */
  private void pollLeader(List<? extends Caller> replicas, CompletableFuture<Boolean> result) {
    Set<Caller> sources = new LinkedHashSet<>();
    Set<Caller> pendingReplicas = new LinkedHashSet<>(replicas);
    for (Caller replica : replicas) {
      var unused =
          callReplica(replica, new PollChanges(PollChanges.LATEST))
              .thenAccept(
                  reply -> {
                    pendingReplicas.remove(replica);
                    if (end != null) {
                      return;
                    }
                    sources.add(replica);
                    if (reply instanceof Changes changes) {
                      end = changes;
                      sources.addAll(pendingReplicas);
                      requestPage(new ArrayDeque<>(sources), changes, result);
                    } else if (pendingReplicas.isEmpty()) {
                      result.complete(false);
                    }
                  });
    }
  }

  /** Only one page is requested at a time, which bounds the share of a replica's event loop. */
  private void requestPage(Queue<Caller> sources, Changes end, CompletableFuture<Boolean> result) {
    if (digest.bookingCount() == end.getEndVersion()) {
      if (digest.salesHash() == end.endHash()) {
        result.complete(true);
      } else {
        result.completeExceptionally(createChangeError());
      }
    } else if (sources.isEmpty()) {
      result.complete(false);
    } else {
      var unused =
          callReplica(
                  sources.element(),
                  new ReadLedger(digest.bookingCount(), Math.toIntExact(end.getEndVersion())))
              .thenAccept(
                  reply -> {
                    try {
                      if (reply instanceof LedgerPage page) {
                        savePage(page);
                      } else {
                        sources.remove();
                      }
                      requestPage(sources, end, result);
                    } catch (IOException | RuntimeException failure) {
                      result.completeExceptionally(failure);
                    }
                  });
    }
  }

  private void savePage(LedgerPage page) throws IOException {
    List<SavedBooking> bookings = new ArrayList<>();
    LedgerDigest extended = digest;
    for (ByteBuf input = Unpooled.wrappedBuffer(page.bookings()); input.isReadable(); ) {
      SavedBooking booking = BookingFormat.readBooking(input);
      bookings.add(booking);
      extended = extended.addBooking(booking);
    }
    if (extended.hash() != page.endHash()) {
      throw createChangeError();
    }
    destination.appendBookings(bookings);
    digest = extended;
  }

  /** Completes with the reply, or with the reason why there is none. */
  private static CompletableFuture<Object> callReplica(Caller replica, Message request) {
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    replica.call(
        request,
        RequestContext.DEFAULT,
        CALL_TIMEOUT_NANOS,
        ReplyHandler.of(outcome::complete, outcome::complete));
    return outcome;
  }

  private static IOException createChangeError() {
    return new IOException("its bookings were replaced during the backup, as by a restore");
  }
}
