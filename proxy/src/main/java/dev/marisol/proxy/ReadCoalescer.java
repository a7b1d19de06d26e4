package dev.marisol.proxy;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.fairness.ClientIdentity;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the request in progress that a {@link CoalescedRead} may wait for. Thread-safe.
 *
 * <p>Reads are identical if their method, target and all their headers are, apart from the
 * {@linkplain #isPerRequestHeader per-request} ones. So no list of credential headers has to be
 * complete. The client's address counts too, if the read's last response was not public.
 */
final class ReadCoalescer {
  private static final String FORWARDED_FOR =
      RequestRewriter.FORWARDED_FOR.toString().toLowerCase(Locale.ROOT);

  /** Not {@code baggage} or its equivalents, in which applications pass a user's identity. */
  private static final Pattern PER_REQUEST_HEADER =
      Pattern.compile(
          String.join(
              "|",
              FORWARDED_FOR,
              ContextHeaders.TIMEOUT_HEADER,
              ContextHeaders.RETRY_HEADER,
              "(x-)?(request|correlation)-id",
              "(elastic-apm-)?traceparent|tracestate",
              "b3|x-b3-[a-z]+",
              "uber-trace-id|ot-tracer-[a-z]+|x-ot-span-context|grpc-trace-bin",
              "x-amzn-trace-id|x-cloud-trace-context|cf-ray",
              "x-datadog-(trace-id|parent-id|sampling-priority|origin|tags)",
              "sentry-trace|newrelic|sw8|x-dynatrace|x-instana-[tsl]"),
          Pattern.CASE_INSENSITIVE);

  /** Clients that share an entry only make each other's reads coalesce less. */
  private static final int WRITE_ENTRY_COUNT = 1 << 16;

  private static final int READ_ENTRY_COUNT = 1 << 14;

  /** Holds the hash of a key without an address, since a key can have 80 KiB. */
  private record LastAnswer(int readHash, boolean isPublic) {}

  /** What identical reads have in common. */
  private record Key(HttpMethod method, String target, List<String> headerLines) {}

  /** The request of one leader, and the followers that wait for its response. */
  final class SharedRequest {
    final CoalescedRead leader;
    private final Key key;
    private final int readHash;
    private final long startNanos = getElapsedNanos();
    private final Set<CoalescedRead> followers = new HashSet<>();
    private boolean isClosed;

    private SharedRequest(Key key, int readHash, CoalescedRead leader) {
      this.readHash = readHash;
      this.key = key;
      this.leader = leader;
    }

    private synchronized boolean tryAddFollower(CoalescedRead follower) {
      return !isClosed && followers.add(follower);
    }

    synchronized void removeFollower(CoalescedRead follower) {
      followers.remove(follower);
    }

    /** Lets no further read join, and returns the followers. */
    List<CoalescedRead> close() {
      requests.remove(key, this);
      synchronized (this) {
        isClosed = true;
        return List.copyOf(followers);
      }
    }

    /** Closes it and returns true, unless it has a follower. */
    boolean closeIfUnused() {
      synchronized (this) {
        if (!followers.isEmpty()) {
          return false;
        }
        isClosed = true;
      }
      requests.remove(key, this);
      return true;
    }
  }

  private final ClientIdentity identity;
  private final long originNanos = NanoClock.SYSTEM.nanoTime();
  private final Map<Key, SharedRequest> requests = new ConcurrentHashMap<>();

  /** The last answers of recent reads, by hash. Empty if no route shares. */
  private final AtomicReferenceArray<@Nullable LastAnswer> lastAnswers;

  /** When each client's last write was answered, by a hash of its id. Empty if no route shares. */
  private final AtomicLongArray writeNanos;

  ReadCoalescer(ProxySettings settings) {
    identity = settings.clients().identity();
    boolean isUsed = !settings.routes().coalesced().isEmpty();
    writeNanos = new AtomicLongArray(isUsed ? WRITE_ENTRY_COUNT : 0);
    lastAnswers = new AtomicReferenceArray<>(isUsed ? READ_ENTRY_COUNT : 0);
  }

  /** Returns whether the header {@code name} differs between reads that have the same answer. */
  static boolean isPerRequestHeader(String name) {
    return PER_REQUEST_HEADER.matcher(name).matches();
  }

  /**
   * Makes {@code read} a follower of an identical request that started after its client's last
   * write, or else the leader of a new one. Returns that request.
   */
  SharedRequest joinRequest(CoalescedRead read, HttpRequest head) {
    long minStartNanos = writeNanos.get(findWriteIndex(head));
    Key publicKey = createKey(head, /* includesAddress= */ false);
    int readHash = publicKey.hashCode();
    return requests.compute(
        wasPublic(readHash) ? publicKey : createKey(head, /* includesAddress= */ true),
        (key, current) ->
            current != null && current.startNanos > minStartNanos && current.tryAddFollower(read)
                ? current
                : new SharedRequest(key, readHash, read));
  }

  private static Key createKey(HttpRequest head, boolean includesAddress) {
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, String> header : head.headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (!isPerRequestHeader(name) || (includesAddress && name.equals(FORWARDED_FOR))) {
        lines.add(name + ":" + header.getValue());
      }
    }
    return new Key(head.method(), head.uri(), lines);
  }

  /**
   * Records the head of a response, and returns whether any address may get it. A server error
   * seldom has caching headers, so it is as public as its read's last answer. No error is an
   * answer.
   */
  boolean recordResponse(SharedRequest request, HttpResponse head, boolean isShareable) {
    boolean isPublic = isShareable && SharedResponse.isMarkedPublic(head);
    HttpStatusClass statusClass = head.status().codeClass();
    if (statusClass == HttpStatusClass.SERVER_ERROR) {
      return isPublic || (isShareable && wasPublic(request.readHash));
    }
    if (statusClass != HttpStatusClass.CLIENT_ERROR) {
      lastAnswers.set(findReadIndex(request.readHash), new LastAnswer(request.readHash, isPublic));
    }
    return isPublic;
  }

  /** Returns true for a read that has had no answer yet. */
  private boolean wasPublic(int readHash) {
    LastAnswer answer = lastAnswers.get(findReadIndex(readHash));
    return answer == null || answer.readHash != readHash || answer.isPublic;
  }

  private static int findReadIndex(int readHash) {
    return Math.floorMod(readHash, READ_ENTRY_COUNT);
  }

  /** Must be called before the client of {@code request} can get the upstream's response. */
  void recordWrite(ClientRequest request) {
    if (writeNanos.length() > 0 && !request.isRead()) {
      writeNanos.accumulateAndGet(findWriteIndex(request.head()), getElapsedNanos(), Math::max);
    }
  }

  private int findWriteIndex(HttpRequest head) {
    long clientId = new ClientHeaders(head.headers()).readClientId(identity);
    return Math.floorMod(Long.hashCode(clientId), WRITE_ENTRY_COUNT);
  }

  private long getElapsedNanos() {
    return NanoClock.SYSTEM.nanoTime() - originNanos;
  }
}
