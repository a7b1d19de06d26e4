package dev.marisol.services.tier;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.BaselineRate;
import dev.marisol.runtime.Message;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import org.jspecify.annotations.Nullable;

/**
 * Sheds on arrival the bookings that would reach the store after a surge has ended, in greater
 * number than the bound on store attempts then allows. The check before the store would refuse them
 * only after their wait. See journal/delayed-first-attempts.md.
 */
public final class QueuedBookingLimit implements AdmissionPolicy {
  /** Of a window's credit. Gateways and booking nodes may both have a queue. */
  private static final double TIER_SHARE = 0.45;

  /** Lower, so that retries, which need credit themselves, do not displace what earns it. */
  private static final double RETRY_SHARE = 0.01;

  /**
   * Of each limit, for reads of a booking. They need the store too, but must not displace bookings.
   */
  private static final double READ_SHARE = 0.5;

  private static final double MIN_WINDOW_CREDIT = 16;

  /** Of a window's requests at the baseline rate, the share that refusals can reliably repay. */
  private static final double REPAYABLE_SHARE = 0.7;

  /** After a longer wait in both tiers, the check before the store allows only the credit. */
  private static final long MAX_SHORT_WAIT_NANOS =
      (long)
          (TIER_SHARE * CallStacks.AMPLIFICATION_RATIO * CallStacks.AMPLIFICATION_WINDOW.toNanos());

  private final BaselineRate creditRate;
  private final MeasuredAdmission stage;
  private final BaselineRate requestRate;
  private final int queueingTierCount;
  private final NanoClock clock;
  private long bookingOverflowEndNanos;
  private long readOverflowEndNanos;
  private int waitingCount;

  /**
   * Creates a limit that always counts, and sheds only while {@code stage} has a long queue.
   *
   * @param queueingTierCount the tiers ahead of the store that have such a limit
   */
  public QueuedBookingLimit(NanoClock clock, MeasuredAdmission stage, int queueingTierCount) {
    this.clock = clock;
    this.bookingOverflowEndNanos = clock.nanoTime();
    this.readOverflowEndNanos = bookingOverflowEndNanos;
    this.requestRate = new BaselineRate(clock);
    this.queueingTierCount = queueingTierCount;
    this.creditRate = new BaselineRate(clock);
    this.stage = stage;
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    boolean isCacheable = request instanceof ReadAvailability;
    if (!context.isRetry()) {
      creditRate.recordRequest(CallStacks.AMPLIFICATION_RATIO + (isCacheable ? 1 : 0));
      requestRate.recordRequest(1);
    }
    if (isCacheable) {
      return Ticket.UNTRACKED;
    }
    double windowCredit = creditRate.getRate() * CallStacks.AMPLIFICATION_WINDOW.toSeconds();
    boolean isBooking = request instanceof BookSeat;
    double share = (context.isRetry() ? RETRY_SHARE : TIER_SHARE) * getPriorityShare(isBooking);
    if (waitingCount >= share * Math.max(MIN_WINDOW_CREDIT, windowCredit)
        && stage.shouldRefusePromptly(context)
        && (context.isRetry() || !tryExtendQueue(isBooking))) {
      return null;
    }
    waitingCount++;
    return new WaitingTicket();
  }

  /**
   * Allows a queue that refusals of later requests could make up for if the load fell. A load that
   * overflows that queue too gains nothing from it, and keeps the short one for a window.
   */
  private boolean tryExtendQueue(boolean isBooking) {
    if (clock.nanoTime() - (isBooking ? bookingOverflowEndNanos : readOverflowEndNanos) < 0) {
      return false;
    }
    double windowRequestCount = requestRate.getRate() * CallStacks.AMPLIFICATION_WINDOW.toSeconds();
    double share = getPriorityShare(isBooking);
    if (stage.getQueueDelayNanos() < share * MAX_SHORT_WAIT_NANOS
        && waitingCount < share * REPAYABLE_SHARE * windowRequestCount / queueingTierCount) {
      return true;
    }
    readOverflowEndNanos = clock.nanoTime() + CallStacks.AMPLIFICATION_WINDOW.toNanos();
    if (isBooking) {
      bookingOverflowEndNanos = readOverflowEndNanos;
    }
    return false;
  }

  private static double getPriorityShare(boolean isBooking) {
    return isBooking ? 1 : READ_SHARE;
  }

  private final class WaitingTicket implements Ticket {
    private boolean isWaiting = true;

    @Override
    public void onStart() {
      endWait();
    }

    @Override
    public void onDrop() {
      endWait();
    }

    @Override
    public void onIgnore() {
      endWait();
    }

    private void endWait() {
      if (isWaiting) {
        isWaiting = false;
        waitingCount--;
      }
    }
  }
}
