package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which incarnation is each member. Two machines may run as one member, and if different
 * replicas took part in Raft with each, there would be two majorities.
 *
 * <p>A replica accepts an incarnation that replies at the member's address from its start-up gate.
 * That supersedes the previous one for good. A gate opens only once a majority has accepted it (see
 * {@link StartupGate}), so every earlier incarnation has then lost its majority, as all replicas of
 * a majority must accept each other (see {@link Quorum}). With five replicas, a witness of the gate
 * may not have seen an earlier one, so the gate's probes name those that the others have
 * superseded.
 *
 * <p>An incarnation that has passed its gate without this replica may be an earlier one, which no
 * running process remembers. So it is accepted only if its gate knew of this process and of the
 * accepted incarnation as superseded, or provisionally by a process that knows none and whose own
 * gate compares views. An {@link UnconfirmedOpening} can make up for the accepted incarnation. Any
 * other must start over. None of this needs a disk.
 *
 * <p>Every incarnation of a machine is superseded once a later generation of its member is known to
 * be committed (see {@link Replacements}). The replica saves the generations, so that is permanent.
 */
final class Membership {
  private static final int MAX_SHARED_INCARNATIONS_PER_MEMBER = 8;

  private static final long NONE = IncarnationVector.NONE;

  private final Member self;
  private final int ownGeneration;
  private final long[] acceptedIds;
  private final long[] previouslyAcceptedIds;
  private volatile Generations generations = Generations.ORIGINAL;
  private volatile boolean hasSuccessor;

  /** As {@code acceptedIds}, with the own id, and {@link #NONE} for a superseded incarnation. */
  private volatile IncarnationVector vector;

  /** For each provisionally accepted incarnation, its predecessors. */
  private final Map<Member, List<Incarnation>> provisionalPredecessors = new HashMap<>();

  /** Of the latest incarnation of each member that has replied after its gate opened. */
  private final Map<Member, GateOpening> openings = new HashMap<>();

  /** Each is removed when another incarnation of its member is accepted. */
  private final Map<Member, UnconfirmedOpening> unconfirmedOpenings = new LinkedHashMap<>();

  private final RecentIncarnations superseded = new RecentIncarnations();

  /** From the probes of gates. Views omit them, as they would evict more recent incarnations. */
  private final RecentIncarnations reportedByGates = new RecentIncarnations();

  private final RecentIncarnations ownIncarnations = new RecentIncarnations();
  private Incarnation ownIncarnation;
  private List<Incarnation> acceptedAtOpening = List.of();
  private List<Incarnation> ownPredecessors = List.of();

  Membership(Member self, int ownGeneration, int replicaCount) {
    this.self = self;
    this.ownGeneration = Generations.requireValid(ownGeneration);
    this.acceptedIds = new long[replicaCount];
    this.previouslyAcceptedIds = new long[replicaCount];
    this.vector = new IncarnationVector(self.replica(), Collections.nCopies(replicaCount, NONE));
    this.ownIncarnation = new Incarnation(self, NONE);
  }

  int getOwnGeneration() {
    return ownGeneration;
  }

  /** Returns the generations that are known to be committed. Thread-safe. */
  Generations getGenerations() {
    return generations;
  }

  /** Thread-safe. */
  ReplicaPhase getPhase() {
    if (hasSuccessor) {
      return ReplicaPhase.RETIRED;
    }
    return isAdmitted() ? ReplicaPhase.MEMBER : ReplicaPhase.LEARNER;
  }

  /** Returns whether the own generation is known to be committed. Thread-safe. */
  boolean isAdmitted() {
    return generations.getGeneration(self.replica()) == ownGeneration;
  }

  /**
   * Supersedes the accepted incarnations of the machines that {@code committed} retires.
   *
   * <p>A machine only notes its own retirement, and runs on. The one replica that knew of the
   * commit may lose its disk before the successor has heard of it, and the gates then need this
   * machine.
   */
  void learnGenerations(Generations committed) {
    if (committed.getGeneration(self.replica()) > ownGeneration) {
      hasSuccessor = true;
    } else if (committed.isAheadOf(generations)) {
      generations = generations.mergeWith(committed);
      listAccepted().stream().filter(this::isRetired).forEach(this::supersedeIncarnation);
    }
  }

  boolean isRetired(Incarnation incarnation) {
    return incarnation.id() != NONE
        && incarnation.getGeneration() < generations.getGeneration(incarnation.member().replica());
  }

  Incarnation getOwnIncarnation() {
    return ownIncarnation;
  }

  /** Thread-safe. */
  IncarnationVector getVector() {
    return vector;
  }

  void beginIncarnation(long id) {
    setCurrentId(self, id);
    ownIncarnation = new Incarnation(self, id);
    ownIncarnations.addIncarnation(self, id);
    acceptedAtOpening = List.of();
    ownPredecessors = List.of();
  }

  /** Returns whether {@code incarnation} is accepted and not superseded. Thread-safe. */
  boolean isCurrent(Incarnation incarnation) {
    return !incarnation.member().equals(self)
        && vector.acceptsIncarnation(incarnation.member().replica(), incarnation.id());
  }

  List<Incarnation> listCurrent() {
    return listAccepted().stream().filter(this::isCurrent).toList();
  }

  Incarnation getAccepted(Member member) {
    return new Incarnation(member, acceptedIds[member.replica()]);
  }

  /** Returns the incarnation that was accepted just before {@link #getAccepted}. */
  Incarnation getPreviouslyAccepted(Member member) {
    return new Incarnation(member, previouslyAcceptedIds[member.replica()]);
  }

  boolean isSuperseded(Incarnation incarnation) {
    return isRetired(incarnation)
        || superseded.hasIncarnation(incarnation.member(), incarnation.id())
        || reportedByGates.hasIncarnation(incarnation.member(), incarnation.id());
  }

  void supersedeIncarnation(Incarnation incarnation) {
    superseded.addIncarnation(incarnation.member(), incarnation.id());
    if (isCurrent(incarnation)) {
      setCurrentId(incarnation.member(), NONE);
    }
  }

  /** Returns whether the sender of {@code reply}, at the address of {@code member}, is current. */
  boolean tryAcceptReply(Member member, ProbeReply reply) {
    Incarnation sender = new Incarnation(member, reply.incarnation());
    // A replica in its gate may have a foreign directory. Its generations count only if they begin
    // its own, which no directory decides.
    if (!reply.isInGate() || sender.getGeneration() > generations.getGeneration(member.replica())) {
      learnGenerations(reply.generations());
    }
    Incarnation previous = getAccepted(member);
    if (isSuperseded(sender)) {
      return false;
    }
    if (!sender.equals(previous)) {
      List<Incarnation> predecessors = reply.view().predecessors();
      if (reply.isInGate()) {
        provisionalPredecessors.remove(member);
      } else if (previous.id() == NONE) {
        provisionalPredecessors.put(member, predecessors);
      } else if (succeedsAcceptedIncarnation(GateOpening.of(member, reply))) {
        provisionalPredecessors.replace(member, predecessors);
      } else {
        return false;
      }
      acceptIncarnation(sender);
    }
    if (!reply.isInGate()) {
      openings.put(member, GateOpening.of(member, reply));
    }
    reply.view().superseded().forEach(this::supersedeIncarnation);
    reply.view().predecessors().forEach(this::supersedeIncarnation);
    return true;
  }

  /** Returns the openings to relay. With three replicas, no majority needs two followers. */
  List<GateOpening> listOpenings() {
    return acceptedIds.length <= 3
        ? List.of()
        : openings.values().stream().filter(opening -> isCurrent(opening.incarnation())).toList();
  }

  /**
   * Returns the superseded incarnations of this member's other processes, which may still run. With
   * three replicas, no majority has a replica that missed a gate.
   */
  List<Long> listSupersededDuplicates() {
    if (acceptedIds.length <= 3) {
      return List.of();
    }
    List<Long> ids =
        superseded
            .streamLatest(self, Integer.MAX_VALUE)
            .map(Incarnation::id)
            .filter(id -> !ownIncarnations.hasIncarnation(self, id))
            .toList();
    int maxCount = MAX_SHARED_INCARNATIONS_PER_MEMBER * acceptedIds.length;
    return ids.subList(Math.max(0, ids.size() - maxCount), ids.size());
  }

  /** Refuses the incarnations {@code ids} of the member of {@code sender}, if that is current. */
  void refuseDuplicates(Incarnation sender, List<Long> ids) {
    if (isCurrent(sender)) {
      ids.forEach(id -> reportedByGates.addIncarnation(sender.member(), id));
    }
  }

  /**
   * Accepts the incarnation of a relayed {@code opening} if its own reply would be accepted. If the
   * opening only fails to name the accepted incarnation, it awaits confirmation.
   */
  void acceptRelayedOpening(GateOpening opening) {
    Incarnation incarnation = opening.incarnation();
    Member member = incarnation.member();
    if (!listOthers().contains(member) || isSuperseded(incarnation) || isCurrent(incarnation)) {
      return;
    }
    if (succeedsAcceptedIncarnation(opening)) {
      acceptOpening(opening);
    } else if (getAccepted(member).id() != NONE && hasOpenedAfterThisProcess(opening)) {
      unconfirmedOpenings.merge(
          member,
          new UnconfirmedOpening(opening),
          (previous, latest) -> previous.getOpening().equals(opening) ? previous : latest);
    }
  }

  List<UnconfirmedOpening> listUnconfirmedOpenings() {
    return unconfirmedOpenings.values().stream()
        .filter(unconfirmed -> !isSuperseded(unconfirmed.getOpening().incarnation()))
        .toList();
  }

  /** {@code reply} must answer a probe that was sent after {@code unconfirmed} was listed. */
  void confirmOpening(UnconfirmedOpening unconfirmed, Member sender, ProbeReply reply) {
    if (listUnconfirmedOpenings().contains(unconfirmed)) {
      unconfirmed.recordReply(sender, reply);
      if (unconfirmed.countConfirmations(this::isCurrent) >= acceptedIds.length / 2) {
        acceptOpening(unconfirmed.getOpening());
      }
    }
  }

  /** Returns whether one of {@code views} would refuse the provisional {@code member}. */
  boolean isDisputed(Member member, Collection<MembershipView> views) {
    List<Incarnation> predecessors = provisionalPredecessors.get(member);
    return predecessors != null
        && streamAccepted(member, views)
            .anyMatch(other -> !other.equals(getAccepted(member)) && !predecessors.contains(other));
  }

  /**
   * Ends the provisional acceptances as the gate opens, and takes over from {@code views} the
   * members that have not replied. Where the views disagree, the member must start over.
   */
  void adoptViews(Collection<MembershipView> views) {
    for (Member member : listOthers()) {
      if (isDisputed(member, views)) {
        supersedeIncarnation(getAccepted(member));
      } else if (getAccepted(member).id() == NONE) {
        List<Incarnation> known = streamAccepted(member, views).distinct().toList();
        List<Incarnation> current = known.stream().filter(other -> !isSuperseded(other)).toList();
        if (current.size() == 1) {
          acceptIncarnation(current.get(0));
        } else {
          known.forEach(this::acceptIncarnation);
          known.forEach(this::supersedeIncarnation);
        }
      }
    }
    provisionalPredecessors.clear();
    acceptedAtOpening = listAccepted();
    ownPredecessors = superseded.streamLatest(self, MAX_SHARED_INCARNATIONS_PER_MEMBER).toList();
  }

  MembershipView createView() {
    List<Incarnation> accepted = listAccepted();
    Stream<Incarnation> latestSuperseded =
        listOthers().stream()
            .flatMap(member -> superseded.streamLatest(member, MAX_SHARED_INCARNATIONS_PER_MEMBER));
    return new MembershipView(
        accepted,
        Stream.concat(latestSuperseded, accepted.stream().filter(this::isSuperseded))
            .distinct()
            .toList(),
        ownPredecessors,
        acceptedAtOpening);
  }

  private boolean succeedsAcceptedIncarnation(GateOpening opening) {
    return opening.predecessors().contains(getAccepted(opening.incarnation().member()))
        && hasOpenedAfterThisProcess(opening);
  }

  /** Otherwise, the shard may since have gone back to the predecessor, and on from there. */
  private boolean hasOpenedAfterThisProcess(GateOpening opening) {
    return opening.acceptedAtOpening().stream()
        .anyMatch(other -> ownIncarnations.hasIncarnation(other.member(), other.id()));
  }

  private List<Incarnation> listAccepted() {
    return listOthers().stream()
        .map(this::getAccepted)
        .filter(other -> other.id() != NONE)
        .toList();
  }

  private void acceptOpening(GateOpening opening) {
    provisionalPredecessors.replace(opening.incarnation().member(), opening.predecessors());
    acceptIncarnation(opening.incarnation());
    opening.predecessors().forEach(this::supersedeIncarnation);
  }

  private void acceptIncarnation(Incarnation incarnation) {
    unconfirmedOpenings.remove(incarnation.member());
    Incarnation previous = getAccepted(incarnation.member());
    if (previous.id() != NONE) {
      supersedeIncarnation(previous);
    }
    previouslyAcceptedIds[incarnation.member().replica()] = previous.id();
    acceptedIds[incarnation.member().replica()] = incarnation.id();
    setCurrentId(incarnation.member(), isSuperseded(incarnation) ? NONE : incarnation.id());
  }

  private void setCurrentId(Member member, long id) {
    List<Long> ids = new ArrayList<>(vector.ids());
    ids.set(member.replica(), id);
    vector = new IncarnationVector(self.replica(), ids);
  }

  private List<Member> listOthers() {
    return IntStream.range(0, acceptedIds.length)
        .filter(replica -> replica != self.replica())
        .mapToObj(Member::new)
        .toList();
  }

  private static Stream<Incarnation> streamAccepted(
      Member member, Collection<MembershipView> views) {
    return views.stream().flatMap(view -> view.findAccepted(member).stream());
  }
}
