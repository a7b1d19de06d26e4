package dev.marisol.services.store.replication;

import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A relayed opening that does not name the incarnation which this replica accepts, and the replicas
 * that have since replied that they accept the opening's.
 *
 * <p>With five replicas, two of the three others suffice. Every gate of that member has two
 * witnesses among them, and a witness accepts no incarnation that opened earlier. So no gate with
 * this replica as a witness opened after the opening and before the probes. One that opens later
 * has this replica refuse the opening (see {@link Membership#refuseDuplicates}).
 */
final class UnconfirmedOpening {
  private final GateOpening opening;
  private final Set<Incarnation> confirmers = new HashSet<>();

  UnconfirmedOpening(GateOpening opening) {
    this.opening = opening;
  }

  GateOpening getOpening() {
    return opening;
  }

  /** A replica in its gate confirms nothing, since its acceptance may be provisional. */
  void recordReply(Member sender, ProbeReply reply) {
    if (!reply.isInGate() && reply.view().isCurrent(opening.incarnation())) {
      confirmers.add(new Incarnation(sender, reply.incarnation()));
    }
  }

  long countConfirmations(Predicate<Incarnation> isCurrent) {
    return confirmers.stream().filter(isCurrent).count();
  }
}
