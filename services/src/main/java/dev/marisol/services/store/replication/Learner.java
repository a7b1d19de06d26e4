package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.ReplicationMessage.CopyBatch;
import dev.marisol.services.store.replication.ReplicationMessage.CopyReply;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A new generation of a member, until it learns that its shard has committed that generation. It
 * takes no part in Raft, and no replica needs its address.
 *
 * <p>It copies the committed bookings from another member, if possible a follower, which then has
 * the leader admit it (see {@link Replacements}). Its directory then looks like that of a member
 * that was stopped a moment ago, and it passes the start-up gate like one.
 *
 * <p>The copy is paced in two ways. A {@link CatchUpWindow} bounds how long one batch occupies the
 * source's link, and the learner then waits for as long as the round trip took. So the copy uses at
 * most half of the time of the source's replication loop and link.
 */
final class Learner {
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Bounds the work that a crash of the learner repeats, and the number of its syncs. */
  private static final int MAX_UNSAVED_BOOKINGS = 16_384;

  private final ReplicaContext context;
  private final DataDirectory directory;
  private final Membership membership;
  private final long incarnation;
  private final Consumer<IOException> onWriteFailure;
  private final List<Member> sources;
  private final CatchUpWindow window = new CatchUpWindow();

  /**
   * The sources that have reported a later generation of this member. A minority of them could lose
   * their disks, and the shard may then know only of this generation, and need it to start.
   */
  private final Set<Member> overtakenSources = new HashSet<>();

  private Member source;
  private boolean hasAvoidedLeader;
  private boolean hasRewrittenFiles;
  private boolean isCaughtUp;
  private boolean isRequestPending;
  private DirectoryConflict conflict = DirectoryConflict.NONE;

  /** The learner sends and writes nothing more once it has called {@code onWriteFailure}. */
  Learner(ReplicaContext context, DataDirectory directory, Consumer<IOException> onWriteFailure) {
    this.incarnation = context.createIncarnation();
    this.context = context;
    this.directory = directory;
    this.membership = context.members().getMembership();
    this.onWriteFailure = onWriteFailure;
    this.sources = List.copyOf(context.members().getOthers());
    this.source = sources.get(0);
  }

  /** Returns the id of the incarnation that follows this learner. See {@link Succession}. */
  long getIncarnation() {
    return incarnation;
  }

  /** Returns what the last comparison with a source's history found. */
  DirectoryConflict getConflict() {
    return conflict;
  }

  /** Sends a request, unless one is on its way or scheduled. */
  void onTick() {
    if (!isRequestPending) {
      sendRequest();
    }
  }

  private void sendRequest() {
    isRequestPending = true;
    long sentNanos = context.loop().nanoTime();
    CopyRequest request =
        new CopyRequest(
            new Replacement(context.identity().replica(), membership.getOwnGeneration()),
            incarnation,
            directory.getLedger().countBookings(),
            window.getSize(),
            List.copyOf(directory.readHistory(List.of()).listCheckpoints()),
            isCaughtUp);
    context
        .members()
        .requestCopy(
            source,
            request,
            REQUEST_TIMEOUT_NANOS,
            reply -> handleReply(reply, sentNanos),
            this::retryWithNextSource);
  }

  private void handleReply(CopyReply reply, long sentNanos) {
    // A longer time is a pause of this process.
    long roundTripNanos = Math.min(REQUEST_TIMEOUT_NANOS, context.loop().nanoTime() - sentNanos);
    int committedGeneration = reply.generations().getGeneration(context.identity().replica());
    CopyBatch batch = reply.batch();
    try {
      // A reply without a batch may come from a foreign directory, which must retire no machine.
      boolean isOvertaken = committedGeneration > membership.getOwnGeneration() && batch != null;
      if (isOvertaken) {
        overtakenSources.add(source);
      }
      if (committedGeneration == membership.getOwnGeneration()
          || (isOvertaken && overtakenSources.size() >= context.identity().getMajority())) {
        finishCopy(reply);
      } else if (isOvertaken || batch == null || !isUsable(batch)) {
        retryWithNextSource();
      } else {
        saveBatch(batch);
        window.recordRoundTrip(batch.bookings().size(), roundTripNanos, 0);
        // The time that saving took counts toward the wait, since the source was idle meanwhile.
        long elapsedNanos = context.loop().nanoTime() - sentNanos;
        scheduleNextRequest(batch, Math.max(0, 2 * roundTripNanos - elapsedNanos));
      }
    } catch (IOException failure) {
      onWriteFailure.accept(failure);
    }
  }

  /**
   * Saves the generations, since the source may lose them before any other replica has them. A
   * member whose disk is old, empty or foreign also starts as a learner, and gets here with its
   * first reply. Its files stay unchanged unless they match the source's history.
   */
  private void finishCopy(CopyReply reply) throws IOException {
    int committedGeneration = reply.generations().getGeneration(context.identity().replica());
    if (committedGeneration == membership.getOwnGeneration()) {
      if (reply.batch() != null && isUsable(reply.batch())) {
        saveBatch(reply.batch());
      }
      if (hasRewrittenFiles) {
        directory.getLog().addGenerations(reply.generations());
        directory.getLog().sync();
      }
    }
    membership.learnGenerations(reply.generations());
  }

  /** Returns whether the source has this shard's history, and all that the directory holds. */
  private boolean isUsable(CopyBatch batch) {
    History history = directory.readHistory(batch.history().listCheckpoints());
    if (history.contradicts(batch.history())) {
      conflict =
          history.hasOtherOrigin(batch.history())
              ? DirectoryConflict.OTHER_CHAIN
              : DirectoryConflict.DIVERGED;
      return false;
    }
    conflict = DirectoryConflict.NONE;
    return batch.snapshot().position().index()
        >= Math.max(history.appliedIndex(), directory.getDiscardedIndex());
  }

  private void saveBatch(CopyBatch batch) throws IOException {
    RaftLogFile log = directory.getLog();
    BookingLedger ledger = directory.getLedger();
    LogPosition position = batch.snapshot().position();
    if (!hasRewrittenFiles) {
      directory.rewriteFiles(log.getTerm(), position);
      hasRewrittenFiles = true;
    }
    batch.bookings().forEach(ledger::appendBooking);
    if (hasBookingsOf(batch.snapshot()) && log.getSnapshot().position().isBehind(position)) {
      log.setTerm(Math.max(log.getTerm(), position.term()), context.identity().replica());
      directory.saveSnapshot(position, batch.snapshot().termStarts());
    } else if (directory.countUnsavedBookings() >= MAX_UNSAVED_BOOKINGS) {
      directory.saveLedger();
    }
  }

  /** Leaves the leader once, for a follower. A source without a leader cannot have it admitted. */
  private void scheduleNextRequest(CopyBatch batch, long waitNanos) {
    isCaughtUp = hasBookingsOf(batch.snapshot());
    if (isCaughtUp && batch.leaderReplica() == StoreMessage.NO_LEADER) {
      selectNextSource();
    } else if (!isCaughtUp && batch.leaderReplica() == source.replica() && !hasAvoidedLeader) {
      hasAvoidedLeader = true;
      selectNextSource();
    }
    long delayNanos = isCaughtUp ? Math.max(waitNanos, ReplicaTiming.TICK_NANOS) : waitNanos;
    context.loop().schedule(delayNanos, this::sendRequest);
  }

  private boolean hasBookingsOf(Snapshot snapshot) {
    return directory.getLedger().countBookings() >= snapshot.bookingCount();
  }

  private void retryWithNextSource() {
    selectNextSource();
    isCaughtUp = false;
    isRequestPending = false;
  }

  private void selectNextSource() {
    source = sources.get((sources.indexOf(source) + 1) % sources.size());
    window.reset();
  }
}
