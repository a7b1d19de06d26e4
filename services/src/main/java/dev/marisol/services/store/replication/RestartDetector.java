package dev.marisol.services.store.replication;

import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects that some member may have restarted, and so may have forgotten a vote or an
 * acknowledgement that this replica still counts.
 *
 * <p>A replica learns of a restart from the start-up gate's probe, or from the response of a member
 * that was probed: every response carries a restart token, which changes when its sender starts or
 * is first probed by an incarnation. Either begins a new epoch, and a majority counts only if all
 * of its requests and responses lie in one epoch. So if a majority includes a promise of a dead
 * process, each of its members had promised before it answered the gate of that process's
 * successor, and the gate has learned of the promise.
 */
final class RestartDetector {
  private final RecentIncarnations probeSenders = new RecentIncarnations();
  private final Map<Member, Long> tokensByMember = new HashMap<>();
  private final Runnable onNewEpoch;
  private long restartToken;
  private long epoch;

  /** {@code onNewEpoch} must discard the votes and acknowledgements that were collected so far. */
  RestartDetector(long incarnation, Runnable onNewEpoch) {
    this.restartToken = incarnation;
    this.onNewEpoch = onNewEpoch;
  }

  long getRestartToken() {
    return restartToken;
  }

  long getEpoch() {
    return epoch;
  }

  /**
   * Must precede the reply to {@code probe}. Alternating probes of two processes are no restarts.
   */
  void recordProbe(Probe probe) {
    if (probeSenders.addIncarnation(new Member(probe.sender()), probe.incarnation())) {
      restartToken++;
      beginEpoch();
    }
  }

  /** Must precede any use of the response that carries {@code memberToken}. */
  void recordRestartToken(Member member, long memberToken) {
    Long previous = tokensByMember.put(member, memberToken);
    if (previous == null || previous != memberToken) {
      beginEpoch();
    }
  }

  private void beginEpoch() {
    epoch++;
    onNewEpoch.run();
  }
}
