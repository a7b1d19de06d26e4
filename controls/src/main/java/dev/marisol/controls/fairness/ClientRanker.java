package dev.marisol.controls.fairness;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import java.time.InstantSource;
import java.util.Arrays;

/**
 * Gives each request a priority by its client, so that an overloaded resource sheds the heaviest
 * clients first. It refuses nothing itself: a priority only matters where a queue has formed.
 *
 * <p>A client is <i>heavy</i> if it has more than {@code burstCount} recent requests, in a count
 * that halves every 8.6 s. Its requests are {@linkplain Priority#ofDemotion demoted}, critical ones
 * included. A shed request counts four times. Until something is shed they only lose part of the
 * allowance for bursts. After that they lose one more level for each doubling of the count. If all
 * clients are heavy, as behind one address, the counts are compared with those of the lightest.
 * Heavy clients with under an eighth of the requests and of the sheds are not the cause of an
 * overload, and count as light.
 *
 * <p>Among light clients, one with a recent request ranks above a new one, so that a journey that
 * has begun finishes. A hash of the client orders each of those two groups, so every step and every
 * server sheds the same clients. The hash changes every hour. This follows DAGOR (Zhou et al., SoCC
 * 2018), with a queue's length in place of its admission level.
 *
 * <p>It takes 512 KiB. Thread-safe; a racing update may be lost. See journal/fairness.md.
 */
public final class ClientRanker {
  /** More requests than one person's journey through an API has, retries included. */
  public static final int DEFAULT_BURST_COUNT = 32;

  /** The highest {@code burstCount}, which leaves a few levels below the highest count. */
  public static final int MAX_BURST_COUNT = 4096;

  private static final int ENTRY_COUNT = 1 << 16;
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** An overload has ended once nothing has been shed for this long. */
  private static final long OVERLOAD_NANOS = SECONDS.toNanos(2);

  /** Nothing is ranked once all requests of this period have come from one client. */
  private static final long SHARED_NANOS = SECONDS.toNanos(10);

  /** A heavy client's critical requests are demoted by this many levels less than its others. */
  private static final int CRITICAL_LEVEL_COUNT = 2;

  /** The lightest clients that count sent at least this share of the last window's requests. */
  private static final double MIN_LIGHTEST_SHARE = 1.0 / 1024;

  /**
   * Heavy clients that have less than this share of the requests and of the sheds do not cause the
   * overload. They may be people with long journeys, beside bots that keep changing their identity.
   */
  private static final double MIN_HEAVY_SHARE = 0.125;

  private static final int SHED_SMOOTHING_COUNT = 128;

  /** What a shed adds to its client's count, so that one who keeps sending is soon heavy. */
  private static final int SHED_COUNT = 3;

  // The ranks of light clients. All are above that of an anonymous request, which is 0.5.
  private static final double MIN_NEW_RANK = 0.51;
  private static final double MIN_KNOWN_RANK = 0.8;
  private static final double RANK_RANGE = 0.2;

  private final ClientTable table = new ClientTable(ENTRY_COUNT);
  private final int burstCount;
  private final NanoClock clock;
  private final InstantSource wallClock;

  /** The requests of this window, by {@link #getWeightClass}. */
  private final int[] requestCounts = new int[Short.SIZE + 1];

  private boolean hasLastClient;
  private long lastClientId;
  private long sharedEndNanos;

  private volatile long windowEndNanos;
  private volatile long overloadEndNanos;
  private volatile int lightestClass;
  private volatile long hourHash;
  private volatile double heavyRequestShare;
  private volatile double heavyShedShare;

  /** Creates a ranker with the default {@code burstCount} and the system's clocks. */
  public ClientRanker() {
    this(DEFAULT_BURST_COUNT, NanoClock.SYSTEM, InstantSource.system());
  }

  /**
   * Creates a ranker that knows no client.
   *
   * @param burstCount 1 to {@link #MAX_BURST_COUNT}. Raise it if one page load has more requests
   * @param wallClock makes all servers change the order of light clients together
   */
  public ClientRanker(int burstCount, NanoClock clock, InstantSource wallClock) {
    if (burstCount < 1 || burstCount > MAX_BURST_COUNT) {
      throw new IllegalArgumentException(
          "burstCount must be in [1, " + MAX_BURST_COUNT + "], got " + burstCount);
    }
    this.burstCount = burstCount;
    this.clock = clock;
    this.wallClock = wallClock;
    overloadEndNanos = clock.nanoTime();
    windowEndNanos = overloadEndNanos;
    sharedEndNanos = overloadEndNanos;
  }

  /**
   * Counts a request, and returns its priority. Exempt, background and anonymous requests keep
   * {@code priority}, and so do the critical requests of a light client.
   *
   * @param priority what the request would have without this ranker
   */
  public Priority rankRequest(long clientId, Priority priority) {
    if (priority.equals(Priority.EXEMPT)) {
      return priority;
    }
    long nowNanos = clock.nanoTime();
    if (nowNanos - windowEndNanos >= 0) {
      startWindow(nowNanos);
    }
    int count = clientId == ClientIds.ANONYMOUS ? 0 : table.addCount(clientId, 1, nowNanos);
    requestCounts[getWeightClass(count)]++;
    if (clientId != lastClientId || !hasLastClient) {
      sharedEndNanos = hasLastClient ? nowNanos + SHARED_NANOS : nowNanos;
      lastClientId = clientId;
      hasLastClient = true;
    }
    return selectPriority(clientId, count, priority, nowNanos);
  }

  /** Returns what {@link #rankRequest} would, without counting a request. */
  public Priority predictPriority(long clientId, Priority priority) {
    long nowNanos = clock.nanoTime();
    return clientId == ClientIds.ANONYMOUS || priority.equals(Priority.EXEMPT)
        ? priority
        : selectPriority(clientId, table.getCount(clientId, nowNanos) + 1, priority, nowNanos);
  }

  /** Reports that a request of {@code clientId} was shed, here or by a later server. */
  public void recordShed(long clientId) {
    long nowNanos = clock.nanoTime();
    // Heavy clients stay demoted until the sheds of this overload show that they are not its cause.
    double previousShare = nowNanos - overloadEndNanos < 0 ? heavyShedShare : 1;
    overloadEndNanos = nowNanos + OVERLOAD_NANOS;
    boolean isHeavy =
        clientId != ClientIds.ANONYMOUS
            && table.addCount(clientId, SHED_COUNT, nowNanos) > burstCount;
    heavyShedShare = previousShare + ((isHeavy ? 1 : 0) - previousShare) / SHED_SMOOTHING_COUNT;
  }

  private Priority selectPriority(long clientId, int count, Priority priority, long nowNanos) {
    if (clientId == ClientIds.ANONYMOUS
        || priority.isBestEffort()
        || nowNanos - sharedEndNanos >= 0) {
      return priority;
    }
    if (count <= burstCount) {
      return rankLightClient(clientId, count, priority);
    }
    // Equally heavy clients can be in two adjacent classes.
    int excess = getWeightClass(count) - (lightestClass == 0 ? 0 : lightestClass + 1);
    if (excess <= 0) {
      return priority;
    }
    if (nowNanos - overloadEndNanos >= 0) {
      return Priority.ofDemotion(1);
    }
    return Math.max(heavyRequestShare, heavyShedShare) >= MIN_HEAVY_SHARE
        ? computeDemotion(excess, priority)
        : rankLightClient(clientId, count, priority);
  }

  private static Priority computeDemotion(int excess, Priority priority) {
    int demotion = Math.min(1 + excess, Priority.MAX_DEMOTION);
    return Priority.ofDemotion(
        priority.isCritical() ? Math.max(2, demotion - CRITICAL_LEVEL_COUNT) : demotion);
  }

  private Priority rankLightClient(long clientId, int count, Priority priority) {
    if (!priority.equals(Priority.NORMAL)) {
      return priority;
    }
    double fraction = (ClientIds.mixBits(clientId ^ hourHash) >>> Integer.SIZE) * 0x1p-32;
    return Priority.ofRank((count > 1 ? MIN_KNOWN_RANK : MIN_NEW_RANK) + RANK_RANGE * fraction);
  }

  /** Returns 0 up to {@code burstCount}, 1 up to twice that, 2 up to four times that, and so on. */
  private int getWeightClass(int count) {
    return count <= burstCount
        ? 0
        : Integer.SIZE - Integer.numberOfLeadingZeros((count - 1) / burstCount);
  }

  private synchronized void startWindow(long nowNanos) {
    if (nowNanos - windowEndNanos < 0) {
      return;
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    hourHash = ClientIds.mixBits(~(wallClock.millis() / HOURS.toMillis(1)));
    int[] counts = requestCounts.clone();
    Arrays.fill(requestCounts, 0);
    int totalCount = Arrays.stream(counts).sum();
    heavyRequestShare = (double) (totalCount - counts[0]) / Math.max(1, totalCount);
    int weightClass = 0;
    int lighterCount = counts[0];
    while (lighterCount < MIN_LIGHTEST_SHARE * totalCount) {
      lighterCount += counts[++weightClass];
    }
    lightestClass = weightClass;
  }
}
