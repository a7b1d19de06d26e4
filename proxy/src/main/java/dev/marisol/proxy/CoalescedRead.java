package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.NanoClock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A read that shares one upstream response with identical concurrent reads. The first is the
 * leader: it runs an {@link Exchange}, and copies the response as that passes through. The others
 * wait for the copy, and run their own exchange if the response may not be shared.
 *
 * <p>Reads are identical if their method, target and all their headers are, apart from the client's
 * address and {@link #PER_REQUEST_HEADERS}. So no list of credential headers has to be complete.
 */
final class CoalescedRead extends LoopMember implements RequestHandler, ClientStream {
  static final int MAX_SHARED_BYTES = 1 << 20;

  /** A response whose body takes longer may be an endless stream. */
  private static final long MAX_BODY_NANOS = SECONDS.toNanos(1);

  /** A leader that hangs must not attract followers for longer than this, or than the timeout. */
  private static final long MAX_LEAD_NANOS = SECONDS.toNanos(5);

  /** A follower whose leader was shed or hung joins another, so that no stampede follows. */
  private static final int MAX_JOIN_COUNT = 3;

  private static final Set<String> PER_REQUEST_HEADERS =
      Stream.of(
              RequestRewriter.FORWARDED_FOR.toString(),
              ContextHeaders.TIMEOUT_HEADER,
              ContextHeaders.RETRY_HEADER,
              "traceparent",
              "tracestate",
              "x-request-id",
              "x-amzn-trace-id")
          .map(name -> name.toLowerCase(Locale.ROOT))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern PRIVATE_DIRECTIVE = Pattern.compile("(?i)private|no-store");

  /** What identical reads have in common. */
  record Key(HttpMethod method, String target, List<String> headerLines) {}

  /** A complete response. No thread changes its headers or its body. */
  record SharedResponse(HttpResponseStatus status, HttpHeaders headers, ByteBuf body) {}

  private final ProxyLoop loop;
  private final ClientRequest request;
  private final RouteTable.Match match;
  private final long arrivalNanos = NanoClock.SYSTEM.nanoTime();
  private @Nullable ClientStream client;
  private @Nullable Exchange exchange;

  /** Not null while this is a leader whose followers wait. */
  private @Nullable CompletableFuture<Optional<SharedResponse>> result;

  private @Nullable SharedResponse copy;
  private long sharingEndNanos;
  private int joinCount;

  CoalescedRead(
      ProxyLoop loop, ClientStream client, ClientRequest request, RouteTable.Match match) {
    this.loop = loop;
    this.client = client;
    this.request = request;
    this.match = match;
  }

  @Override
  public void start() {
    CompletableFuture<Optional<SharedResponse>> shared =
        loop.controls.coalescer.load(
            createKey(request.head()),
            () -> {
              result = new CompletableFuture<>();
              return result;
            });
    joinCount++;
    if (result != null) {
      sharingEndNanos =
          loop.getCoarseNanos()
              + ProxyLoop.SWEEP_PERIOD_NANOS
              + Math.min(MAX_LEAD_NANOS, loop.controls.settings.timeout().toNanos());
      loop.addMember(this);
      startExchange(this);
    } else {
      loop.controls.metrics.followers.inc();
      var unused =
          shared.whenCompleteAsync(
              (response, failure) -> {
                if (failure == null) {
                  answerFollower(response);
                } else if (joinCount < MAX_JOIN_COUNT && client != null) {
                  start();
                } else {
                  answerFollower(Optional.empty());
                }
              },
              loop.eventLoop);
    }
  }

  private static Key createKey(HttpRequest head) {
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, String> header : head.headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (!PER_REQUEST_HEADERS.contains(name)) {
        lines.add(name + ":" + header.getValue());
      }
    }
    return new Key(head.method(), head.uri(), lines);
  }

  private void startExchange(ClientStream target) {
    exchange = new Exchange(loop, target, request, match);
    exchange.startAt(arrivalNanos, NanoClock.SYSTEM.nanoTime());
  }

  private void answerFollower(Optional<SharedResponse> shared) {
    ClientStream follower = client;
    if (follower == null) {
      return;
    }
    if (shared.isEmpty()) {
      startExchange(follower);
      return;
    }
    SharedResponse response = shared.get();
    loop.controls.metrics.coalescedRequests.inc();
    match.route().recordResponse(response.status.code());
    match.route().recordLatency(NanoClock.SYSTEM.nanoTime() - arrivalNanos);
    boolean isEmpty = !response.body.isReadable();
    follower.writeHead(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status, response.headers.copy()),
        isEmpty);
    if (!isEmpty) {
      follower.writeContent(
          new DefaultLastHttpContent(
              Unpooled.wrappedBuffer(response.body.array(), 0, response.body.readableBytes())));
    }
  }

  /** A client error may be the leader's own, such as a malformed deadline. */
  private static boolean isShareable(HttpResponse head) {
    HttpHeaders headers = head.headers();
    return head.status().codeClass() != HttpStatusClass.CLIENT_ERROR
        && !headers.contains(HttpHeaderNames.SET_COOKIE)
        && headers.getAll(HttpHeaderNames.CACHE_CONTROL).stream()
            .noneMatch(PRIVATE_DIRECTIVE.asPredicate())
        && headers.getAll(HttpHeaderNames.VARY).stream()
            .flatMap(names -> Arrays.stream(names.split(",")))
            .map(name -> name.strip().toLowerCase(Locale.ROOT))
            .noneMatch(name -> name.equals("*") || PER_REQUEST_HEADERS.contains(name));
  }

  @Override
  public void writeHead(HttpResponse head, boolean isLast) {
    if (result != null && head.status().code() == HttpResponseStatus.TOO_MANY_REQUESTS.code()) {
      resignAsLeader();
    } else if (result != null && !Responses.isInformational(head)) {
      if (isShareable(head)) {
        // The garbage collector frees a buffer that wraps an array.
        ByteBuf body =
            new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 0, MAX_SHARED_BYTES);
        copy = new SharedResponse(head.status(), head.headers().copy(), body);
        sharingEndNanos = loop.getCoarseNanos() + MAX_BODY_NANOS;
      }
      if (isLast || copy == null) {
        endSharing(copy);
      }
    }
    if (client != null) {
      client.writeHead(head, isLast);
    }
  }

  @Override
  public void writeContent(HttpContent content) {
    if (copy != null) {
      ByteBuf bytes = content.content();
      if (bytes.readableBytes() > copy.body.maxWritableBytes()) {
        endSharing(null);
      } else {
        copy.body.writeBytes(bytes, bytes.readerIndex(), bytes.readableBytes());
        if (content instanceof LastHttpContent last) {
          endSharing(last.trailingHeaders().isEmpty() ? copy : null);
        }
      }
    }
    if (client != null) {
      client.writeContent(content);
    } else {
      content.release();
    }
  }

  private void endSharing(@Nullable SharedResponse response) {
    CompletableFuture<Optional<SharedResponse>> pending = result;
    result = null;
    copy = null;
    loop.removeMember(this);
    if (pending != null) {
      pending.complete(Optional.ofNullable(response));
      if (client == null) {
        loop.eventLoop.execute(Objects.requireNonNull(exchange)::onAbort);
      }
    }
  }

  @Override
  void checkTimeouts(long nowNanos) {
    if (nowNanos - sharingEndNanos < 0) {
      return;
    }
    if (copy != null) {
      endSharing(null);
    } else if (!match.isLongPoll()) {
      resignAsLeader();
    }
  }

  private void resignAsLeader() {
    Objects.requireNonNull(result)
        .completeExceptionally(new IOException("the leader was shed or hung"));
    endSharing(null);
  }

  /** A slow leader must not delay its followers, so it buffers what may be shared. */
  @Override
  public boolean isWritable() {
    return result != null || client == null || client.isWritable();
  }

  /** A read has no body to stop reading. */
  @Override
  public void setReading(boolean isReading) {}

  @Override
  public void abort() {
    endSharing(null);
    if (client != null) {
      client.abort();
    }
  }

  @Override
  public void onContent(HttpContent content) {
    throw new IllegalStateException("a coalesced read has no body");
  }

  @Override
  public void onWritable() {
    if (exchange != null) {
      exchange.onWritable();
    }
  }

  /** A leader's exchange continues for its followers. */
  @Override
  public void onAbort() {
    client = null;
    if (exchange != null && result == null) {
      exchange.onAbort();
    }
  }
}
