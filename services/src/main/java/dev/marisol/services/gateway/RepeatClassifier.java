package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Objects;

/**
 * Lets a rider learn the outcome of a booking on a chain with too few requests to earn a retry.
 * While that chain is healthy, the rider's marked repeat is forwarded as a request of its own. See
 * journal/marked-repeat-on-a-quiet-chain.md.
 */
final class RepeatClassifier implements RequestHandler {
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  /** In one window, this many requests earn a booking node one retry, with a margin. */
  private static final int REQUESTS_PER_RETRY = 16;

  /** Longer than the hedges and retries of one request last, which must stay within the budget. */
  private static final long MIN_HEALTHY_NANOS = 2 * Refusal.RETRY_AFTER_NANOS;

  private static final int MAX_FAILED_BOOKINGS = 1024;

  private final NanoClock clock;
  private final RequestHandler next;

  /** A ring of the times of the latest original requests. */
  private final long[] requestTimes;

  /** When each booking first failed at this gateway, by the hash of its key and id. */
  private final Int2LongLinkedOpenHashMap firstFailureTimes = new Int2LongLinkedOpenHashMap();

  private int oldestIndex;
  private long failureNanos;

  RepeatClassifier(int bookingNodeCount, NanoClock clock, RequestHandler next) {
    this.clock = clock;
    this.next = next;
    requestTimes = new long[REQUESTS_PER_RETRY * bookingNodeCount];
    Arrays.fill(requestTimes, clock.nanoTime() - WINDOW_NANOS);
    failureNanos = clock.nanoTime();
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    long startNanos = context.deadline().getStartNanos();
    boolean isOriginal = !context.isRetry() || isLateRepeat(request, startNanos);
    if (isOriginal) {
      requestTimes[oldestIndex] = startNanos;
      oldestIndex = (oldestIndex + 1) % requestTimes.length;
    }
    next.handle(
        request,
        new RequestContext(context.deadline(), context.priority(), !isOriginal),
        reply -> {
          if (reply instanceof Refusal) {
            recordFailure(request, isOriginal);
          }
          responder.reply(reply);
        });
  }

  private boolean isLateRepeat(Message request, long startNanos) {
    return startNanos - requestTimes[oldestIndex] >= WINDOW_NANOS
        && startNanos - failureNanos >= MIN_HEALTHY_NANOS
        && request instanceof RiderRequest.BookSeat booking
        && startNanos - firstFailureTimes.getOrDefault(hashBooking(booking), startNanos)
            >= MIN_HEALTHY_NANOS;
  }

  private void recordFailure(Message request, boolean isOriginal) {
    long nowNanos = clock.nanoTime();
    if (isOriginal) {
      failureNanos = nowNanos;
    }
    if (request instanceof RiderRequest.BookSeat booking) {
      firstFailureTimes.putIfAbsent(hashBooking(booking), nowNanos);
      if (firstFailureTimes.size() > MAX_FAILED_BOOKINGS) {
        firstFailureTimes.removeFirstLong();
      }
    }
  }

  private static int hashBooking(RiderRequest.BookSeat booking) {
    return Objects.hash(booking.key(), booking.bookingId());
  }
}
