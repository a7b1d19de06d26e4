package dev.marisol.controls.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Queues new clients while a service is overloaded, and admits them in the order of their first
 * arrival, at the rate that {@link AdmissionRate} measures. Until requests are shed it admits
 * everyone.
 *
 * <p>A waiting client holds a signed ticket with its arrival time, so servers share only a key and
 * the time of day. Each server releases the arrival times in order. A client that has been admitted
 * passes until it has been idle for 10 minutes. If one of its requests is shed all the same, it
 * gets a ticket for the front of the queue, so that its journey still finishes.
 *
 * <p>Call {@link #findWait} for each request. If that admits it, report its reply to {@link
 * #recordAnswer} or {@link #recordShed}. It takes 2.3 MiB. Thread-safe. See
 * journal/waiting-room.md.
 */
public final class WaitingRoom {
  /** The request and response header that holds a ticket. */
  public static final String TICKET_HEADER = "Queue-Ticket";

  /** The shortest key. */
  public static final int MIN_KEY_BYTES = TicketSigner.MIN_KEY_BYTES;

  private static final int ADMITTED_ENTRY_COUNT = 1 << 18;
  private static final long SESSION_MILLIS = MINUTES.toMillis(10);
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /**
   * Tickets are released at the rate of admissions plus {@code credit / RELEASE_SECONDS}. A
   * released client takes about a second to return and spend its credit, and one who has left never
   * does.
   */
  private static final double RELEASE_SECONDS = 3;

  /** Bounds the credit while nobody waits, in seconds of the admission rate. */
  private static final double BURST_SECONDS = 0.5;

  /** Bounds the credit while few released clients return, in seconds of the admission rate. */
  private static final double MAX_CREDIT_SECONDS = 30;

  /** Bounds the negative credit, in the same unit. */
  private static final double MAX_DEBT_SECONDS = 1;

  /** The time constant of the average rate of releases, which estimates a wait. */
  private static final double ESTIMATE_SECONDS = 5;

  /** A client returns within this share of its estimated wait, in case the queue speeds up. */
  private static final double RETRY_SHARE = 0.75;

  private static final long MAX_RETRY_SECONDS = 16;

  /** An arrival time that every server has released. */
  private static final long FRONT_MILLIS = 0;

  /** The overload has ended once nobody has waited and nothing was saturated for this long. */
  private static final double CLOSING_SECONDS = 10;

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
  private final TicketQueue queue;
  private final ClientTable admittedClients = new ClientTable(ADMITTED_ENTRY_COUNT);
  private final AdmissionRate criticalRate = new AdmissionRate();
  private final AdmissionRate otherRate = new AdmissionRate();

  /** The clients that may still be admitted. Ticket holders can make it negative. */
  private double credit = Double.POSITIVE_INFINITY;

  /** When the last known client with a ticket from before {@link #startMillis} is admitted. */
  private long inheritedEndMillis;

  private boolean hasInheritedQueue;
  private double idleSeconds;
  private double releaseRate;
  private int admissionCount;
  private long periodStartNanos;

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
    queue = new TicketQueue(startMillis);
    periodStartNanos = clock.nanoTime();
  }

  /**
   * Returns null if the request is admitted.
   *
   * @param ticketText a forged or expired ticket, or that of another client, counts as none
   * @param priority a demoted client tends to ignore its tickets, so they delay nobody
   */
  public synchronized @Nullable Wait findWait(
      long clientId, @Nullable CharSequence ticketText, Priority priority) {
    long nowNanos = advanceTime();
    if (admittedClients.getIdleNanos(clientId, nowNanos) > MILLISECONDS.toNanos(SESSION_MILLIS)) {
      Wait wait = findWaitOfNewClient(clientId, ticketText, priority);
      if (wait != null) {
        return wait;
      }
      credit--;
      admissionCount++;
    }
    admittedClients.recordRequest(clientId, nowNanos);
    return null;
  }

  /** Returns whether clients wait, so that a request without an identity must not pass them. */
  public synchronized boolean hasWaitingClients() {
    advanceTime();
    return !queue.isEmpty();
  }

  /** Reports that an admitted request was answered. */
  public synchronized void recordAnswer(Priority priority) {
    if (!priority.isBestEffort()) {
      getRate(priority).recordAnswer();
    }
  }

  /**
   * Reports that an admitted request was shed, and so was not executed. Returns the reply to send
   * in place of the shed, or null for a {@linkplain Priority#isBestEffort best-effort} request.
   */
  public synchronized @Nullable Wait recordShed(long clientId, Priority priority) {
    if (priority.isBestEffort()) {
      return null;
    }
    getRate(priority).recordShed();
    return createWait(clientId, new Ticket(FRONT_MILLIS, wallClock.millis()), 0);
  }

  private @Nullable Wait findWaitOfNewClient(
      long clientId, @Nullable CharSequence ticketText, Priority priority) {
    long nowMillis = wallClock.millis();
    queue.advanceTime(nowMillis);
    Ticket ticket = signer.parseTicket(ticketText, clientId);
    if (ticket == null || nowMillis - ticket.admissionMillis() > SESSION_MILLIS) {
      if (queue.isEmpty() && credit >= 1 && nowMillis >= inheritedEndMillis) {
        return null;
      }
      if (!priority.isDemoted()) {
        queue.recordTicket();
      }
      return estimateWait(clientId, nowMillis, nowMillis);
    }
    // This server has not counted the tickets from before its start, so it trusts their estimates.
    if (ticket.arrivalMillis() < startMillis) {
      long waitMillis = ticket.admissionMillis() - nowMillis;
      if (waitMillis <= 0 || ticket.arrivalMillis() == FRONT_MILLIS) {
        return null;
      }
      inheritedEndMillis = Math.max(inheritedEndMillis, ticket.admissionMillis());
      return createWait(clientId, ticket, waitMillis);
    }
    // A server that is ahead of the others would otherwise admit all of their clients too.
    return queue.countWaiting(ticket.arrivalMillis()) > 0
            || credit < -MAX_DEBT_SECONDS * getSteadyRate()
        ? estimateWait(clientId, ticket.arrivalMillis(), nowMillis)
        : null;
  }

  private Wait estimateWait(long clientId, long arrivalMillis, long nowMillis) {
    double seconds = queue.countWaiting(arrivalMillis) / Math.max(getSteadyRate(), releaseRate);
    long waitMillis = (long) Math.min(1000 * seconds, (double) TicketQueue.MAX_WAIT_MILLIS);
    waitMillis += Math.max(0, inheritedEndMillis - nowMillis);
    return createWait(clientId, new Ticket(arrivalMillis, nowMillis + waitMillis), waitMillis);
  }

  private Wait createWait(long clientId, Ticket ticket, long waitMillis) {
    long retrySeconds = MILLISECONDS.toSeconds((long) (RETRY_SHARE * (double) waitMillis));
    return new Wait(
        signer.formatTicket(ticket, clientId),
        Duration.ofMillis(waitMillis),
        Duration.ofSeconds(
            Long.highestOneBit(Math.max(1, Math.min(retrySeconds, MAX_RETRY_SECONDS)))));
  }

  /** Ends the current period if it is over, and returns the time. */
  private long advanceTime() {
    long nowNanos = clock.nanoTime();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      endPeriod((double) (nowNanos - periodStartNanos) / (double) SECONDS.toNanos(1));
      periodStartNanos = nowNanos;
    }
    return nowNanos;
  }

  private void endPeriod(double seconds) {
    criticalRate.endPeriod(seconds, admissionCount);
    otherRate.endPeriod(seconds, admissionCount);
    admissionCount = 0;
    if (wallClock.millis() < inheritedEndMillis) {
      hasInheritedQueue = true;
      return;
    }
    if (hasInheritedQueue) {
      hasInheritedQueue = false;
      credit = 0;
      criticalRate.assumeSaturation();
      otherRate.assumeSaturation();
    }
    boolean isIdle = queue.isEmpty() && !criticalRate.isSaturated() && !otherRate.isSaturated();
    idleSeconds = isIdle ? idleSeconds + seconds : 0;
    if (idleSeconds > CLOSING_SECONDS) {
      criticalRate.forgetCapacity();
      otherRate.forgetCapacity();
    }
    double rate = Math.min(criticalRate.getCurrentRate(), otherRate.getCurrentRate());
    if (Double.isInfinite(credit) && !Double.isInfinite(rate)) {
      credit = 0;
    }
    double creditSeconds = queue.isEmpty() ? BURST_SECONDS : MAX_CREDIT_SECONDS;
    credit = Math.min(credit + rate * seconds, Math.max(1, rate * creditSeconds));
    double releasedCount =
        queue.releaseTickets(Math.max(0, rate + credit / RELEASE_SECONDS) * seconds);
    releaseRate +=
        (1 - StrictMath.exp(-seconds / ESTIMATE_SECONDS)) * (releasedCount / seconds - releaseRate);
  }

  private double getSteadyRate() {
    return Math.min(criticalRate.getSteadyRate(), otherRate.getSteadyRate());
  }

  private AdmissionRate getRate(Priority priority) {
    return priority.isCritical() ? criticalRate : otherRate;
  }
}
