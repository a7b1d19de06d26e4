package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.disk.TermStart;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.ReplicationMessage.AdmitLearner;
import dev.marisol.services.store.replication.ReplicationMessage.CopyBatch;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A running replica's part in replacing the machine of a member: it serves a {@link Learner}, and
 * as the leader it admits one that has caught up, with one {@link Replacement} entry.
 *
 * <p>The number of members and the size of a majority never change. These rules keep the old and
 * the new machine out of two different majorities, and {@code replacement.pml} fails without any of
 * them:
 *
 * <ol>
 *   <li>The old machine never stores the entry, and its vote does not count for a candidate that
 *       holds it. So a majority of the other members commits the entry, and they then hold all that
 *       the old machine has promised.
 *   <li>The new machine enters its start-up gate only once the entry is committed.
 *   <li>The witnesses of that gate learn and save its generation, and all earlier ones, even if
 *       they are in their own gates. From then on they refuse the old machine, and every later gate
 *       inherits that (see {@link Membership}).
 * </ol>
 *
 * <p>If the old machine runs, the loss of another member must not stop the shard. Before the commit
 * the leader withdraws the entry, and afterwards it witnesses the new machine by {@link
 * Succession}.
 */
final class Replacements {
  private final RaftNodeImpl node;
  private final ReplicaContext context;
  private final DataDirectory directory;
  private final Followers followers;
  private final LeadershipTransfer transfer;
  private final Proposals proposals;
  private boolean isProposalPending;

  /** The last admission that this replica has proposed, and the term in which it did. */
  private @Nullable AdmitLearner proposedAdmission;

  private int proposalTerm;

  /** For how long that admission has lacked a majority of the other members. */
  private int blockedTicks;

  Replacements(
      RaftNodeImpl node,
      ReplicaContext context,
      DataDirectory directory,
      Followers followers,
      LeadershipTransfer transfer,
      Proposals proposals) {
    this.node = node;
    this.context = context;
    this.directory = directory;
    this.followers = followers;
    this.transfer = transfer;
    this.proposals = proposals;
  }

  /**
   * Returns the next bookings for the sender of {@code request}, and has the leader admit it if it
   * has caught up. The learner itself has no address for a leader that it is to replace. Returns
   * null while the ledger is ahead of {@code commitIndex}.
   */
  @Nullable CopyBatch serveLearner(CopyRequest request, long commitIndex, ReplicaStatus status) {
    BookingLedger ledger = directory.getLedger();
    List<TermStart> termStarts = directory.getLog().listTermStarts(commitIndex);
    if (termStarts.isEmpty() || ledger.getLastLogIndex() > commitIndex) {
      return null;
    }
    int bookingCount = ledger.countBookings();
    int firstIndex = Math.min(request.firstIndex(), bookingCount);
    int endIndex = Math.min(bookingCount, firstIndex + request.maxBookingCount());
    AdmitLearner admission =
        new AdmitLearner(request.replacement(), request.incarnation(), firstIndex);
    if (request.isCaughtUp() && status.leader() != null) {
      admitLearner(admission);
    } else if (request.isCaughtUp() && status.leaderReplica() != StoreMessage.NO_LEADER) {
      context.members().send(new Member(status.leaderReplica()), admission);
    }
    return new CopyBatch(
        status.leaderReplica(),
        directory.readHistory(request.checkpoints()),
        new Snapshot(
            new LogPosition(termStarts.get(termStarts.size() - 1).term(), commitIndex),
            bookingCount,
            termStarts),
        IntStream.range(firstIndex, endIndex).mapToObj(ledger::getBooking).toList());
  }

  /**
   * Called on a serving leader. No later entry can commit before this one, and the old machine
   * cannot help to commit it. So it is proposed only while a majority of the other members
   * responds, and one at a time.
   */
  void admitLearner(AdmitLearner admission) {
    Replacement replacement = admission.replacement();
    // The learner may have caught up with a follower that lags.
    int missingCount = directory.getLedger().countBookings() - admission.bookingCount();
    int replica = replacement.replica();
    Generations committed = context.members().getMembership().getGenerations();
    List<Member> helpers =
        context.members().getOthers().stream()
            .filter(member -> member.replica() != replica && followers.isCaughtUp(member))
            .toList();
    boolean isOwnMember = replica == context.identity().replica();
    if (isProposalPending
        || transfer.isInProgress()
        || missingCount > ReplicationCodec.MAX_BATCH_SIZE
        || replica >= context.identity().replicaCount()
        || replacement.generation() <= committed.getGeneration(replica)
        || helpers.size() + (isOwnMember ? 0 : 1) < context.identity().getMajority()
        || directory.getLog().findLoggedGenerations().isAheadOf(committed)) {
      return;
    }
    if (isOwnMember) {
      transfer.beginTransfer(helpers.get(0));
    } else {
      isProposalPending = true;
      proposedAdmission = admission;
      proposalTerm = node.state().term();
      proposals.proposeOperation(replacement, result -> isProposalPending = false);
    }
  }

  /**
   * Returns the learner that this leader of three may witness alone. Called as {@code replacement}
   * is applied, before its generation retires the old machine.
   */
  Optional<Incarnation> findSuccessor(Replacement replacement) {
    return findUncommittedAdmission()
        .filter(admission -> admission.replacement().equals(replacement))
        .filter(admission -> context.identity().replicaCount() == 3)
        .map(
            admission ->
                new Incarnation(new Member(replacement.replica()), admission.incarnation()));
  }

  /** Withdraws a move that has lost its majority. {@code extraTicks} allows for slow disks. */
  void onTick(int extraTicks) {
    Optional<Replacement> blocked =
        findUncommittedAdmission().map(AdmitLearner::replacement).filter(this::isBlocked);
    blockedTicks = blocked.isPresent() ? blockedTicks + 1 : 0;
    if (blockedTicks > extraTicks) {
      withdrawEntry(blocked.orElseThrow());
    }
  }

  /**
   * Returns the admission of this leader's present term, while the old machine is still current.
   */
  private Optional<AdmitLearner> findUncommittedAdmission() {
    Membership membership = context.members().getMembership();
    return Optional.ofNullable(proposedAdmission)
        .filter(admission -> followers.isLeading() && node.state().term() == proposalTerm)
        .filter(
            admission -> {
              Incarnation accepted =
                  membership.getAccepted(new Member(admission.replacement().replica()));
              return membership.isCurrent(accepted)
                  && accepted.getGeneration() < admission.replacement().generation();
            });
  }

  private boolean isBlocked(Replacement replacement) {
    long helperCount =
        context.members().getOthers().stream()
            .filter(member -> member.replica() != replacement.replica())
            .filter(followers::isResponding)
            .count();
    return helperCount + 1 < context.identity().getMajority();
  }

  /**
   * Leaves the term, and drops the log from {@code replacement} on, so that the old machine can
   * vote and acknowledge again. Only this leader could commit those entries in its term, and it has
   * not. A later leader that holds them needs new acknowledgements.
   */
  private void withdrawEntry(Replacement replacement) {
    RaftState state = node.state();
    directory.getLog().getEntries().stream()
        .filter(entry -> entry.getIndex() > state.commitIndex() && entry.getTerm() == proposalTerm)
        .filter(entry -> entry.getOperation().equals(replacement))
        .findFirst()
        .ifPresent(
            entry -> {
              node.toFollower(proposalTerm + 1);
              state.invalidateFuturesFrom(entry.getIndex(), new IndeterminateStateException());
              state.log().truncateEntriesFrom(entry.getIndex());
              directory.getLog().dropEntriesAfter(entry.getIndex() - 1);
            });
  }
}
