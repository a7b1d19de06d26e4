package dev.marisol.services.tier;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.BaselineRate;
import dev.marisol.runtime.Message;
import dev.marisol.services.call.CallStacks;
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

  private static final double MIN_WINDOW_CREDIT = 16;

  private final BaselineRate creditRate;
  private final MeasuredAdmission stage;
  private int waitingCount;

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
    double share = context.isRetry() ? RETRY_SHARE : TIER_SHARE;
    if (waitingCount >= share * Math.max(MIN_WINDOW_CREDIT, windowCredit)
        && stage.shouldRefusePromptly(context)) {
      return null;
    }
    waitingCount++;
    return new WaitingTicket();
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
