package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotProgress;
import io.microraft.RaftEndpoint;
import io.microraft.model.impl.message.DefaultAppendEntriesRequestOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotRequestOrBuilder;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sends a follower only the bookings that its ledger lacks. They travel on MicroRaft's snapshot
 * requests and responses, and MicroRaft gets the snapshot's chunk once the ledger is long enough.
 * Each batch is saved, so progress survives timeouts, newer snapshots, elections and restarts.
 */
final class SnapshotTransfer {
  private final DataDirectory directory;
  private final BookingLedger ledger;
  private final RaftGroupMembersView membersView;

  /** The ledger length of each follower that has reported one since the last offer to it. */
  private final Map<RaftEndpoint, Integer> reportedCounts = new HashMap<>();

  SnapshotTransfer(DataDirectory directory, RaftGroupMembersView membersView) {
    this.directory = directory;
    this.ledger = directory.getLedger();
    this.membersView = membersView;
  }

  SnapshotOffer createOffer(
      RaftEndpoint follower,
      InstallSnapshotRequest request,
      boolean hasQuorum,
      int maxBookingCount) {
    Snapshot snapshot = directory.getLog().getSnapshot();
    Integer reportedCount = maxBookingCount > 0 ? reportedCounts.remove(follower) : null;
    int firstIndex = reportedCount == null ? snapshot.bookingCount() : reportedCount;
    int endIndex = Math.min(snapshot.bookingCount(), firstIndex + maxBookingCount);
    return new SnapshotOffer(
        Member.getReplica(request.getSender()),
        request.getTerm(),
        hasQuorum,
        request.getFlowControlSequenceNumber(),
        snapshot,
        directory.getLog().getGenerations(),
        firstIndex,
        IntStream.range(firstIndex, endIndex).mapToObj(ledger::getBooking).toList());
  }

  SnapshotProgress createProgress(InstallSnapshotResponse response) {
    return new SnapshotProgress(response, ledger.countBookings());
  }

  void recordProgress(SnapshotProgress progress) {
    reportedCounts.put(progress.response().getSender(), progress.bookingCount());
  }

  /** Saves the offered bookings, and returns the request that MicroRaft must handle. */
  RaftMessage acceptOffer(SnapshotOffer offer, long commitIndex) throws IOException {
    LogPosition position = offer.snapshot().position();
    if (position.index() < commitIndex) {
      return createEmptyAppend(offer);
    }
    // Bookings are committed, so they are valid whatever the sender's term.
    int knownCount = ledger.countBookings() - offer.firstIndex();
    if (knownCount >= 0 && knownCount < offer.bookings().size()) {
      offer.bookings().stream().skip(knownCount).forEach(ledger::appendBooking);
      directory.saveLedger();
    }
    boolean complete = ledger.countBookings() >= offer.snapshot().bookingCount();
    Member leader = new Member(offer.sender());
    return new DefaultInstallSnapshotRequestOrBuilder()
        .setGroupId(Member.GROUP_ID)
        .setSender(leader)
        .setSenderLeader(true)
        .setTerm(offer.term())
        .setSnapshotTerm(position.term())
        .setSnapshotIndex(position.index())
        .setTotalSnapshotChunkCount(1)
        .setSnapshotChunk(
            complete ? RaftStoreAdapter.createChunk(offer.snapshot(), membersView) : null)
        .setSnapshottedMembers(List.of(leader))
        .setGroupMembersView(membersView)
        .setFlowControlSequenceNumber(offer.flowControlSequenceNumber())
        .build();
  }

  /**
   * MicroRaft ignores a snapshot below its commit index, so the leader would offer it forever. To
   * this append it responds with its commit index.
   */
  private static RaftMessage createEmptyAppend(SnapshotOffer offer) {
    return new DefaultAppendEntriesRequestOrBuilder()
        .setGroupId(Member.GROUP_ID)
        .setSender(new Member(offer.sender()))
        .setTerm(offer.term())
        .setLogEntries(List.of())
        .setFlowControlSequenceNumber(offer.flowControlSequenceNumber())
        .build();
  }
}
