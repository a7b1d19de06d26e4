package dev.marisol.services.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.EndpointSelector.Balancing;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Lets a rider learn the outcome of a booking whose booking node has too few requests to earn a
 * retry. While the chain is healthy, the rider's marked repeat is forwarded as a request of its
 * own. See journal/marked-repeat-on-a-quiet-chain.md.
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

  private final Topology topology;

  /** One for each booking node if keys have affinity, and otherwise one for them all. */
  private final List<RequestTimes> requestTimes;

  /** When each booking first failed at this gateway, by the hash of its key and id. */
  private final Int2LongLinkedOpenHashMap firstFailureTimes = new Int2LongLinkedOpenHashMap();

  private long failureNanos;

  /** A ring of the times of the latest original requests. */
  private static final class RequestTimes {
    private final long[] times;
    private int oldestIndex;

    RequestTimes(int size, long nowNanos) {
      times = new long[size];
      Arrays.fill(times, nowNanos - WINDOW_NANOS);
    }

    void addRequest(long startNanos) {
      times[oldestIndex] = startNanos;
      oldestIndex = (oldestIndex + 1) % times.length;
    }

    boolean isQuietAt(long nowNanos) {
      return nowNanos - times[oldestIndex] >= WINDOW_NANOS;
    }
  }

  RepeatClassifier(Topology topology, Balancing balancing, NanoClock clock, RequestHandler next) {
    this.clock = clock;
    this.next = next;
    this.topology = topology;
    int ringCount = balancing == Balancing.AFFINITY ? topology.bookingNodes() : 1;
    int ringSize = REQUESTS_PER_RETRY * topology.bookingNodes() / ringCount;
    requestTimes =
        Stream.generate(() -> new RequestTimes(ringSize, clock.nanoTime()))
            .limit(ringCount)
            .toList();
    failureNanos = clock.nanoTime();
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    long startNanos = context.deadline().getStartNanos();
    boolean isOriginal = !context.isRetry() || isLateRepeat(request, startNanos);
    if (isOriginal) {
      getRequestTimes(request).addRequest(startNanos);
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

  private RequestTimes getRequestTimes(Message request) {
    return requestTimes.get(
        requestTimes.size() > 1 && request instanceof RiderRequest riderRequest
            ? Placement.getBookingNode(riderRequest.key(), topology)
            : 0);
  }

  private boolean isLateRepeat(Message request, long startNanos) {
    return getRequestTimes(request).isQuietAt(startNanos)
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
