package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes reads linearizable with ReadIndex rounds that they share. A read needs any round that
 * starts after its arrival. A round starts when a served read lacks one, and so covers every read
 * that is served soon after: a queue means fewer rounds. Confined to the query loop.
 */
final class ReadBarrier {
  /** Bounds the rate of rounds, each of which wakes a majority of the replicas. */
  private static final long MIN_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(3);

  /** Rounds slower than this overlap, so that a read waits for one round trip and not for two. */
  private static final long MAX_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** The age of a read's round counts against {@code max_staleness}. */
  private static final long MAX_ROUND_AGE_NANOS = MILLISECONDS.toNanos(100);

  /** Bounds memory while the replication loop is blocked. */
  private static final int MAX_WAITING_READS = 65_536;

  /** A read whose round may not be confirmed yet. */
  interface Read {
    long getRound();

    void onConfirmed();

    void onRefused(Refusal refusal);
  }

  @FunctionalInterface
  interface RoundStarter {
    /** Asks all followers, or only a majority, and runs {@code onConfirmed} on success. */
    void startRound(boolean asksAllFollowers, Runnable onConfirmed);
  }

  private final EventLoop loop;
  private final RoundStarter roundStarter;
  private final LongConsumer onRoundMeasured;
  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private @Nullable Timer startTimer;
  private boolean isClosed;
  private long startedRound;
  private long confirmedRound;
  private long lastStartNanos;
  private long confirmedStartNanos;
  private long roundNanos;
  private long waitStartNanos;

  /** {@code onRoundMeasured} receives the nanoseconds of each round. */
  ReadBarrier(EventLoop loop, RoundStarter roundStarter, LongConsumer onRoundMeasured) {
    this.onRoundMeasured = onRoundMeasured;
    this.loop = loop;
    this.roundStarter = roundStarter;
    this.lastStartNanos = loop.nanoTime() - MIN_ROUND_INTERVAL_NANOS;
  }

  /** Returns the round that a read arriving now must wait for. */
  long getNextRound() {
    return startedRound + 1;
  }

  /** Returns whether the newest round is too old to date a read that is served now. */
  boolean isRoundOld() {
    return loop.nanoTime() - lastStartNanos > MAX_ROUND_AGE_NANOS;
  }

  /** Returns a time before which every acknowledged booking is in the leader's ledger. */
  long getConfirmedStartNanos() {
    return confirmedStartNanos;
  }

  /** Returns the duration of the last confirmed round, or the longer wait for the next. */
  long getRoundNanos() {
    return Math.max(roundNanos, hasPendingRound() ? loop.nanoTime() - waitStartNanos : 0);
  }

  boolean hasPendingRound() {
    return confirmedRound < startedRound;
  }

  void startRoundIfIdle() {
    if (!hasPendingRound() && startTimer == null) {
      scheduleRound();
    }
  }

  void awaitRound(Read read) {
    if (read.getRound() <= confirmedRound) {
      read.onConfirmed();
    } else if (waitingReads.size() < MAX_WAITING_READS) {
      waitingReads.add(read);
      if (read.getRound() > startedRound && startTimer == null) {
        scheduleRound();
      }
    } else {
      read.onRefused(Refusal.UNAVAILABLE);
    }
  }

  /** Refuses the waiting reads, and repeats no round from now on. */
  void close() {
    isClosed = true;
    for (Read read = waitingReads.poll(); read != null; read = waitingReads.poll()) {
      read.onRefused(Refusal.UNAVAILABLE);
    }
  }

  private void scheduleRound() {
    long intervalNanos =
        confirmedRound == startedRound ? MIN_ROUND_INTERVAL_NANOS : MAX_ROUND_INTERVAL_NANOS;
    long delayNanos = lastStartNanos + intervalNanos - loop.nanoTime();
    if (delayNanos > 0) {
      startTimer = loop.schedule(delayNanos, this::startRound);
    } else {
      startRound();
    }
  }

  private void startRound() {
    boolean isPreviousPending = hasPendingRound();
    long round = ++startedRound;
    startTimer = null;
    long startNanos = loop.nanoTime();
    lastStartNanos = startNanos;
    roundStarter.startRound(isPreviousPending, () -> confirmRound(round, startNanos));
    if (!isPreviousPending) {
      waitStartNanos = startNanos;
    }
    scheduleRepetition(round, startNanos);
  }

  /** The newest round is repeated until it is confirmed, since its messages may be lost. */
  private void scheduleRepetition(long round, long startNanos) {
    loop.schedule(
        MAX_ROUND_INTERVAL_NANOS,
        () -> {
          if (!isClosed && round == startedRound && hasPendingRound()) {
            roundStarter.startRound(
                /* asksAllFollowers= */ true, () -> confirmRound(round, startNanos));
            scheduleRepetition(round, startNanos);
          }
        });
  }

  private void confirmRound(long round, long startNanos) {
    if (round <= confirmedRound) {
      return;
    }
    confirmedRound = round;
    confirmedStartNanos = startNanos;
    waitStartNanos = loop.nanoTime();
    roundNanos = loop.nanoTime() - startNanos;
    onRoundMeasured.accept(roundNanos);
    if (startTimer != null) {
      startTimer.cancel();
      startTimer = null;
    }
    for (int remaining = waitingReads.size(); remaining > 0; remaining--) {
      awaitRound(waitingReads.remove());
    }
  }
}
