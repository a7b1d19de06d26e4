package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Detects that one endpoint has gone silent. Thread-safe; it holds no lock while it calls its
 * {@link Target}.
 *
 * <p>Replies prove the endpoint alive. After 10 ms without any it is probed. A probe that stays
 * unanswered for 18 ms plus two round trips makes it suspect, and silence for the hold time makes
 * it down. Any answered probe restores it: latency is not failure, and is left to {@link
 * EndpointSelector}.
 *
 * <p>For 2 s after a late reply, a probe may be twice as late, up to a quarter of the hold time,
 * and is sent later too. Further probes back off to 50 ms, or to that allowance. While the caller
 * is {@linkplain Target#isCallerThrottled throttled}, they are 280 ms apart.
 *
 * <p>The hold time is for a silence that has just begun. An endpoint that was not heard recently,
 * as after a restart of this process, gets none.
 */
public final class FailureDetector {
  /** The interval between the probes of an endpoint that is idle and kept alive, or slow. */
  public static final Duration KEEP_ALIVE_INTERVAL = Duration.ofMillis(280);

  private static final long KEEP_ALIVE_NANOS = KEEP_ALIVE_INTERVAL.toNanos();
  private static final long CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final long BUSY_PROBE_NANOS = MILLISECONDS.toNanos(2000);
  private static final long PAUSE_MEMORY_NANOS = MILLISECONDS.toNanos(2000);
  private static final long DOWN_CHECK_NANOS = MILLISECONDS.toNanos(50);
  private static final long PROBE_GRACE_NANOS = MILLISECONDS.toNanos(18);

  /** The connection that a detector monitors. */
  public interface Target {
    /**
     * Sends a request that the endpoint never queues. Runs {@code onReply} if it is answered within
     * {@code timeoutNanos}.
     */
    void sendProbe(long timeoutNanos, Runnable onReply);

    /** Returns whether any call awaits its reply. */
    boolean hasPendingCalls();

    /**
     * Returns whether this process is short of CPU. It then reads replies late, and probes for each
     * such silence would use up the CPU that it has.
     */
    default boolean isCallerThrottled() {
      return false;
    }

    /** Called after each change of health. */
    default void onHealthChanged(Health previous, Health current) {}

    /** Called with the new estimate after each answered probe. */
    default void onRoundTripMeasured(long roundTripNanos) {}
  }

  private final Scheduler scheduler;
  private final Target target;
  private final long holdNanos;
  private final long probeTimeoutNanos;
  private volatile Health health = Health.HEALTHY;
  private volatile boolean hasReplied;
  private volatile boolean isIdle = true;
  private volatile long roundTripNanos;
  private boolean isKeptAlive;
  private boolean isSilent;
  private long silentSinceNanos;
  private long heardNanos;
  private long probedNanos;
  private long lastSampleNanos;
  private long checkDueNanos;
  private long pauseAllowanceNanos;
  private long pauseEndNanos;
  private long previousStallNanos;
  private long sentProbeCount;
  private long answeredProbeNumber;
  private boolean isStopped;
  private @Nullable Timer timer;

  /**
   * Creates a detector that starts healthy.
   *
   * @param holdTime how long a silent endpoint is suspect before it is down
   * @param probeTimeout the round trip past which the endpoint is of no use to any caller
   */
  public FailureDetector(
      Duration holdTime, Duration probeTimeout, Scheduler scheduler, Target target) {
    if (holdTime.isNegative()) {
      throw new IllegalArgumentException("holdTime must not be negative, got " + holdTime);
    }
    if (probeTimeout.isNegative() || probeTimeout.isZero()) {
      throw new IllegalArgumentException("probeTimeout must be positive, got " + probeTimeout);
    }
    this.holdNanos = holdTime.toNanos();
    this.probeTimeoutNanos = probeTimeout.toNanos();
    this.scheduler = scheduler;
    this.target = target;
    this.probedNanos = scheduler.nanoTime();
    this.heardNanos = probedNanos - holdNanos - KEEP_ALIVE_NANOS;
  }

  /** Returns the endpoint's health. */
  public Health getHealth() {
    return health;
  }

  /** Returns whether a probe has had no reply for 10 ms plus two round trips. */
  public synchronized boolean isSilent() {
    return isSilent
        && !hasReplied
        && scheduler.nanoTime() - silentSinceNanos >= CHECK_NANOS + 2 * roundTripNanos;
  }

  /**
   * Returns the lesser of the last two probes' round trips, so that a pause is not taken for
   * latency.
   */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /**
   * Returns {@code context} with the round trip counted as elapsed. The endpoint then refuses what
   * it cannot answer in time, and knows when a refusal would be late too.
   *
   * @param countedNanos the part of the round trip that the endpoint deducts by itself
   */
  public RequestContext reserveRoundTrip(RequestContext context, long countedNanos) {
    long reservedNanos = roundTripNanos - countedNanos;
    Deadline deadline = context.deadline();
    return reservedNanos < CHECK_NANOS || deadline.getTimeoutNanos() == Deadline.NEVER
        ? context
        : context.withDeadline(
            Deadline.of(
                scheduler,
                scheduler.nanoTime() - deadline.getElapsedNanos() - reservedNanos - CHECK_NANOS / 2,
                deadline.getTimeoutNanos()));
  }

  /** Probes now, and from now on keeps the health current while there are no calls. */
  public void keepAlive() {
    synchronized (this) {
      isKeptAlive = true;
      beginSilence(scheduler.nanoTime());
    }
    sendProbe();
    startChecking();
  }

  /** Undoes {@link #keepAlive}: once the endpoint answers, only calls cause further probes. */
  public synchronized void stopKeepAlive() {
    isKeptAlive = false;
    if (isIdle) {
      cancelTimer();
    }
  }

  /** Notes that a call was sent. */
  public void recordCall() {
    startChecking();
  }

  /** Notes a reply of any kind. */
  public void recordReply() {
    if (!hasReplied) {
      hasReplied = true;
    }
  }

  /** Notes that a connection has opened. */
  public void recordConnect() {
    if (health != Health.HEALTHY) {
      sendProbe();
    }
  }

  /** Notes that the connection, or an attempt to open it, has failed. */
  public void recordDisconnect() {
    Health previous;
    synchronized (this) {
      previous = health;
      health = Health.DOWN;
      beginSilence(scheduler.nanoTime());
    }
    startChecking();
    reportHealth(previous, Health.DOWN);
  }

  /** Stops the timers, for an endpoint that is no longer used. */
  public synchronized void stop() {
    isStopped = true;
    cancelTimer();
  }

  private void startChecking() {
    if (!isIdle) {
      return;
    }
    synchronized (this) {
      if (isIdle) {
        isIdle = false;

        scheduleCheck(CHECK_NANOS);
      }
    }
  }

  private void scheduleCheck(long delayNanos) {
    checkDueNanos = scheduler.nanoTime() + delayNanos;
    replaceTimer(delayNanos, this::checkHealth);
  }

  private void replaceTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timer = isStopped ? null : scheduler.schedule(delayNanos, task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void checkHealth() {
    boolean hasPendingCalls = target.hasPendingCalls();
    long minProbeIntervalNanos = target.isCallerThrottled() ? KEEP_ALIVE_NANOS : 0;
    Health previous;
    Health current;
    boolean isProbeDue;
    synchronized (this) {
      timer = null;
      previous = health;
      isProbeDue = updateHealth(scheduler.nanoTime(), minProbeIntervalNanos);
      current = health;
      if (isSilent || hasPendingCalls) {
        scheduleCheck(current == Health.DOWN ? DOWN_CHECK_NANOS : CHECK_NANOS);
      } else {
        isIdle = true;
        if (isKeptAlive) {
          replaceTimer(KEEP_ALIVE_NANOS, this::keepAlive);
        }
      }
    }
    if (isIdle && target.hasPendingCalls()) { // Another thread sent a call during this check.
      startChecking();
    }
    reportHealth(previous, current);
    if (isProbeDue) {
      sendProbe();
    }
  }

  /** Returns whether a probe is due. */
  private boolean updateHealth(long nowNanos, long minProbeIntervalNanos) {
    boolean mayProbe = nowNanos - probedNanos >= minProbeIntervalNanos;
    long stallNanos = nowNanos - checkDueNanos;
    if (stallNanos > CHECK_NANOS / 2) {
      // While this process was stalled, it could not have heard the endpoint.
      silentSinceNanos += stallNanos;
    }
    // Replies that are read after a stall may have waited through all of it.
    long bufferedNanos = stallNanos + previousStallNanos;
    previousStallNanos = stallNanos;
    if (hasReplied) {
      hasReplied = false;
      heardNanos = nowNanos - bufferedNanos;
      if (health == Health.HEALTHY) {
        isSilent = false;
        if (bufferedNanos > holdNanos) {
          // The reply is too old to show health, and waiting for the next check would make the
          // refusals after this stall late.
          beginSilence(nowNanos);
          return true;
        }
        return nowNanos - probedNanos
            >= (roundTripNanos < CHECK_NANOS ? BUSY_PROBE_NANOS : KEEP_ALIVE_NANOS);
      }
    }
    if (!isSilent) {
      if (!mayProbe || nowNanos - heardNanos < getPauseAllowanceNanos(nowNanos) / 2) {
        return false;
      }
      beginSilence(nowNanos);
      return true;
    }
    long silenceNanos = nowNanos - silentSinceNanos;
    if (health == Health.HEALTHY
        && silenceNanos
            <= PROBE_GRACE_NANOS + Math.max(2 * roundTripNanos, getPauseAllowanceNanos(nowNanos))) {
      return false;
    }
    boolean isHoldOver =
        silenceNanos > holdNanos || nowNanos - heardNanos > holdNanos + KEEP_ALIVE_NANOS;
    health = isHoldOver || health == Health.DOWN ? Health.DOWN : Health.SUSPECT;
    // Probes back off, since an endpoint that is out of CPU has to answer every one.
    return mayProbe
        && nowNanos - probedNanos
            >= Math.max(
                getPauseAllowanceNanos(nowNanos), Math.min(silenceNanos / 2, DOWN_CHECK_NANOS));
  }

  /** A busy host pauses again and again, and hedging each time would make it busier. */
  private long getPauseAllowanceNanos(long nowNanos) {
    return nowNanos - pauseEndNanos < PAUSE_MEMORY_NANOS ? pauseAllowanceNanos : 0;
  }

  private void beginSilence(long nowNanos) {
    if (!isSilent) {
      isSilent = true;
      silentSinceNanos = nowNanos;
    }
  }

  private void sendProbe() {
    long sentNanos = scheduler.nanoTime();
    long probeNumber;
    synchronized (this) {
      probedNanos = sentNanos;
      probeNumber = ++sentProbeCount;
    }
    target.sendProbe(probeTimeoutNanos, () -> recordProbeReply(probeNumber, sentNanos));
  }

  private void recordProbeReply(long probeNumber, long sentNanos) {
    Health previous;
    synchronized (this) {
      heardNanos = scheduler.nanoTime();
      roundTripNanos = Math.min(heardNanos - sentNanos, lastSampleNanos);
      lastSampleNanos = heardNanos - sentNanos;
      boolean isProbeLost = probeNumber > answeredProbeNumber + 1;
      if (!isProbeLost
          && lastSampleNanos > CHECK_NANOS
          && 2 * lastSampleNanos >= getPauseAllowanceNanos(heardNanos)) {
        pauseAllowanceNanos = Math.min(2 * lastSampleNanos, holdNanos / 4);
        pauseEndNanos = heardNanos;
      }
      answeredProbeNumber = Math.max(answeredProbeNumber, probeNumber);
      hasReplied = true;
      isSilent = false;
      previous = health;
      health = Health.HEALTHY;
    }
    target.onRoundTripMeasured(roundTripNanos);
    reportHealth(previous, Health.HEALTHY);
  }

  private void reportHealth(Health previous, Health current) {
    if (previous != current) {
      target.onHealthChanged(previous, current);
    }
  }
}
