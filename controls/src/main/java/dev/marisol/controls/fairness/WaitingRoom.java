package dev.marisol.controls.fairness;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Queues new clients while a service is overloaded, and admits them in the order of their first
 * arrival. Until requests are shed it admits everyone.
 *
 * <p>A waiting client holds a signed ticket with its arrival time, and returns with it when told
 * to. So servers share only a key and the time of day. A token bucket admits new clients at the
 * rate that {@link AdmissionRate} measures. Only the oldest tickets may take a token: each second
 * the server sets the age that the tickets of the last second, 1.5 times as many as it can admit,
 * had reached. Clients that have left, or that return to another server, therefore hold up nobody.
 *
 * <p>An admitted client passes until it has been idle for 10 minutes. If one of its requests is
 * shed all the same, it gets a ticket that passes everywhere, so that its journey still finishes.
 *
 * <p>{@link ClientGate} shows how to use it. It takes 2.3 MiB. Thread-safe. See
 * journal/waiting-room.md.
 */
public final class WaitingRoom {
  /** The length of the shortest key. */
  public static final int MIN_KEY_BYTES = TicketSigner.MIN_KEY_BYTES;

  private static final int ADMITTED_ENTRY_COUNT = 1 << 18;
  private static final long SESSION_MILLIS = MINUTES.toMillis(10);
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** The size of the token bucket, in seconds of the admission rate. */
  private static final double BURST_SECONDS = 1;

  private static final double MIN_BURST_COUNT = 2;

  /** Of the bucket, for tickets above the minimum age. One that is 1 s older may use half of it. */
  private static final double RESERVED_SHARE = 0.5;

  /** More would disorder the queue, and fewer would leave tokens unused. */
  private static final double ELIGIBLE_PER_ADMISSION = 1.5;

  /** A client returns within this share of its estimated wait, in case the queue speeds up. */
  private static final double RETRY_SHARE = 0.75;

  private static final long MIN_RETRY_MILLIS = 1000;
  private static final long MAX_RETRY_SECONDS = 16;
  private static final long MAX_ESTIMATE_MILLIS = HOURS.toMillis(24);

  private static final int TIMEOUT_SMOOTHING_COUNT = 16;

  /** An idle server can miss such a timeout, and a busy client can make it the usual one. */
  private static final double MIN_TIMEOUT_SECONDS = 0.025;

  /** The time constant of {@link #getOwnShare}. With less, the servers' shares diverge. */
  private static final double OWN_SHARE_SECONDS = 10;

  /** The arrival time in the ticket of an admitted client. */
  private static final long ADMITTED_MILLIS = 0;

  /** The overload has ended once nobody was told to wait for this long. */
  private static final long CLOSING_NANOS = SECONDS.toNanos(MAX_RETRY_SECONDS + 1);

  /**
   * What to tell a client that must wait.
   *
   * @param ticket to be sent with all of the client's later requests
   * @param retryAfter when to send the request again: 1, 2, 4, 8 or 16 s
   */
  public record Wait(String ticket, Duration estimatedWait, Duration retryAfter) {}

  private final TicketSigner signer;
  private final NanoClock clock;
  private final InstantSource wallClock;
  private final long startMillis;
  private final TicketCounter ticketCounter;
  private final AgeHistogram ages = new AgeHistogram();
  private final ClientTable admittedClients = new ClientTable(ADMITTED_ENTRY_COUNT);
  private final AdmissionRate criticalRate = new AdmissionRate();
  private final AdmissionRate otherRate = new AdmissionRate();

  /** Clients per second, or infinity without an overload. */
  private double admissionRate = Double.POSITIVE_INFINITY;

  /** The mean timeout of the answered requests. */
  private double usualTimeoutSeconds;

  private double tokenCount;
  private long minAgeMillis;
  private int admissionCount;

  /** The new clients of this period that another server had admitted. */
  private int transferCount;

  /** Whether the caller adds admission tickets to answers, so that clients move between servers. */
  private boolean issuesAdmissionTickets;

  private double recentAdmissions;
  private double recentTransfers;
  private long refillNanos;
  private long periodStartNanos;
  private long agesStartNanos;
  private long lastWaitNanos;
  private long lastDeferralNanos;

  /** Creates a waiting room with the system's clocks. */
  public WaitingRoom(byte[] key) {
    this(key, NanoClock.SYSTEM, InstantSource.system());
  }

  /**
   * Creates an empty waiting room.
   *
   * @param key a secret of at least {@link #MIN_KEY_BYTES} bytes, the same on every server
   * @param wallClock orders the tickets, so the servers' clocks should agree within a second
   */
  public WaitingRoom(byte[] key, NanoClock clock, InstantSource wallClock) {
    signer = new TicketSigner(key);
    this.clock = clock;
    this.wallClock = wallClock;
    startMillis = wallClock.millis();
    ticketCounter = new TicketCounter(startMillis);
    refillNanos = clock.nanoTime();
    periodStartNanos = refillNanos;
    agesStartNanos = refillNanos;
    lastWaitNanos = refillNanos;
    lastDeferralNanos = refillNanos - CLOSING_NANOS;
  }

  /**
   * Returns null if the request is admitted.
   *
   * @param ticketText a forged or expired ticket, or that of another client, counts as none
   * @param priority the ticket of a demoted client delays nobody, however often it is presented
   * @param isRetry a retry or hedge admits no client in an overload. Its first attempt is at
   *     another server, whose delay would otherwise use up the tokens of this one
   */
  synchronized @Nullable Wait findWait(
      long clientId, @Nullable CharSequence ticketText, Priority priority, boolean isRetry) {
    long nowNanos = advanceTime();
    if (admittedClients.getIdleNanos(clientId, nowNanos) > MILLISECONDS.toNanos(SESSION_MILLIS)) {
      Ticket ticket = findValidTicket(ticketText, clientId);
      if (ticket == null || ticket.arrivalMillis() != ADMITTED_MILLIS) {
        if (isRetry && isOverloaded()) {
          return deferClient(clientId, ticket);
        }
        Wait wait =
            ticket == null
                ? findWaitOfArrival(clientId)
                : findWaitOfTicket(clientId, ticket, priority);
        if (wait != null) {
          lastWaitNanos = nowNanos;
          return wait;
        }
        admissionCount++;
      } else if (issuesAdmissionTickets) {
        transferCount++;
      }
    }
    admittedClients.addCount(clientId, 1, nowNanos);
    return null;
  }

  /** Returns whether clients wait, so that a request without an identity must not pass them. */
  public synchronized boolean hasWaitingClients() {
    return advanceTime() - lastDeferralNanos < MILLISECONDS.toNanos(2 * MIN_RETRY_MILLIS);
  }

  /** Returns whether the client's last request was the one that admitted it. */
  synchronized boolean isNewlyAdmitted(long clientId) {
    return admittedClients.getCount(clientId, clock.nanoTime()) == 1;
  }

  /** Returns a ticket that passes everywhere, if the client {@code isNew} in an overload. */
  synchronized @Nullable String findAdmissionTicket(long clientId, boolean isNew) {
    issuesAdmissionTickets = true;
    return isNew && isOverloaded() ? signer.formatTicket(createAdmissionTicket(), clientId) : null;
  }

  /** Reports that an admitted request was answered. */
  synchronized void recordAnswer(Priority priority, Deadline deadline) {
    if (!priority.isBestEffort()) {
      getRate(priority).recordAnswer(toSeconds(deadline.getElapsedNanos()));
      usualTimeoutSeconds +=
          (getTimeoutSeconds(deadline) - usualTimeoutSeconds) / TIMEOUT_SMOOTHING_COUNT;
    }
  }

  /**
   * Reports that an admitted request was shed, and so was not executed. Returns the reply to send
   * in place of the shed, or null for a {@linkplain Priority#isBestEffort best-effort} request.
   */
  synchronized @Nullable Wait recordShed(long clientId, Priority priority, Deadline deadline) {
    // Any client could otherwise open the room, by sending timeouts that are too short to meet.
    if (priority.isBestEffort()
        || getTimeoutSeconds(deadline) <= Math.max(MIN_TIMEOUT_SECONDS, usualTimeoutSeconds / 2)) {
      return null;
    }
    getRate(priority).recordShed();
    lastWaitNanos = clock.nanoTime();
    Ticket ticket = createAdmissionTicket();
    return createWait(clientId, ticket, ticket.admissionMillis());
  }

  private Ticket createAdmissionTicket() {
    return new Ticket(ADMITTED_MILLIS, wallClock.millis(), /* isCounted= */ true);
  }

  private @Nullable Wait findWaitOfArrival(long clientId) {
    if (!isOverloaded() || (!hasWaitingClients() && tryTakeToken(0))) {
      return null;
    }
    return deferClient(clientId, null);
  }

  /** Returns the wait of a client that keeps {@code ticket}, or else gets its first one. */
  private Wait deferClient(long clientId, @Nullable Ticket ticket) {
    long nowMillis = wallClock.millis();
    long arrivalMillis = ticket == null ? nowMillis : ticket.arrivalMillis();
    long admissionMillis = estimateAdmissionMillis(arrivalMillis, nowMillis);
    return createWait(
        clientId,
        new Ticket(arrivalMillis, admissionMillis, ticket != null && ticket.isCounted()),
        nowMillis);
  }

  private @Nullable Wait findWaitOfTicket(long clientId, Ticket ticket, Priority priority) {
    long nowMillis = wallClock.millis();
    long arrivalMillis = ticket.arrivalMillis();
    // This server has not counted the tickets from before its start, so it keeps their estimates.
    boolean isInherited = arrivalMillis < startMillis;
    if (!isOverloaded()) {
      return isInherited && ticket.admissionMillis() > nowMillis
          ? createWait(clientId, ticket, nowMillis)
          : null;
    }
    if (!priority.isDemoted()) {
      ages.recordAge(nowMillis - arrivalMillis);
      if (!ticket.isCounted()) {
        ticketCounter.recordTicket(arrivalMillis);
      }
    }
    long excessMillis = nowMillis - arrivalMillis - minAgeMillis;
    if (excessMillis >= 0 && tryTakeToken(excessMillis)) {
      return null;
    }
    if (!priority.isDemoted()) {
      lastDeferralNanos = clock.nanoTime();
    }
    long admissionMillis =
        Math.max(
            isInherited ? ticket.admissionMillis() : nowMillis,
            estimateAdmissionMillis(arrivalMillis, nowMillis));
    return createWait(
        clientId, new Ticket(arrivalMillis, admissionMillis, /* isCounted= */ true), nowMillis);
  }

  private @Nullable Ticket findValidTicket(@Nullable CharSequence text, long clientId) {
    Ticket ticket = signer.parseTicket(text, clientId);
    long nowMillis = wallClock.millis();
    if (ticket == null || nowMillis - ticket.admissionMillis() > SESSION_MILLIS) {
      return null;
    }
    // After a clock was set back, a ticket from the future would never be old enough for a token.
    return ticket.arrivalMillis() > nowMillis
        ? new Ticket(nowMillis, nowMillis, ticket.isCounted())
        : ticket;
  }

  /** {@code excessMillis} is the age of the client's ticket less the minimum age. */
  private boolean tryTakeToken(long excessMillis) {
    double reservedCount =
        (getBucketSize() - 1) * RESERVED_SHARE / (1 + (double) excessMillis / MIN_RETRY_MILLIS);
    if (tokenCount < reservedCount + 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  private long estimateAdmissionMillis(long arrivalMillis, long nowMillis) {
    long aheadCount = ticketCounter.countTickets(nowMillis - minAgeMillis, arrivalMillis);
    return nowMillis
        + MIN_RETRY_MILLIS
        + Math.min(MAX_ESTIMATE_MILLIS, (long) (1000.0 * (double) aheadCount / getSteadyRate()));
  }

  private Wait createWait(long clientId, Ticket ticket, long nowMillis) {
    Duration estimatedWait = Duration.ofMillis(ticket.admissionMillis() - nowMillis);
    long maxSeconds = ticket.isCounted() ? MAX_RETRY_SECONDS : 1;
    long retrySeconds =
        Math.min(maxSeconds, (long) (RETRY_SHARE * (double) estimatedWait.toSeconds()));
    return new Wait(
        signer.formatTicket(ticket, clientId),
        estimatedWait,
        Duration.ofSeconds(Long.highestOneBit(Math.max(1, retrySeconds))));
  }

  /** Brings the rate, the minimum age and the tokens up to date, and returns the time. */
  private long advanceTime() {
    long nowNanos = clock.nanoTime();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      updateRate(nowNanos);
    }
    double agesSeconds = toSeconds(nowNanos - agesStartNanos);
    if (agesSeconds >= 1) {
      minAgeMillis = ages.findAgeMillis(ELIGIBLE_PER_ADMISSION * getSteadyRate() * agesSeconds);
      ages.clear();
      agesStartNanos = nowNanos;
    }
    tokenCount =
        isOverloaded()
            ? Math.min(
                getBucketSize(), tokenCount + admissionRate * toSeconds(nowNanos - refillNanos))
            : 0;
    refillNanos = nowNanos;
    return nowNanos;
  }

  private void updateRate(long nowNanos) {
    double seconds = toSeconds(nowNanos - periodStartNanos);
    periodStartNanos = nowNanos;
    ticketCounter.advanceTime(wallClock.millis());
    criticalRate.endPeriod(seconds, admissionCount + transferCount);
    otherRate.endPeriod(seconds, admissionCount + transferCount);
    double decay = isOverloaded() ? StrictMath.exp(-seconds / OWN_SHARE_SECONDS) : 0;
    recentAdmissions = decay * recentAdmissions + admissionCount;
    recentTransfers = decay * recentTransfers + transferCount;
    transferCount = 0;
    admissionCount = 0;
    if (nowNanos - lastWaitNanos > CLOSING_NANOS) {
      criticalRate.forgetCapacity();
      otherRate.forgetCapacity();
    }
    admissionRate =
        Math.min(criticalRate.getCurrentRate(), otherRate.getCurrentRate()) * getOwnShare();
  }

  private boolean isOverloaded() {
    return Double.isFinite(admissionRate);
  }

  private double getBucketSize() {
    return Math.max(MIN_BURST_COUNT, BURST_SECONDS * getSteadyRate());
  }

  /** Timeouts over 1 s count as that long, since a request may have none. */
  private static double getTimeoutSeconds(Deadline deadline) {
    return Math.min(1, toSeconds(deadline.getTimeoutNanos()));
  }

  private static double toSeconds(long nanos) {
    return (double) nanos / (double) SECONDS.toNanos(1);
  }

  private double getSteadyRate() {
    return Math.min(criticalRate.getSteadyRate(), otherRate.getSteadyRate()) * getOwnShare();
  }

  /**
   * Returns the share of its new clients that this server has admitted itself. The rates count a
   * client at every server that it reaches, as they must before an overload, when it has no ticket.
   */
  private double getOwnShare() {
    return (recentAdmissions + 1) / (recentAdmissions + 1 + recentTransfers);
  }

  private AdmissionRate getRate(Priority priority) {
    return priority.isCritical() ? criticalRate : otherRate;
  }
}
