package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets one replica of three be the only witness of another's start-up gate while the third is
 * stopped.
 *
 * <p>Once both find the third stopped, they supersede its incarnation. It then has no majority with
 * either, and its next gate needs this replica. So every majority includes this replica from then
 * on. Whatever the other had promised before is covered by the term and log position that it
 * reports afterward, which this replica must reach. A wrong suspicion only makes the third pass its
 * gate again.
 */
final class Exclusion {
  private final Members members;
  private final Membership membership;
  private @Nullable Incarnation excluded;

  /** The first round of probes that began after {@code excluded} was superseded here. */
  private long firstRound;

  /** The other replica's state after it had superseded the third too. */
  private @Nullable ProbeReply confirmation;

  Exclusion(Members members) {
    this.members = members;
    this.membership = members.getMembership();
  }

  /** Returns the member whose confirmation is missing, if the third is stopped. */
  List<Member> listMembersToProbe() {
    return members.getOthers().size() != 2 || findConfirmation() != null
        ? List.of()
        : members.getOthers().stream()
            .filter(member -> members.isStopped(members.getThird(member)))
            .toList();
  }

  /** Records the reply to a probe of {@code round}. {@code nextRound} has not begun. */
  void recordReply(Member member, ProbeReply reply, long round, long nextRound) {
    if (members.getOthers().size() != 2) {
      return;
    }
    Member third = members.getThird(member);
    Incarnation incarnation = membership.getAccepted(third);
    if (membership.isCurrent(incarnation)
        && members.isStopped(third)
        && (reply.stoppedReplicaMask() >> third.replica() & 1) != 0) {
      membership.supersedeIncarnation(incarnation);
    }
    if (!membership.isSuperseded(incarnation)) {
      return;
    }
    if (!incarnation.equals(excluded)) {
      excluded = incarnation;
      firstRound = nextRound;
      confirmation = null;
    } else if (confirmation == null
        && round >= firstRound
        && reply.recovered()
        && !reply.awaitsSuccessor()
        && reply
            .view()
            .findAccepted(third)
            .filter(reply.view().superseded()::contains)
            .isPresent()) {
      confirmation = reply;
      AwaitedReplicas.logExclusion(third, member);
    }
  }

  /** Returns whether a recovered replica in this state holds every promise of the shard. */
  boolean isSoleWitness(int term, LogPosition position) {
    ProbeReply reply = findConfirmation();
    return reply != null && reply.isCoveredBy(term, position);
  }

  /** An exclusion ends when this replica accepts the next incarnation. */
  private @Nullable ProbeReply findConfirmation() {
    return excluded != null && excluded.equals(membership.getAccepted(excluded.member()))
        ? confirmation
        : null;
  }
}
