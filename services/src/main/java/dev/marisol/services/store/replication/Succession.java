package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leader that has moved a running member of three be the only witness of its successor's
 * gate. Otherwise the loss of the third member would stop the shard until that gate has opened.
 *
 * <p>Once the third has saved the new generation, both refuse the old machine, so every majority
 * includes this replica or the successor. These rules keep it so, and {@code replacement.pml}
 * checks them:
 *
 * <ul>
 *   <li>Only the process that asked for the admission is witnessed, in its first incarnation. It
 *       was a learner until the commit, so it has promised nothing, and accepted nobody.
 *   <li>No other incarnation of the member may have been accepted here before it.
 *   <li>The third must not be the only witness of another machine of this replica's member. So this
 *       replica has excluded nobody, and confirms no {@link Exclusion} while it waits.
 * </ul>
 */
final class Succession {
  /** A successor that has not appeared by then must not delay an exclusion any longer. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Membership membership;
  private final LongSupplier nanoClock;
  private final Incarnation predecessor;
  private final Incarnation successor;
  private final Member third;
  private final long startNanos;

  /** A reply of the third member that shows that it has saved the successor's generation. */
  private @Nullable ProbeReply confirmation;

  private boolean hasEnded;

  /** Must be created as the replacement commits, while its old machine is still current. */
  Succession(Members members, LongSupplier nanoClock, Incarnation successor) {
    this.nanoClock = nanoClock;
    this.successor = successor;
    membership = members.getMembership();
    predecessor = membership.getAccepted(successor.member());
    third = members.getThird(successor.member());
    startNanos = nanoClock.getAsLong();
  }

  /** Returns the third member while its confirmation is missing. */
  List<Member> listMembersToProbe() {
    return confirmation == null && isInProgress() ? List.of(third) : List.of();
  }

  void recordReply(Member member, ProbeReply reply) {
    if (confirmation == null
        && member.equals(third)
        && reply.recovered()
        && !reply.isSoleWitness()
        && reply.view().isCurrent(membership.getOwnIncarnation())
        && reply.generations().getGeneration(successor.member().replica())
            >= successor.getGeneration()) {
      confirmation = reply;
    }
  }

  /** Returns whether this replica has yet to accept the successor, and may still witness it. */
  boolean awaitsSuccessor() {
    return isInProgress() && !membership.isCurrent(successor);
  }

  /** Returns whether a recovered replica in this state may alone open the gate of {@code asker}. */
  boolean isSoleWitness(long asker, int term, LogPosition position) {
    return asker == successor.id()
        && isInProgress()
        && membership.isCurrent(successor)
        && confirmation != null
        && confirmation.isCoveredBy(term, position);
  }

  private boolean isInProgress() {
    Member member = successor.member();
    hasEnded |=
        membership.getAccepted(member).equals(predecessor)
            ? nanoClock.getAsLong() - startNanos >= TIMEOUT_NANOS
            : !membership.isCurrent(successor)
                || !membership.getPreviouslyAccepted(member).equals(predecessor);
    return !hasEnded;
  }
}
