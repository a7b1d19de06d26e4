package dev.marisol.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A copy of the response to a coalesced read. No thread changes it once its body is complete.
 *
 * @param body wraps an array, so that the garbage collector frees it
 * @param isPublic whether it is the same for every address
 * @param addresses the {@code X-Forwarded-For} of the leader's request
 * @param timeoutNanos the timeout of the leader's request
 */
record SharedResponse(
    HttpResponseStatus status,
    HttpHeaders headers,
    ByteBuf body,
    boolean isPublic,
    List<String> addresses,
    long timeoutNanos) {
  /**
   * Callers that pass on their time left state slightly different timeouts, which count as equal.
   */
  private static final double MIN_TIMEOUT_SHARE = 0.8;

  /** Forbid a shared cache to reuse a response without asking the server (RFC 9111, 5.2.2). */
  private static final Pattern PRIVATE_DIRECTIVE =
      Pattern.compile("(private|no-store|no-cache)(=.*)?|s-maxage=\"?0+\"?");

  private static final Pattern ZERO_AGE_DIRECTIVE = Pattern.compile("max-age=\"?0+\"?");

  /** Let a shared cache give a response to any client. */
  private static final Pattern PUBLIC_DIRECTIVE =
      Pattern.compile("public|(s-maxage|max-age)=\"?0*[1-9].*");

  /** A client error may be the leader's own, such as a malformed deadline. */
  static boolean isShareable(HttpResponse head) {
    return head.status().codeClass() != HttpStatusClass.CLIENT_ERROR
        && !head.headers().contains(HttpHeaderNames.SET_COOKIE)
        && !hasDirective(head, PRIVATE_DIRECTIVE)
        && (isMarkedPublic(head) || !hasDirective(head, ZERO_AGE_DIRECTIVE))
        && streamElements(head, HttpHeaderNames.PRAGMA).noneMatch("no-cache"::equals)
        && streamElements(head, HttpHeaderNames.VARY)
            .noneMatch(name -> name.equals("*") || ReadCoalescer.isPerRequestHeader(name));
  }

  /** Returns whether the upstream states that {@code head} does not depend on the client. */
  static boolean isMarkedPublic(HttpResponse head) {
    return hasDirective(head, PUBLIC_DIRECTIVE);
  }

  private static boolean hasDirective(HttpResponse head, Pattern directive) {
    return streamElements(head, HttpHeaderNames.CACHE_CONTROL)
        .anyMatch(directive.asMatchPredicate());
  }

  private static Stream<String> streamElements(HttpResponse head, AsciiString headerName) {
    return head.headers().getAll(headerName).stream()
        .flatMap(field -> Arrays.stream(field.split(",")))
        .map(element -> element.strip().toLowerCase(Locale.ROOT));
  }

  /**
   * Returns whether this answers a follower. A failure may come from the leader's shorter timeout,
   * which the upstream was told.
   */
  boolean isValidFor(List<String> followerAddresses, long followerTimeoutNanos) {
    return (isPublic || addresses.equals(followerAddresses))
        && (status.codeClass() != HttpStatusClass.SERVER_ERROR
            || timeoutNanos >= MIN_TIMEOUT_SHARE * followerTimeoutNanos);
  }
}
