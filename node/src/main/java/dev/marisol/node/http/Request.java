package dev.marisol.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A complete request of either HTTP version, with the headers that this server acts on.
 *
 * @param target the path and the query
 * @param timeoutMillis the value of {@code Request-Timeout-Ms}
 * @param sentMillis the value of {@code Request-Sent-Ms}
 * @param retryAttempt the value of {@code Retry-Attempt}
 * @param clientId the value of {@code Client-Id}
 * @param ticket the value of {@code Queue-Ticket}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and not copied on the request path.
public record Request(
    String method,
    String target,
    @Nullable CharSequence timeoutMillis,
    @Nullable CharSequence sentMillis,
    @Nullable CharSequence retryAttempt,
    @Nullable CharSequence clientId,
    @Nullable CharSequence ticket,
    byte[] body) {

  static final byte[] NO_BODY = {};

  /** The size of a request's objects without their contents. */
  private static final int OVERHEAD_BYTES = 256;

  /** Returns the target without its query. */
  public String getPath() {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? target : target.substring(0, queryIndex);
  }

  /** Returns whether the method is GET or HEAD. */
  public boolean isRead() {
    return method.equals(HttpMethod.GET.name()) || isHead();
  }

  boolean isHead() {
    return method.equals(HttpMethod.HEAD.name());
  }

  /** Passes each header that a client sends with this request to {@code action}. */
  void forEachHeader(BiConsumer<AsciiString, CharSequence> action) {
    if (timeoutMillis != null) {
      action.accept(RequestCodec.TIMEOUT_HEADER, timeoutMillis);
    }
    if (sentMillis != null) {
      action.accept(RequestCodec.SENT_HEADER, sentMillis);
    }
    if (retryAttempt != null) {
      action.accept(RequestCodec.RETRY_HEADER, retryAttempt);
    }
    if (clientId != null) {
      action.accept(RequestCodec.CLIENT_HEADER, clientId);
    }
    if (ticket != null) {
      action.accept(RequestCodec.TICKET_HEADER, ticket);
    }
    if (body.length > 0) {
      action.accept(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    }
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES
        + method.length()
        + target.length()
        + getLength(timeoutMillis)
        + getLength(sentMillis)
        + getLength(retryAttempt)
        + getLength(clientId)
        + getLength(ticket)
        + body.length;
  }

  private static int getLength(@Nullable CharSequence value) {
    return value == null ? 0 : value.length();
  }

  Request withBody(byte[] newBody) {
    return new Request(
        method, target, timeoutMillis, sentMillis, retryAttempt, clientId, ticket, newBody);
  }
}
