package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Repeats each of one shard's reads until its result is definite. A window of open reads grows with
 * each result and halves with each failure, so that the reads cannot overload the chain. After
 * {@link #RESULT_TIMEOUT_NANOS} without any result, the remaining reads are dropped.
 *
 * <p>A read mostly waits for polls and the network, so the window limits the rate long before any
 * node does. It therefore grows beyond its base size while reads are fast, and shrinks back to it
 * while they queue. See journal/after-the-measured-period.md.
 */
final class PacedReader {
  private static final long RESULT_TIMEOUT_NANOS = SECONDS.toNanos(15);
  static final long TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(20);

  /**
   * The gateway of a lost host never replies. So until a gateway has given a result, the timeout is
   * this long, times one more than the gateways that have failed in a row.
   */
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /** The largest window, as a multiple of the base window. */
  private static final int MAX_WINDOW_FACTOR = 8;

  /** One read and the use of its result. */
  interface Read {
    Message createRequest();

    /** Records {@code reply} and returns true, or returns false if it is not definite. */
    boolean tryRecord(Message reply, int gateway, long sendNanos);
  }

  private final EventLoop loop;
  private final List<Caller> gateways;
  private final long targetLatencyNanos;

  private final ArrayDeque<Read> unsentReads = new ArrayDeque<>();
  private int baseWindow;
  private int window = 1;
  private int openCount;

  /** The gateways to try, in order. {@link #position} is the index of the current one. */
  private int[] gatewayOrder = {};

  private int position;
  private int failedGatewayCount;
  private boolean hasResultFromGateway;
  private long lastResultNanos;

  /**
   * Creates a reader.
   *
   * @param targetLatencyNanos the longest round trip that lets the window exceed its base size
   */
  PacedReader(EventLoop loop, List<Caller> gateways, long targetLatencyNanos) {
    this.targetLatencyNanos = targetLatencyNanos;
    this.loop = loop;
    this.gateways = gateways;
  }

  void addRead(Read read) {
    unsentReads.add(read);
  }

  /** Sends through each gateway of {@code newGatewayOrder} until that fails. */
  void start(int newBaseWindow, int[] newGatewayOrder) {
    gatewayOrder = newGatewayOrder;
    baseWindow = newBaseWindow;
    lastResultNanos = loop.nanoTime();
    fillWindow();
  }

  boolean isFinished() {
    return openCount == 0 && unsentReads.isEmpty();
  }

  private void fillWindow() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastResultNanos > RESULT_TIMEOUT_NANOS) {
      unsentReads.clear();
    }
    while (openCount < window && !unsentReads.isEmpty()) {
      openCount++;
      Read read = unsentReads.remove();
      gateways
          .get(gatewayOrder[position])
          .call(
              read.createRequest(), RequestContext.DEFAULT, getTimeoutNanos(), new OpenRead(read));
    }
  }

  private long getTimeoutNanos() {
    return hasResultFromGateway
        ? TIMEOUT_NANOS
        : Math.min(TIMEOUT_NANOS, (1 + failedGatewayCount) * PROBE_TIMEOUT_NANOS);
  }

  private final class OpenRead implements ReplyHandler {
    private final Read read;
    private final int usedPosition = position;
    private final long sendNanos = loop.nanoTime();

    OpenRead(Read read) {
      this.read = read;
    }

    @Override
    public void onReply(Message reply) {
      if (read.tryRecord(reply, gatewayOrder[usedPosition], sendNanos)) {
        hasResultFromGateway |= usedPosition == position;
        failedGatewayCount = 0;
        lastResultNanos = loop.nanoTime();
        window =
            lastResultNanos - sendNanos <= targetLatencyNanos
                ? Math.min(window + 1, MAX_WINDOW_FACTOR * baseWindow)
                : Math.max(window - 1, Math.min(window + 1, baseWindow));
        releaseSlot();
      } else {
        retryLater();
      }
    }

    @Override
    public void onFailure(CallFailure failure) {
      retryLater();
    }

    private void retryLater() {
      window = Math.max(1, window / 2);
      if (usedPosition == position) {
        position = (position + 1) % gatewayOrder.length;
        failedGatewayCount++;
        hasResultFromGateway = false;
      }
      unsentReads.add(read);
      loop.schedule(BACKOFF_NANOS, this::releaseSlot);
    }

    private void releaseSlot() {
      openCount--;
      fillWindow();
    }
  }
}
