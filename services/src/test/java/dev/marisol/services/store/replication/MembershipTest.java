package dev.marisol.services.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replica 0 of five accepts the id {@code 10 + replica} of each other, and hears of another id. */
class MembershipTest {
  private static final Incarnation OWN = createIncarnation(0, 10);
  private static final Incarnation ACCEPTED = createIncarnation(1, 11);
  private static final Incarnation RELAYED = createIncarnation(1, 21);
  private static final Incarnation OF_EARLIER_PROCESS = createIncarnation(0, 9);
  private static final GateOpening WITHOUT_PREDECESSOR =
      new GateOpening(RELAYED, List.of(createIncarnation(1, 31)), List.of(OWN));

  private final Membership membership = new Membership(OWN.member(), 0, 5);

  @BeforeEach
  void acceptOtherReplicas() {
    membership.beginIncarnation(OWN.id());
    IntStream.range(1, 5)
        .forEach(replica -> acceptInGate(createIncarnation(replica, 10 + replica)));
    membership.adoptViews(List.of());
  }

  @Test
  void acceptsRelayedSuccessor() {
    membership.acceptRelayedOpening(new GateOpening(RELAYED, List.of(ACCEPTED), List.of(OWN)));
    assertThat(membership.isCurrent(RELAYED)).isTrue();
    assertThat(membership.isSuperseded(ACCEPTED)).isTrue();
  }

  /** The shard may have restarted since that gate opened, and gone back to the predecessor. */
  @Test
  void refusesSuccessorThatOpenedBeforeThisProcess() {
    GateOpening opening = new GateOpening(RELAYED, List.of(ACCEPTED), List.of(OF_EARLIER_PROCESS));
    membership.acceptRelayedOpening(opening);
    assertThat(membership.isCurrent(ACCEPTED)).isTrue();
    assertThat(membership.listUnconfirmedOpenings()).isEmpty();

    MembershipView view =
        new MembershipView(
            List.of(), List.of(), opening.predecessors(), opening.acceptedAtOpening());
    assertThat(membership.tryAcceptReply(RELAYED.member(), createReply(RELAYED, false, view)))
        .isFalse();
  }

  @Test
  void acceptsOpeningWithoutPredecessorAfterTwoReplicasConfirmIt() {
    UnconfirmedOpening opening = relayOpeningWithoutPredecessor();
    confirmOpening(opening, 2);
    confirmOpening(opening, 2);
    assertThat(membership.isCurrent(ACCEPTED)).isTrue();
    confirmOpening(opening, 3);
    assertThat(membership.isCurrent(RELAYED)).isTrue();
    assertThat(membership.listUnconfirmedOpenings()).isEmpty();
  }

  @Test
  void countsNoReplicaThatIsInGateOrAcceptsAnotherIncarnation() {
    UnconfirmedOpening opening = relayOpeningWithoutPredecessor();
    confirmOpening(opening, 2);
    Incarnation third = createIncarnation(3, 13);
    membership.confirmOpening(
        opening, third.member(), createReply(third, true, createView(RELAYED)));
    membership.confirmOpening(
        opening, third.member(), createReply(third, false, createView(ACCEPTED)));
    assertThat(membership.isCurrent(ACCEPTED)).isTrue();
  }

  @Test
  void countsNoConfirmationOfSupersededReplica() {
    UnconfirmedOpening opening = relayOpeningWithoutPredecessor();
    confirmOpening(opening, 2);
    acceptInGate(createIncarnation(2, 22));
    confirmOpening(opening, 3);
    assertThat(membership.isCurrent(ACCEPTED)).isTrue();
  }

  @Test
  void countsNoReplyToProbeThatPrecedesLatestAcceptance() {
    UnconfirmedOpening opening = relayOpeningWithoutPredecessor();
    Incarnation latest = createIncarnation(1, 41);
    acceptInGate(latest);
    membership.acceptRelayedOpening(WITHOUT_PREDECESSOR);
    IntStream.of(2, 3).forEach(replica -> confirmOpening(opening, replica));
    assertThat(membership.isCurrent(latest)).isTrue();
  }

  @Test
  void refusesIncarnationThatGateNamesDuringConfirmation() {
    UnconfirmedOpening opening = relayOpeningWithoutPredecessor();
    membership.refuseDuplicates(ACCEPTED, List.of(RELAYED.id()));
    IntStream.of(2, 3).forEach(replica -> confirmOpening(opening, replica));
    assertThat(membership.isCurrent(ACCEPTED)).isTrue();
    assertThat(
            membership.tryAcceptReply(RELAYED.member(), createReply(RELAYED, true, createView())))
        .isFalse();
  }

  /** A replica that cannot write begins an incarnation every second. */
  @Test
  void namesSupersededDuplicateAfterManyOwnIncarnations() {
    membership.supersedeIncarnation(OF_EARLIER_PROCESS);
    for (long id = 100; id < 200; id++) {
      membership.supersedeIncarnation(membership.getOwnIncarnation());
      membership.beginIncarnation(id);
    }
    assertThat(membership.listSupersededDuplicates()).containsExactly(OF_EARLIER_PROCESS.id());
  }

  private UnconfirmedOpening relayOpeningWithoutPredecessor() {
    membership.acceptRelayedOpening(WITHOUT_PREDECESSOR);
    assertThat(membership.listUnconfirmedOpenings()).hasSize(1);
    return membership.listUnconfirmedOpenings().get(0);
  }

  private void confirmOpening(UnconfirmedOpening opening, int replica) {
    Incarnation sender = createIncarnation(replica, 10 + replica);
    membership.confirmOpening(
        opening, sender.member(), createReply(sender, false, createView(RELAYED)));
  }

  private void acceptInGate(Incarnation sender) {
    assertThat(membership.tryAcceptReply(sender.member(), createReply(sender, true, createView())))
        .isTrue();
  }

  private static MembershipView createView(Incarnation... accepted) {
    return new MembershipView(List.of(accepted), List.of(), List.of(), List.of());
  }

  private static ProbeReply createReply(Incarnation sender, boolean isInGate, MembershipView view) {
    List<Long> ids = new ArrayList<>(Collections.nCopies(5, IncarnationVector.NONE));
    ids.set(sender.member().replica(), sender.id());
    return new ProbeReply(
        new IncarnationVector(sender.member().replica(), ids),
        0,
        new History(List.of(), LogPosition.EMPTY, LogPosition.EMPTY, 0, false, Map.of()),
        !isInGate,
        0,
        isInGate ? -1 : 0,
        0,
        false,
        false,
        0,
        Generations.ORIGINAL,
        view);
  }

  private static Incarnation createIncarnation(int replica, long id) {
    return new Incarnation(new Member(replica), id);
  }
}
