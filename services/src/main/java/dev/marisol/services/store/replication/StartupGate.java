package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.InitialDirectory;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.ReplicationMessage.LogSuffix;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Learns what a starting replica may have promised, since an old or empty disk looks valid, and
 * whether its history is the shard's, since a foreign disk looks valid too.
 *
 * <p>A forgotten vote or acknowledgement matters only as part of a majority, whose other members
 * have at least that term and log position before they reply (see {@link RestartDetector}). The
 * gate opens once it has heard from one of them that has lost nothing, which either of these
 * proves:
 *
 * <ul>
 *   <li>A majority of the shard has replied as recovered. The replica then keeps only the terms
 *       that one of them has. One that is part of every majority counts as such a majority (see
 *       {@link Exclusion} and {@link Succession}).
 *   <li>Every other member has replied twice as the same incarnation, the second time to a probe
 *       sent after all the first replies. All of them ran at one instant, when only a minority of
 *       the disks was damaged. A foreign disk counts as an empty one. The replica may be the only
 *       holder of its last term, so a member that runs without knowing that term must pass its own
 *       gate again, which keeps it from committing anything that contradicts the term.
 * </ul>
 *
 * <p>In both cases, those members must also have accepted this incarnation at one instant, which a
 * second reply from each shows. The probe for it names the incarnations of this member that any
 * first reply listed as superseded. Members that have passed their gates must accept each other.
 * See {@link Membership}.
 */
final class StartupGate {
  private static final long ABSENCE_NANOS = SECONDS.toNanos(1);

  /**
   * What the gate learned.
   *
   * @param term the replica must not vote in this term or an earlier one
   * @param position the replica must not vote for a log behind this, its own included
   * @param keptIndex the replica must drop the entries after this index
   * @param coldStartTerm the shard's highest term when all of its replicas were last in their gates
   */
  record Bounds(int term, LogPosition position, long keptIndex, int coldStartTerm) {}

  /**
   * The latest reply of a member.
   *
   * @param acceptedRound the first round that began after the replier was known to have accepted
   *     this incarnation, or the maximum value
   */
  private record ReceivedReply(
      ProbeReply reply, long round, long acceptedRound, long arrivalNanos) {}

  /** An incarnation that has probed this replica, and the first round that began after that. */
  private record Prober(long incarnation, long firstRound) {}

  private final ReplicaContext context;
  private final DataDirectory directory;
  private final Membership membership;
  private final InitialDirectory initialDirectory;
  private final Exclusion exclusion;
  private final long incarnation;
  private final Map<Member, ReceivedReply> latestReplies = new HashMap<>();
  private final Map<Member, Prober> probers = new HashMap<>();
  private final RecentIncarnations probeSenders = new RecentIncarnations();

  /** The incarnations whose start {@link #firstConfirmationRound} follows. */
  private final RecentIncarnations deferrals = new RecentIncarnations();

  private @Nullable Succession succession;
  private long nextRound;

  /** The first round whose replies count as second replies. See {@link #deferConfirmation}. */
  private long firstConfirmationRound;

  /** The first round that began after every member's incarnation was known. */
  private long firstStableRound;

  /** The term that running members must know before this gate opens, or 0. */
  private int requiredTerm;

  /** See {@link Bounds}. Negative until this gate opens. */
  private int coldStartTerm = -1;

  private DirectoryConflict conflict = DirectoryConflict.NONE;

  /** No other replica must have heard that a gate of {@code incarnation} has opened. */
  StartupGate(
      ReplicaContext context,
      DataDirectory directory,
      InitialDirectory initialDirectory,
      long incarnation) {
    this.initialDirectory = initialDirectory;
    this.exclusion = new Exclusion(context.members());
    this.context = context;
    this.directory = directory;
    this.membership = context.members().getMembership();
    this.incarnation = incarnation;
    membership.beginIncarnation(incarnation);
  }

  long getIncarnation() {
    return incarnation;
  }

  /** Returns what the last {@link #tryOpen} found. */
  DirectoryConflict getConflict() {
    return conflict;
  }

  /** Returns the reply of this replica to other gates until its own has opened. */
  ProbeReply readDiskState(Collection<Long> checkpoints) {
    return createReply(IncarnationVector.NONE, checkpoints, false, Integer.MAX_VALUE);
  }

  /** Returns the reply to the incarnation {@code asker}. See {@link ProbeReply} for the rest. */
  ProbeReply createReply(
      long asker, Collection<Long> checkpoints, boolean isRecovered, int knownTerm) {
    int term = Math.max(directory.getLog().getTerm(), initialDirectory.discardedTerm());
    History history = directory.readHistory(checkpoints);
    return new ProbeReply(
        membership.getVector(),
        term,
        history,
        isRecovered,
        knownTerm,
        coldStartTerm,
        context.members().getStoppedReplicaMask(),
        isRecovered
            && (exclusion.isSoleWitness(term, history.position())
                || (succession != null
                    && succession.isSoleWitness(asker, term, history.position()))),
        succession != null && succession.awaitsSuccessor(),
        directory.getDiscardedIndex(),
        membership.getGenerations(),
        membership.createView());
  }

  /**
   * Called on the leader of three that commits the move of a running member to {@code successor}.
   */
  void beginSuccession(Incarnation successor) {
    succession = new Succession(context.members(), context.loop()::nanoTime, successor);
  }

  /** Probes the members whose incarnation, or whose view of a stopped one, is in question. */
  void probeUnverifiedMembers() {
    Set<Member> members = new LinkedHashSet<>(context.members().listUnverified());
    members.addAll(exclusion.listMembersToProbe());
    if (succession != null) {
      members.addAll(succession.listMembersToProbe());
    }
    members.addAll(context.silences().takeMembersToProbe(context.loop().nanoTime()));
    if (!membership.listUnconfirmedOpenings().isEmpty()) {
      members.addAll(context.members().getOthers());
    }
    if (!members.isEmpty()) {
      probeMembers(members);
    }
  }

  void probeMembers(Collection<Member> members) {
    long round = nextRound++;
    Set<Long> checkpoints = listCheckpointsOfOthers();
    checkpoints.addAll(directory.readHistory(Set.of()).listCheckpoints());
    List<Incarnation> currentIncarnations = membership.listCurrent();
    List<GateOpening> openings = membership.listOpenings();
    List<Long> duplicates = coldStartTerm < 0 ? membership.listSupersededDuplicates() : List.of();
    for (Member member : members) {
      Probe probe =
          new Probe(
              context.identity().replica(),
              incarnation,
              membership.getAccepted(member).id(),
              requiredTerm,
              List.copyOf(checkpoints),
              currentIncarnations,
              openings,
              duplicates);
      context.members().sendProbe(member, probe, reply -> recordReply(member, reply, round));
    }
  }

  /** Forgets the replies of the sender's other incarnations, whose disk may have been replaced. */
  void recordProbe(Probe probe) {
    Member member = new Member(probe.sender());
    if (probeSenders.addIncarnation(member, probe.incarnation())) {
      probers.put(member, new Prober(probe.incarnation(), nextRound));
      latestReplies.computeIfPresent(
          member, (unused, received) -> isOutdated(member, received) ? null : received);
    }
    deferConfirmation(probe);
    membership.refuseDuplicates(
        new Incarnation(member, probe.incarnation()), probe.supersededDuplicates());
    probe.openings().forEach(membership::acceptRelayedOpening);
    context.members().verifySender(new Incarnation(member, probe.incarnation()));
    probe.currentIncarnations().forEach(context.members()::verifySender);
  }

  /** Returns the bounds with which the replica may run Raft, or null if it must wait. */
  @Nullable Bounds tryOpen() {
    ProbeReply ownState = readDiskState(listCheckpointsOfOthers());
    History history = ownState.history();
    HistoryComparison comparison = compareHistories(ownState);
    List<ProbeReply> witnesses = findWitnesses(comparison);
    conflict = comparison.findConflict(ownState);
    requiredTerm = 0;
    if (conflict != DirectoryConflict.NONE
        || witnesses == null
        || !isAcceptedByWitnesses(comparison)) {
      return null;
    }
    // An empty replica must not complete a majority that lacks what damaged files prove committed.
    long lastIndex = findLastPosition(witnesses).index();
    if (history.position().index() == 0
        && ownState.getProvenCommitIndex() == 0
        && witnesses.stream().anyMatch(witness -> witness.getProvenCommitIndex() > lastIndex)) {
      return null;
    }
    long keptIndex = history.position().index();
    if (hasRecoveredMajority(comparison)) {
      // No term id covers the bookings that are ahead of the log, so their hash must be compared.
      if (history.isLedgerAhead()
          && witnesses.stream().noneMatch(witness -> witness.history().confirmsLedgerOf(history))) {
        return null;
      }
      keptIndex =
          witnesses.stream()
              .mapToLong(witness -> history.findEndOfSharedTerms(witness.history()))
              .reduce(history.appliedIndex(), Math::max);
    } else if (witnesses.stream()
        .anyMatch(witness -> witness.knownTerm() < history.position().term())) {
      requiredTerm = history.position().term();
      return null;
    }
    int term = witnesses.stream().mapToInt(ProbeReply::term).reduce(ownState.term(), Math::max);
    int inheritedTerm =
        witnesses.stream().mapToInt(ProbeReply::coldStartTerm).reduce(-1, Math::max);
    coldStartTerm = inheritedTerm < 0 ? term : inheritedTerm;
    membership.adoptViews(listViews());
    return new Bounds(term, findLastPosition(witnesses), keptIndex, coldStartTerm);
  }

  /** Returns the position that the latest replies require, or null if they prove none. */
  @Nullable LogPosition findRequiredPosition() {
    List<ProbeReply> witnesses =
        findWitnesses(compareHistories(readDiskState(listCheckpointsOfOthers())));
    return witnesses == null ? null : findLastPosition(witnesses);
  }

  /**
   * Sends the next entries to each recovering member whose log is a prefix of this one. They would
   * otherwise vote only for this replica. The gate must have opened.
   */
  void sendLogSuffixes() {
    History history = directory.readHistory(listCheckpointsOfOthers());
    for (Member member : context.members().getOthers()) {
      ReceivedReply received = latestReplies.get(member);
      if (received == null || received.reply().recovered()) {
        continue;
      }
      History other = received.reply().history();
      LogPosition previous = other.position();
      List<LogEntry> entries =
          directory.getLog().listEntriesAfter(previous).stream()
              .limit(ReplicationCodec.MAX_BATCH_SIZE)
              .toList();
      if (!entries.isEmpty() && !history.contradicts(other)) {
        context
            .members()
            .send(member, new LogSuffix(received.reply().incarnation(), previous, entries));
      }
    }
  }

  /** Returns a bit for each replica that has answered no probe in the last second. */
  int findAbsentReplicas() {
    int replicaMask = 0;
    for (Member member : context.members().getOthers()) {
      ReceivedReply received = latestReplies.get(member);
      if (received == null || context.loop().nanoTime() - received.arrivalNanos() > ABSENCE_NANOS) {
        replicaMask |= 1 << member.replica();
      }
    }
    return replicaMask;
  }

  /**
   * The sender of {@code probe} may accept this incarnation in place of one whose gate it has
   * witnessed. So the instant of acceptance must follow the start of that one, or of the sender if
   * it knows none. A gate with a later instant then finds this incarnation among the latest
   * superseded ones, however many restarts came before. With three replicas, no majority has a
   * replica that missed a gate.
   */
  private void deferConfirmation(Probe probe) {
    if (context.identity().replicaCount() <= 3 || probe.acceptedId() == incarnation) {
      return;
    }
    boolean isNew =
        probe.acceptedId() == IncarnationVector.NONE
            ? deferrals.addIncarnation(new Member(probe.sender()), probe.incarnation())
            : deferrals.addIncarnation(membership.getOwnIncarnation().member(), probe.acceptedId());
    if (isNew) {
      firstConfirmationRound = nextRound;
    }
  }

  private void recordReply(Member member, ProbeReply reply, long round) {
    ReceivedReply previous = latestReplies.get(member);
    boolean isNew = previous == null || previous.reply().incarnation() != reply.incarnation();
    long acceptedRound =
        reply.view().isCurrent(membership.getOwnIncarnation())
            ? Math.min(nextRound, previous == null || isNew ? nextRound : previous.acceptedRound())
            : Long.MAX_VALUE;
    ReceivedReply received =
        new ReceivedReply(reply, round, acceptedRound, context.loop().nanoTime());
    if (isOutdated(member, received)) {
      return;
    }
    latestReplies.put(member, received);
    if (reply.recovered()) {
      context.silences().recordRecoveredProbeReply(member);
    }
    exclusion.recordReply(member, reply, round, nextRound);
    if (succession != null) {
      succession.recordReply(member, reply);
    }
    if (isNew) {
      firstStableRound = nextRound;
    }
  }

  /** Returns the latest replies, without those of a superseded or disputed incarnation. */
  private List<ReceivedReply> listValidReplies() {
    List<MembershipView> views = listViews();
    List<ReceivedReply> replies = new ArrayList<>();
    latestReplies.forEach(
        (member, received) -> {
          if (membership.isCurrent(new Incarnation(member, received.reply().incarnation()))
              && !membership.isDisputed(member, views)) {
            replies.add(received);
          }
        });
    return replies;
  }

  private List<MembershipView> listViews() {
    return latestReplies.values().stream().map(received -> received.reply().view()).toList();
  }

  /** Returns whether the witnesses had accepted this incarnation before and after one instant. */
  private boolean isAcceptedByWitnesses(HistoryComparison comparison) {
    boolean hasRecoveredMajority = hasRecoveredMajority(comparison);
    boolean hasSoleWitness =
        comparison.listRecovered().stream().anyMatch(ProbeReply::isSoleWitness);
    List<ReceivedReply> replies =
        listValidReplies().stream()
            .filter(received -> !hasRecoveredMajority || received.reply().recovered())
            .filter(received -> !hasSoleWitness || received.reply().isSoleWitness())
            .toList();
    int requiredCount =
        hasRecoveredMajority
            ? Math.min(replies.size(), context.identity().getMajority())
            : context.members().getOthers().size();
    return requiredCount == 0
        || replies.stream()
            .map(last -> Math.max(last.acceptedRound(), firstConfirmationRound))
            .anyMatch(round -> countAcceptances(replies, round) >= requiredCount);
  }

  private static long countAcceptances(List<ReceivedReply> replies, long round) {
    return replies.stream()
        .filter(received -> received.acceptedRound() <= round && received.round() >= round)
        .count();
  }

  private boolean isOutdated(Member member, ReceivedReply received) {
    Prober prober = probers.get(member);
    return prober != null
        && received.round() < prober.firstRound()
        && received.reply().incarnation() != prober.incarnation();
  }

  private Set<Long> listCheckpointsOfOthers() {
    Set<Long> checkpoints = new TreeSet<>();
    latestReplies
        .values()
        .forEach(received -> checkpoints.addAll(received.reply().history().listCheckpoints()));
    return checkpoints;
  }

  private HistoryComparison compareHistories(ProbeReply ownState) {
    List<ProbeReply> states = new ArrayList<>(List.of(ownState));
    listValidReplies().forEach(received -> states.add(received.reply()));
    return new HistoryComparison(states, context.identity().getMajority());
  }

  /** Returns states of which one has lost nothing, or null if the replies prove no such set. */
  private @Nullable List<ProbeReply> findWitnesses(HistoryComparison comparison) {
    if (hasRecoveredMajority(comparison)) {
      return comparison.listRecovered();
    }
    if (!hasSimultaneousReplies() || !comparison.hasAgreeingMembers() || !comparison.isDecided()) {
      return null;
    }
    // If a witness in its gate knows a later generation, another witness may be a retired machine.
    List<ProbeReply> witnesses = comparison.listAccepted();
    Generations generations = membership.getGenerations();
    return witnesses.stream().anyMatch(witness -> witness.generations().isAheadOf(generations))
        ? null
        : witnesses;
  }

  private boolean hasRecoveredMajority(HistoryComparison comparison) {
    return comparison.hasRecoveredMajority();
  }

  private boolean hasSimultaneousReplies() {
    return listValidReplies().stream()
            .filter(received -> received.round() >= firstStableRound)
            .count()
        == context.members().getOthers().size();
  }

  private static LogPosition findLastPosition(List<ProbeReply> witnesses) {
    return witnesses.stream()
        .map(witness -> witness.history().position())
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.EMPTY);
  }
}
