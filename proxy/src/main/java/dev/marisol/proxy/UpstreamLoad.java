package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the balancer knows of one upstream's load: its open requests, and whether it is silent.
 * Thread-safe.
 *
 * <p>An upstream is silent if it holds requests and answers none, while others answer. It still
 * accepts connections, so no probe shows that. It is avoided until its next answer, apart from one
 * trial request every 5 s, since the clients of its earlier requests may have left.
 */
final class UpstreamLoad {
  static final long TRIAL_INTERVAL_NANOS = SECONDS.toNanos(5);

  /**
   * The backlog that one open request stands for. At the selector's scale of 50 ms, an upstream
   * with 4 more open requests than another begins to lose traffic, and with 20 more gets none.
   */
  private static final long BACKLOG_NANOS_PER_REQUEST = MILLISECONDS.toNanos(3);

  /**
   * Silence counts as this many more open requests, and not as being down. An upstream that only
   * holds undeclared long polls looks the same, and must take over once the others are busy.
   */
  private static final int SILENCE_REQUEST_COUNT = 50;

  /** After a stall that all upstreams share, one answers first. That must not silence the rest. */
  private static final int MIN_MISSED_PERIOD_COUNT = 2;

  private final AtomicInteger openCount = new AtomicInteger();

  /** Whether it has answered since the last update. */
  private volatile boolean hasAnswered;

  private volatile boolean isSilent;
  private volatile boolean isTrialDue;

  // Since its last answer. Only the thread that calls updateSilence uses these.
  private long awaitedNanos;
  private int missedPeriodCount;
  private long avoidedNanos;

  void addRequest() {
    openCount.incrementAndGet();
    if (isTrialDue) {
      isTrialDue = false;
    }
  }

  void removeRequest() {
    openCount.decrementAndGet();
  }

  void recordAnswer() {
    if (!hasAnswered) {
      hasAnswered = true;
    }
  }

  long getBacklogNanos() {
    if (!isSilent || hasAnswered) {
      return BACKLOG_NANOS_PER_REQUEST * openCount.get();
    }
    return isTrialDue ? 0 : BACKLOG_NANOS_PER_REQUEST * (openCount.get() + SILENCE_REQUEST_COUNT);
  }

  /**
   * Must be called every {@code periodNanos} with the loads of all upstreams.
   *
   * @param maxSilenceNanos the time within which a healthy upstream answers
   */
  static void updateSilence(List<UpstreamLoad> loads, long periodNanos, long maxSilenceNanos) {
    boolean hasAnyAnswered = loads.stream().anyMatch(load -> load.hasAnswered);
    for (UpstreamLoad load : loads) {
      load.endPeriod(hasAnyAnswered, periodNanos, maxSilenceNanos);
    }
  }

  private void endPeriod(boolean hasAnyAnswered, long periodNanos, long maxSilenceNanos) {
    if (hasAnswered) {
      isSilent = false;
      isTrialDue = false;
      hasAnswered = false;
      awaitedNanos = 0;
      missedPeriodCount = 0;
      avoidedNanos = 0;
    } else if (isSilent) {
      avoidedNanos += periodNanos;
      if (avoidedNanos >= TRIAL_INTERVAL_NANOS) {
        avoidedNanos = 0;
        isTrialDue = true;
      }
    } else if (openCount.get() > 0) {
      awaitedNanos += periodNanos;
      missedPeriodCount += hasAnyAnswered ? 1 : 0;
      isSilent = awaitedNanos > maxSilenceNanos && missedPeriodCount >= MIN_MISSED_PERIOD_COUNT;
    }
  }
}
