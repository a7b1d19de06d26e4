package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Learns what a starting replica may have promised, since an old or empty disk looks valid.
 *
 * <p>A forgotten vote or acknowledgement matters only as part of a majority, whose other members
 * have at least that term and log position before they reply (see {@link RestartDetector}). The
 * gate opens once it has heard from one of them that has lost nothing, which either of these
 * proves:
 *
 * <ul>
 *   <li>A majority of the shard has replied as recovered.
 *   <li>Every other member has replied twice as the same incarnation, the second time to a probe
 *       sent after all the first replies. All of them ran at one instant, when only a minority of
 *       the disks was damaged.
 * </ul>
 */
final class StartupGate {
  private static final long ABSENCE_NANOS = SECONDS.toNanos(1);

  /**
   * What the gate learned.
   *
   * @param term the replica must not vote in this term or an earlier one
   * @param position the replica must not vote for a log behind this, its own included
   */
  record Bounds(int term, LogPosition position) {}

  private record ReceivedReply(ProbeReply reply, long round, long arrivalNanos) {}

  private final ReplicaContext context;
  private final ProbeReply diskState;
  private final Map<Member, ReceivedReply> latestReplies = new HashMap<>();
  private long nextRound;

  /** The first round that began after every member's incarnation was known. */
  private long firstStableRound;

  StartupGate(ReplicaContext context, RaftLogFile log) {
    this.context = context;
    // A restarted process repeats its seeded random numbers, but not its clock.
    long incarnation = context.random().nextLong() + context.loop().nanoTime();
    this.diskState = new ProbeReply(incarnation, log.getTerm(), log.getLastPosition(), false);
  }

  /** Returns the reply of this replica to other gates until its own has opened. */
  ProbeReply getDiskState() {
    return diskState;
  }

  void probeMembers() {
    long round = nextRound++;
    Probe probe = new Probe(context.identity().replica(), diskState.incarnation());
    for (Member member : context.members().getOthers()) {
      context
          .members()
          .call(member, probe, ProbeReply.class, reply -> recordReply(member, reply, round));
    }
  }

  /** Returns the bounds from the latest replies, or null if they prove none. */
  @Nullable Bounds findBounds() {
    if (!hasRecoveredMajority() && !hasSimultaneousReplies()) {
      return null;
    }
    int term = diskState.term();
    LogPosition position = diskState.position();
    for (ReceivedReply received : latestReplies.values()) {
      ProbeReply reply = received.reply();
      term = Math.max(term, reply.term());
      position = position.isBehind(reply.position()) ? reply.position() : position;
    }
    return new Bounds(term, position);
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

  private void recordReply(Member member, ProbeReply reply, long round) {
    ReceivedReply previous =
        latestReplies.put(member, new ReceivedReply(reply, round, context.loop().nanoTime()));
    if (previous == null || previous.reply().incarnation() != reply.incarnation()) {
      firstStableRound = nextRound;
    }
  }

  private boolean hasRecoveredMajority() {
    return latestReplies.values().stream().filter(received -> received.reply().recovered()).count()
        >= context.identity().getMajority();
  }

  private boolean hasSimultaneousReplies() {
    return latestReplies.values().stream().filter(received -> isStable(received.round())).count()
        == context.members().getOthers().size();
  }

  private boolean isStable(long round) {
    return round >= firstStableRound;
  }
}
