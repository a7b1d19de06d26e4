package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * The {@code admission} control for a node that only its CPU limits. Its queue is its socket
 * buffers, so a request's age is queue delay only while the event loop has no idle time.
 *
 * <p>An inner node gains nothing by shedding, which costs as much as serving and would come late.
 * It reports the backlog, and its callers hold work back. A gateway has no such caller, so it
 * sheds.
 */
public final class SaturationAdmission implements AdmissionPolicy {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(10);
  private static final double SATURATED_SHARE = 0.9;
  private static final long MIN_SATURATION_NANOS = MILLISECONDS.toNanos(250);
  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(100);
  private static final long OVERLOAD_LIFETIME_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final boolean isEntryTier;
  private long sampleStartNanos;
  private long sampleBusyNanos;
  private int saturatedSampleCount;
  private long saturatedNanos;
  private long backlogNanos;

  /** The backlog of a pause is served, not shed, for as long as the pause lasted. */
  private long caughtUpNanos;

  /** Shedding gives the loop idle time, which must not end the overload. */
  private long overloadedUntilNanos;

  public SaturationAdmission(EventLoop loop, boolean isEntryTier) {
    this.loop = loop;
    this.isEntryTier = isEntryTier;
    this.sampleStartNanos = loop.nanoTime();
    this.caughtUpNanos = sampleStartNanos;
    this.overloadedUntilNanos = sampleStartNanos;
  }

  public long getBacklogNanos() {
    return backlogNanos;
  }

  @Override
  public @Nullable Ticket tryAdmit(Message request, RequestContext context) {
    long nowNanos = loop.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      long gapNanos = nowNanos - sampleStartNanos;
      if (Math.min(gapNanos, nowNanos - context.deadline().getStartNanos()) > MIN_PAUSE_NANOS) {
        caughtUpNanos = nowNanos + gapNanos;
      }
      takeSample(nowNanos);
    }
    backlogNanos = Math.min(saturatedNanos, nowNanos - context.deadline().getStartNanos());
    boolean isOverloaded =
        saturatedNanos > MIN_SATURATION_NANOS || nowNanos - overloadedUntilNanos < 0;
    if (!isEntryTier
        || !isOverloaded
        || backlogNanos <= MAX_AGE_NANOS
        || nowNanos - caughtUpNanos < 0
        || context.priority().isCritical()) {
      return Ticket.UNTRACKED;
    }
    overloadedUntilNanos = nowNanos + OVERLOAD_LIFETIME_NANOS;
    return null;
  }

  private void takeSample(long nowNanos) {
    long busyNanos = loop.getBusyNanos();
    long elapsedNanos = nowNanos - sampleStartNanos;
    boolean isSaturated = busyNanos - sampleBusyNanos > SATURATED_SHARE * elapsedNanos;
    saturatedSampleCount = isSaturated ? saturatedSampleCount + 1 : 0;
    // A pause is one long sample, and must not count as sustained saturation.
    saturatedNanos =
        isSaturated
            ? Math.min(saturatedNanos + elapsedNanos, 5 * SAMPLE_NANOS * saturatedSampleCount)
            : 0;
    sampleStartNanos = nowNanos;
    sampleBusyNanos = busyNanos;
  }
}
