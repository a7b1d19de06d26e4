package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates the requests of one client connection, and rewrites them for the upstream. */
final class RequestRewriter {
  static final AsciiString FORWARDED_FOR = AsciiString.cached("x-forwarded-for");
  private static final AsciiString FORWARDED_PROTO = AsciiString.cached("x-forwarded-proto");
  private static final AsciiString FORWARDED_HOST = AsciiString.cached("x-forwarded-host");

  /** Servers take these for the word of their proxy, so an untrusted client must not set them. */
  private static final AsciiString[] FORWARDING_NAMES = {
    FORWARDED_FOR,
    FORWARDED_PROTO,
    FORWARDED_HOST,
    AsciiString.cached("x-forwarded-port"),
    AsciiString.cached("x-forwarded-prefix"),
    AsciiString.cached("x-real-ip"),
    AsciiString.cached("forwarded")
  };

  private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([^/?#]+)/?(.*)");
  private static final Pattern HOST = Pattern.compile("[\\w.~%:\\[\\]-]*");
  private static final char DELETE_CHARACTER = 0x7f;

  private static final Problem BAD_TARGET =
      Problem.createBadRequest("the target must be a path without spaces or control characters");
  private static final Problem BAD_HOST =
      Problem.createBadRequest("a request must have exactly one valid Host header");
  private static final Problem UNKNOWN_CODING =
      new Problem(
          HttpResponseStatus.NOT_IMPLEMENTED,
          "not_implemented",
          "Transfer-Encoding must be chunked");
  private static final Problem CONNECT =
      new Problem(
          HttpResponseStatus.NOT_IMPLEMENTED, "not_implemented", "CONNECT is not supported");

  private final AsciiString clientAddress;
  private final AsciiString scheme;
  private final ProxySettings.ForwardingHeaders forwardingHeaders;

  /** A connection nearly always repeats its host, which then needs no second validation. */
  private String validHost = "";

  RequestRewriter(Channel channel, ProxySettings settings) {
    clientAddress =
        new AsciiString(
            channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toAddressString(address.getAddress())
                : "unknown");
    scheme = (settings.tls() == null ? HttpScheme.HTTP : HttpScheme.HTTPS).name();
    forwardingHeaders = settings.forwardingHeaders();
  }

  /** Returns why {@code head} cannot be forwarded, or null. Rewrites an absolute target first. */
  @Nullable Problem findProblem(HttpRequest head) {
    HeaderList headers = HeaderList.of(head);
    if (head.method().equals(HttpMethod.CONNECT)) {
      return CONNECT;
    }
    if (HopHeaders.hasUnknownCoding(headers)) {
      return UNKNOWN_CODING;
    }
    List<String> hosts = headers.getAll(HttpHeaderNames.HOST);
    if (hosts.size() > 1
        || (hosts.isEmpty() && !head.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
      return BAD_HOST;
    }
    String target = head.uri();
    if (!hasOnlyVisibleCharacters(target)) {
      return BAD_TARGET;
    }
    String host = hosts.isEmpty() ? "" : hosts.get(0);
    if (!target.startsWith("/")
        && !(target.equals("*") && head.method().equals(HttpMethod.OPTIONS))) {
      Matcher matcher = ABSOLUTE_TARGET.matcher(target);
      if (!matcher.matches()) {
        return BAD_TARGET;
      }
      host = matcher.group(1);
      headers.setValid(HttpHeaderNames.HOST, host);
      head.setUri("/" + matcher.group(2));
    }
    if (!host.equals(validHost)) {
      if (!HOST.matcher(host).matches()) {
        return BAD_HOST;
      }
      validHost = host;
    }
    return null;
  }

  /** Rewrites the headers of {@code head}, which {@link #findProblem} has accepted. */
  ClientRequest rewriteRequest(HttpRequest head, boolean hasBody, boolean isFurtherStream) {
    HeaderList headers = HeaderList.of(head);
    boolean isWebSocket =
        !hasBody
            && headers.contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
            && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
            && head.method().equals(HttpMethod.GET)
            && head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    boolean acceptsTrailers =
        headers.contains(HttpHeaderNames.TE)
            && headers.containsValue(HttpHeaderNames.TE, HttpHeaderValues.TRAILERS, true);
    HopHeaders.removeAll(headers);
    if (acceptsTrailers) {
      // gRPC servers require it, and the proxy does forward trailers.
      headers.addValid(HttpHeaderNames.TE, HttpHeaderValues.TRAILERS);
    }
    if (forwardingHeaders != ProxySettings.ForwardingHeaders.PASS_THROUGH) {
      addForwardingHeaders(headers);
    } else if (!headers.contains(FORWARDED_FOR)) {
      headers.addValid(FORWARDED_FOR, clientAddress);
    }
    head.setProtocolVersion(HttpVersion.HTTP_1_1);
    return new ClientRequest(head, hasBody, isWebSocket, isFurtherStream);
  }

  private void addForwardingHeaders(HeaderList headers) {
    boolean trustsClient = forwardingHeaders == ProxySettings.ForwardingHeaders.EXTEND;
    if (!trustsClient) {
      for (AsciiString name : FORWARDING_NAMES) {
        headers.remove(name);
      }
    }
    if (trustsClient && headers.contains(FORWARDED_FOR)) {
      headers.setValid(
          FORWARDED_FOR, String.join(", ", headers.getAll(FORWARDED_FOR)) + ", " + clientAddress);
    } else {
      headers.addValid(FORWARDED_FOR, clientAddress);
    }
    if (!(trustsClient && headers.contains(FORWARDED_PROTO))) {
      headers.addValid(FORWARDED_PROTO, scheme);
    }
    if (!(trustsClient && headers.contains(FORWARDED_HOST)) && !validHost.isEmpty()) {
      headers.addValid(FORWARDED_HOST, validHost);
    }
  }

  private static boolean hasOnlyVisibleCharacters(String target) {
    for (int index = 0; index < target.length(); index++) {
      char character = target.charAt(index);
      if (character <= ' ' || character == DELETE_CHARACTER) {
        return false;
      }
    }
    return true;
  }
}
