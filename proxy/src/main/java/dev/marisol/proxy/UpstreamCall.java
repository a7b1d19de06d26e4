package dev.marisol.proxy;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.Route;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one admitted request, of which one runs at a time.
 *
 * <p>A request that no upstream has processed is sent again at no cost. Any other is repeated only
 * if it is a {@linkplain ClientRequest#isRead read}, and then from the retry budget.
 */
final class UpstreamCall implements UpstreamListener {
  private static final int MAX_RETRY_COUNT = 2;

  private final ProxyLoop loop;
  private final ProxyControls controls;
  private final Exchange exchange;
  private final ClientRequest request;
  private final @Nullable RequestBody body;
  private final Route attempts = new Route();

  /** A declared long poll is no load for its upstream. */
  private final boolean isLongPoll;

  private RequestContext context;

  /** The upstream of the current attempt, until the head of its response arrives. */
  private @Nullable Upstream awaitedUpstream;

  private @Nullable UpstreamStream stream;
  private int nextContentIndex;
  private int unprocessedCount;
  private int retryCount;
  private boolean mayBeStale;
  private boolean isWaitingInPool;

  UpstreamCall(
      ProxyLoop loop,
      Exchange exchange,
      ClientRequest request,
      @Nullable RequestBody body,
      RequestContext context,
      boolean isLongPoll) {
    this.loop = loop;
    this.exchange = exchange;
    this.request = request;
    this.body = body;
    this.context = context;
    this.isLongPoll = isLongPoll;
    controls = loop.controls;
  }

  void start() {
    if (!context.isRetry()) {
      controls.retryBudget.recordRequest();
    }
    startAttempt();
  }

  private void startAttempt() {
    UpstreamPool pool = loop.selectPool(attempts);
    awaitedUpstream = pool.upstream;
    if (!isLongPoll) {
      pool.upstream.load.addRequest();
    }
    nextContentIndex = 0;
    pool.openStream(this);
    if (stream == null) {
      exchange.excludeLoopLag();
    }
  }

  @Override
  public void setWaitingInPool(boolean isWaiting) {
    if (isWaitingInPool != isWaiting) {
      isWaitingInPool = isWaiting;
      exchange.excludeLoopLag();
      exchange.setPaused(isWaiting);
    }
  }

  @Override
  public ClientRequest getRequest() {
    return request;
  }

  @Override
  public boolean needsStream() {
    return awaitedUpstream != null;
  }

  @Override
  public void onStreamOpened(UpstreamStream opened, boolean mayBeStale) {
    stream = opened;
    exchange.excludeLoopLag();
    this.mayBeStale = mayBeStale;
    HeaderList headers = HeaderList.of(request.head());
    if (controls.settings.upstreams().rewritesHost() || !headers.contains(HttpHeaderNames.HOST)) {
      headers.setValid(HttpHeaderNames.HOST, Objects.requireNonNull(awaitedUpstream).authority);
    }
    ContextHeaders.writeContext(
        context, (name, value) -> headers.setValid(ContextHeaderNames.convertName(name), value));
    opened.writeHead(request.head(), body == null);
    writeBody();
    exchange.updateClientReading();
  }

  /** Sends the contents of the body that the current attempt has not sent. */
  void writeBody() {
    if (stream != null && body != null) {
      boolean keepsCopy = controls.settings.upstreams().usesHttp2() && awaitedUpstream != null;
      nextContentIndex = body.writeContents(stream, nextContentIndex, keepsCopy);
    }
  }

  boolean hasStream() {
    return stream != null;
  }

  boolean isSending() {
    return stream != null && stream.isSending();
  }

  boolean hasSentWithin(long periodNanos) {
    return stream != null && stream.hasSentWithin(periodNanos);
  }

  /** Calls {@link Exchange#onUploadEnd} once the request, which must be complete, is sent. */
  void awaitRequestSent() {
    Objects.requireNonNull(stream).awaitRequestSent();
  }

  void forwardDisconnect() {
    if (stream != null) {
      stream.forwardDisconnect();
    }
  }

  boolean isWritable() {
    return stream != null && stream.isWritable();
  }

  void setReading(boolean isReading) {
    if (stream != null) {
      stream.setReading(isReading);
    }
  }

  @Override
  public void onWritable() {
    exchange.updateClientReading();
  }

  @Override
  public void onHead(HttpResponse head, boolean isLast) {
    if (isLast && !isSending()) {
      stream = null;
    }
    if (!Responses.isInformational(head)) {
      int code = head.status().code();
      boolean isUnavailable =
          code == HttpResponseStatus.BAD_GATEWAY.code()
              || (code == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                  && !head.headers().contains(HttpHeaderNames.RETRY_AFTER));
      recordHead(/* hasFailed= */ head.status().codeClass() == HttpStatusClass.SERVER_ERROR);
      if (isUnavailable && controls.upstreams.size() > 1 && tryAcquireRetry()) {
        abortStream();
        startAttempt();
        return;
      }
    }
    exchange.onResponseHead(head, isLast);
  }

  @Override
  public void onContent(HttpContent content) {
    if (content instanceof LastHttpContent && !isSending()) {
      stream = null;
    }
    exchange.onResponseContent(content);
  }

  @Override
  public void onUploadEnd() {
    stream = null;
    exchange.onUploadEnd();
  }

  @Override
  public void onSwitchingProtocols(HttpResponse head, Channel channel) {
    stream = null;
    recordHead(/* hasFailed= */ false);
    exchange.onSwitchingProtocols(head, channel);
  }

  @Override
  public void onNotProcessed() {
    if (awaitedUpstream == null) {
      return;
    }
    // A refused stream can succeed on a new connection, while a refused connection cannot.
    int maxCount = controls.upstreams.size() + (stream == null ? 0 : MAX_RETRY_COUNT);
    stream = null;
    endAttempt(/* hasFailed= */ true);
    if (++unprocessedCount < maxCount
        && exchange.hasClient()
        && (body == null || body.isReplayable())) {
      startAttempt();
    } else {
      exchange.onUpstreamFailure(retryCount == 0 ? Problem.UNREACHABLE : Problem.UPSTREAM_FAILED);
    }
  }

  @Override
  public void onAbort() {
    boolean awaitsHead = awaitedUpstream != null;
    stream = null;
    if (awaitsHead && !exchange.hasClient()) {
      exchange.onAbandonedStreamEnd();
      return;
    }
    endAttempt(/* hasFailed= */ !mayBeStale);
    // A server that closes an idle connection as a request arrives has done no work for it.
    boolean isFreeRetry = mayBeStale && retryCount == 0 && request.isRead();
    if (awaitsHead && isFreeRetry) {
      retryCount++;
      startAttempt();
    } else if (awaitsHead && tryAcquireRetry()) {
      startAttempt();
    } else {
      exchange.onUpstreamFailure(Problem.UPSTREAM_FAILED);
    }
  }

  private boolean tryAcquireRetry() {
    if (!request.isRead()
        || retryCount == MAX_RETRY_COUNT
        || !exchange.hasClient()
        || context.deadline().isExpired()
        || !controls.retryBudget.tryAcquireRetry()) {
      return false;
    }
    retryCount++;
    context = context.asRetry();
    return true;
  }

  private void recordHead(boolean hasFailed) {
    if (awaitedUpstream != null) {
      awaitedUpstream.load.recordAnswer();
    }
    endAttempt(hasFailed);
    writeBody(); // This releases the copy, which no further attempt can need.
  }

  void recordTimeout() {
    endAttempt(/* hasFailed= */ true);
  }

  /** Ends the current attempt, if any, without a verdict on its upstream. */
  void cancel() {
    leaveUpstream();
    abortStream();
  }

  private void leaveUpstream() {
    if (awaitedUpstream != null && !isLongPoll) {
      awaitedUpstream.load.removeRequest();
    }
    awaitedUpstream = null;
  }

  private void endAttempt(boolean hasFailed) {
    Upstream upstream = awaitedUpstream;
    if (upstream == null) {
      return;
    }
    leaveUpstream();
    if (hasFailed) {
      controls.selector.recordFailure(upstream.index);
    } else {
      controls.selector.recordAnswer(upstream.index);
    }
  }

  private void abortStream() {
    UpstreamStream current = stream;
    stream = null;
    if (current != null) {
      current.abort();
    }
  }
}
