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

  private final BaselineRate creditRate;
  private final MeasuredAdmission stage;
  private int waitingCount;
  private int waitingBookingCount;

  /** Creates a limit that always counts, and sheds only while {@code stage} has a long queue. */
  public QueuedBookingLimit(NanoClock clock, MeasuredAdmission stage) {
    this.creditRate = new BaselineRate(clock);
    this.stage = stage;
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    boolean isCacheable = request instanceof ReadAvailability;
    if (!context.isRetry()) {
      creditRate.recordRequest(CallStacks.AMPLIFICATION_RATIO + (isCacheable ? 1 : 0));
    }
    if (isCacheable) {
      return Ticket.UNTRACKED;
    }
    double windowCredit = creditRate.getRate() * CallStacks.AMPLIFICATION_WINDOW.toSeconds();
    double limit =
        (context.isRetry() ? RETRY_SHARE : TIER_SHARE) * Math.max(MIN_WINDOW_CREDIT, windowCredit);
    boolean isBooking = request instanceof BookSeat;
    // Reads pass their share while the queue is short, which must leave bookings the rest.
    boolean isFull =
        isBooking
            ? waitingCount >= limit && waitingBookingCount >= (1 - READ_SHARE) * limit
            : waitingCount >= READ_SHARE * limit;
    if (isFull && stage.shouldRefusePromptly(context)) {
      return null;
    }
    waitingCount++;
    waitingBookingCount += isBooking ? 1 : 0;
    return new WaitingTicket(isBooking);
  }

  private final class WaitingTicket implements Ticket {
    private final boolean isBooking;
    private boolean isWaiting = true;

    WaitingTicket(boolean isBooking) {
      this.isBooking = isBooking;
    }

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
        waitingBookingCount -= isBooking ? 1 : 0;
      }
    }
  }
}
