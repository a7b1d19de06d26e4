package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.proxy.ReadCoalescer.SharedRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read that shares one upstream response with identical concurrent reads. The first is the
 * leader: it runs an {@link Exchange}, and copies the response as that passes through. The others
 * wait for the copy, and run their own exchange if the response may not be shared.
 *
 * <p>A leader that is late may have hung, so its followers elect another. They go on waiting for
 * the earlier ones too, and take the first response. Confined to its event loop.
 */
final class CoalescedRead extends LoopMember implements RequestHandler, ClientStream {
  static final int MAX_SHARED_BYTES = 1 << 20;

  /** A response whose body takes longer may be an endless stream. */
  private static final long MAX_BODY_NANOS = SECONDS.toNanos(1);

  /** A leader is late after this time, or after the timeout. */
  private static final long MAX_LEAD_NANOS = SECONDS.toNanos(5);

  /** A follower whose leader has no answer for it joins another, so that no stampede follows. */
  private static final int MAX_REJOIN_COUNT = 2;

  private final ProxyLoop loop;
  private final ClientRequest request;
  private final RouteTable.Match match;
  private final long arrivalNanos = NanoClock.SYSTEM.nanoTime();

  /** As of the arrival, since an exchange replaces the header with the time left. */
  private final long timeoutNanos;

  /** The requests that it waits for, the latest last. Empty once its response has begun. */
  private final List<SharedRequest> followed = new ArrayList<>();

  /** Null once the client has left, or {@link #writer} has it. */
  private @Nullable ClientStream client;

  private @Nullable Exchange exchange;
  private @Nullable SharedResponseWriter writer;

  /** Not null while it is a leader that may have followers. */
  private @Nullable SharedRequest led;

  private @Nullable SharedResponse copy;

  /** When the leader is late, or the body that it copies is. */
  private long sharingEndNanos;

  private boolean isLate;
  private boolean hasWaited;
  private int rejoinCount;

  CoalescedRead(
      ProxyLoop loop, ClientStream client, ClientRequest request, RouteTable.Match match) {
    this.loop = loop;
    this.client = client;
    this.request = request;
    this.match = match;
    timeoutNanos = readTimeoutNanos();
  }

  @Override
  public void start() {
    SharedRequest shared = loop.controls.coalescer.joinRequest(this, request.head());
    if (shared.leader != this) {
      hasWaited = true;
      followed.add(shared);
      loop.controls.metrics.followers.inc();
      return;
    }
    led = shared;
    sharingEndNanos =
        loop.getCoarseNanos()
            + ProxyLoop.SWEEP_PERIOD_NANOS
            + Math.min(MAX_LEAD_NANOS, loop.controls.settings.timeout().toNanos());
    loop.addMember(this);
    startExchange();
  }

  /**
   * The wait for a leader counts only against a timeout that the client has stated. The configured
   * one ends no request, so the gate must not shed a client that still waits as expired.
   */
  private void startExchange() {
    long nowNanos = NanoClock.SYSTEM.nanoTime();
    boolean restartsDeadline =
        hasWaited && !request.head().headers().contains(ContextHeaderNames.TIMEOUT);
    exchange = new Exchange(loop, this, request, match);
    exchange.startAt(restartsDeadline ? nowNanos : arrivalNanos, nowNanos);
  }

  // The events of a follower.

  private void onLeaderLate(SharedRequest shared) {
    if (dependsOn(shared)) {
      start();
    }
  }

  private void onLeaderShed(SharedRequest shared) {
    boolean mustRejoin = dependsOn(shared);
    followed.remove(shared);
    if (mustRejoin && rejoinCount++ < MAX_REJOIN_COUNT) {
      start();
    } else if (mustRejoin) {
      startExchange();
    }
  }

  private void onUnshareableResponse(SharedRequest shared) {
    boolean mustSend = exchange == null && followed.contains(shared);
    followed.remove(shared);
    if (mustSend) {
      startExchange();
    }
  }

  private void onSharedResponse(SharedRequest shared, SharedResponse response) {
    if (!followed.contains(shared)) {
      return;
    }
    if (!response.isValidFor(getAddresses(), timeoutNanos)) {
      onLeaderShed(shared);
      return;
    }
    loop.controls.metrics.coalescedRequests.inc();
    match.route().recordResponse(response.status().code());
    match.route().recordLatency(NanoClock.SYSTEM.nanoTime() - arrivalNanos);
    SharedResponseWriter started =
        new SharedResponseWriter(loop, Objects.requireNonNull(client), response);
    releaseClient();
    writer = started;
    started.start();
  }

  /** Returns whether {@code shared} is the latest attempt to get its response. */
  private boolean dependsOn(SharedRequest shared) {
    return exchange == null && !followed.isEmpty() && followed.get(followed.size() - 1) == shared;
  }

  private void stopFollowing() {
    followed.forEach(shared -> shared.removeFollower(this));
    followed.clear();
  }

  private List<String> getAddresses() {
    return request.head().headers().getAll(RequestRewriter.FORWARDED_FOR);
  }

  private long readTimeoutNanos() {
    String text = request.head().headers().get(ContextHeaderNames.TIMEOUT);
    try {
      return loop.controls
          .contextHeaders
          .readContext(text, /* retryValue= */ null, match.priority(), () -> 0, 0)
          .deadline()
          .getTimeoutNanos();
    } catch (IllegalArgumentException malformed) {
      return 0;
    }
  }

  // The events of its own exchange.

  @Override
  public void writeHead(HttpResponse head, boolean isLast) {
    if (!Responses.isInformational(head)) {
      stopFollowing();
      if (led != null) {
        beginSharing(led, head);
      }
      if (isLast && copy != null) {
        shareCopy(copy);
      }
    }
    if (client != null) {
      client.writeHead(head, isLast);
    }
  }

  private void beginSharing(SharedRequest shared, HttpResponse head) {
    boolean isShareable = SharedResponse.isShareable(head);
    boolean isPublic = loop.controls.coalescer.recordResponse(shared, head, isShareable);
    if (head.status().code() == HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
      endSharing(CoalescedRead::onLeaderShed);
    } else if (!isShareable || shared.close().isEmpty()) {
      endSharing(CoalescedRead::onUnshareableResponse);
    } else {
      copy =
          new SharedResponse(
              head.status(),
              head.headers().copy(),
              new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 0, MAX_SHARED_BYTES),
              isPublic,
              getAddresses(),
              timeoutNanos);
      sharingEndNanos = loop.getCoarseNanos() + MAX_BODY_NANOS;
    }
  }

  @Override
  public void writeContent(HttpContent content) {
    if (copy != null) {
      copyContent(copy, content);
    }
    if (client != null) {
      client.writeContent(content);
    } else {
      content.release();
    }
  }

  private void copyContent(SharedResponse response, HttpContent content) {
    ByteBuf bytes = content.content();
    if (bytes.readableBytes() > response.body().maxWritableBytes()
        || (content instanceof LastHttpContent last && !last.trailingHeaders().isEmpty())) {
      endSharing(CoalescedRead::onUnshareableResponse);
      return;
    }
    response.body().writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
    if (content instanceof LastHttpContent) {
      shareCopy(response);
    }
  }

  private void shareCopy(SharedResponse response) {
    endSharing((follower, shared) -> follower.onSharedResponse(shared, response));
  }

  private void endSharing(BiConsumer<CoalescedRead, SharedRequest> event) {
    SharedRequest shared = led;
    led = null;
    copy = null;
    loop.removeMember(this);
    if (shared != null) {
      notifyFollowers(shared, event);
      if (client == null) {
        loop.eventLoop.execute(Objects.requireNonNull(exchange)::onAbort);
      }
    }
  }

  private static void notifyFollowers(
      SharedRequest shared, BiConsumer<CoalescedRead, SharedRequest> event) {
    for (CoalescedRead follower : shared.close()) {
      follower.loop.eventLoop.execute(() -> event.accept(follower, shared));
    }
  }

  @Override
  void checkTimeouts(long nowNanos) {
    SharedRequest shared = Objects.requireNonNull(led);
    boolean isDue = nowNanos - sharingEndNanos >= 0;
    if ((client == null && shared.closeIfUnused()) || (isDue && copy != null)) {
      endSharing(CoalescedRead::onUnshareableResponse);
    } else if (isDue && !isLate && !match.isLongPoll()) {
      isLate = true;
      notifyFollowers(shared, CoalescedRead::onLeaderLate);
    }
  }

  /** A slow leader must not delay its followers, so it buffers what may be shared. */
  @Override
  public boolean isWritable() {
    return copy != null || client == null || client.isWritable();
  }

  @Override
  public boolean hasSentWithin(long periodNanos) {
    return client != null && client.hasSentWithin(periodNanos);
  }

  /** A read has no body to stop reading. */
  @Override
  public void setReading(boolean isReading) {}

  @Override
  public void abort() {
    stopFollowing();
    endSharing(CoalescedRead::onLeaderShed);
    if (client != null) {
      client.abort();
    }
  }

  // The events of its client.

  @Override
  public void onContent(HttpContent content) {
    throw new IllegalStateException("a coalesced read has no body");
  }

  @Override
  public void onWritable() {
    if (writer != null) {
      writer.writePieces();
    } else if (exchange != null) {
      exchange.onWritable();
    }
  }

  @Override
  public void onInputClosed() {
    if (client != null && exchange != null && (led == null || led.closeIfUnused())) {
      exchange.onInputClosed();
    }
  }

  @Override
  public void onAbort() {
    if (writer != null) {
      writer.stop();
    } else {
      releaseClient();
    }
  }

  /** A leader's exchange continues while it has followers. */
  private void releaseClient() {
    client = null;
    stopFollowing();
    if (led != null && led.closeIfUnused()) {
      endSharing(CoalescedRead::onUnshareableResponse);
    } else if (led == null && exchange != null) {
      exchange.onAbort();
    }
  }
}
