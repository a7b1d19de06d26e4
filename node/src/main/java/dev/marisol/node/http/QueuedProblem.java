package dev.marisol.node.http;

import static dev.marisol.node.http.ProblemException.createMalformed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.services.protocol.Queued;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Converts between {@link Queued} and its 503 response. The ticket is only in the body, so that the
 * caches of encoded heads apply.
 */
final class QueuedProblem {
  private static final String PREFIX =
      "{\"title\":\"Service Unavailable\",\"status\":503,\"code\":\"queued\","
          + "\"detail\":\"repeat the request with the header Queue-Ticket\",\"ticket\":\"";
  private static final byte[] PREFIX_BYTES = PREFIX.getBytes(ISO_8859_1);
  private static final Set<String> MEMBERS =
      Set.of("title", "status", "code", "detail", "ticket", "estimated_wait_ms", "retry_after_ms");

  /** The waiting room uses only a few values of {@code Retry-After}. */
  private static final Map<Long, Map<AsciiString, CharSequence>> HEADERS_BY_SECONDS =
      new ConcurrentHashMap<>();

  private QueuedProblem() {}

  static Response encode(Queued queued) {
    String body =
        PREFIX
            + queued.ticket()
            + "\",\"estimated_wait_ms\":"
            + NANOSECONDS.toMillis(queued.estimatedWaitNanos())
            + ",\"retry_after_ms\":"
            + NANOSECONDS.toMillis(queued.retryAfterNanos())
            + "}";
    return new Response(
        HttpResponseStatus.SERVICE_UNAVAILABLE,
        HEADERS_BY_SECONDS.computeIfAbsent(
            NANOSECONDS.toSeconds(queued.retryAfterNanos()),
            seconds -> Problem.addHeader(HttpHeaderNames.RETRY_AFTER, seconds.toString())),
        body.getBytes(ISO_8859_1));
  }

  static boolean matchesResponse(int statusCode, byte[] body) {
    int length = PREFIX_BYTES.length;
    return statusCode == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
        && body.length > length
        && Arrays.equals(body, 0, length, PREFIX_BYTES, 0, length);
  }

  static Queued decode(byte[] body) throws ProblemException {
    JsonObject json = JsonObject.parse(body, MEMBERS);
    String ticket = json.getString("ticket");
    if (ticket.length() > RequestFrameEncoder.MAX_TICKET_LENGTH) {
      throw createMalformed(
          "ticket must have at most %d characters, got %d"
              .formatted(RequestFrameEncoder.MAX_TICKET_LENGTH, ticket.length()));
    }
    return new Queued(
        ticket,
        MILLISECONDS.toNanos(json.getLong("estimated_wait_ms", 0, Long.MAX_VALUE)),
        MILLISECONDS.toNanos(json.getLong("retry_after_ms", 0, Long.MAX_VALUE)));
  }
}
