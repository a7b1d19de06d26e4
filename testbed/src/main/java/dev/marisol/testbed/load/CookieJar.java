package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.cookie.ClientCookieDecoder;
import io.netty.handler.codec.http.cookie.ClientCookieEncoder;
import io.netty.handler.codec.http.cookie.Cookie;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The cookies of one journey, by the rules of RFC 6265 for paths and expiry. {@code Domain} and
 * {@code Secure} are ignored, since every request goes to the one service, under whatever address.
 */
final class CookieJar {
  /** The minimum that RFC 6265 asks of a browser. The oldest cookie is evicted. */
  private static final int MAX_COOKIE_COUNT = 50;

  private static final Pattern SCOPE_ATTRIBUTE =
      Pattern.compile("(?i);[\\s,]*(path|domain)\\s*=([^;]*)");

  private record StoredCookie(Cookie cookie, String path, long receivedNanos) {
    boolean isExpired(long nowNanos) {
      return cookie.maxAge() != Cookie.UNDEFINED_MAX_AGE
          && nowNanos - receivedNanos >= SECONDS.toNanos(cookie.maxAge());
    }
  }

  private final List<StoredCookie> cookies = new ArrayList<>(0);

  /** Stores the cookie of a {@code Set-Cookie} header in the response for {@code target}. */
  void storeCookie(String header, String target, long nowNanos) {
    Cookie cookie = decodeCookie(header);
    if (cookie == null) {
      return;
    }
    String defaultPath =
        StringUtils.defaultIfEmpty(StringUtils.substringBeforeLast(getPath(target), "/"), "/");
    String path =
        SCOPE_ATTRIBUTE
            .matcher(header)
            .results()
            .filter(attribute -> attribute.group(1).equalsIgnoreCase("path"))
            .map(attribute -> attribute.group(2).strip())
            .reduce((earlier, later) -> later)
            .filter(value -> value.startsWith("/"))
            .orElse(defaultPath);
    addCookie(new StoredCookie(cookie, path, nowNanos));
  }

  /**
   * Returns null for a malformed cookie, which a browser ignores too. Netty rejects some characters
   * of a valid path or domain, so it gets only the other attributes.
   */
  private static @Nullable Cookie decodeCookie(String header) {
    try {
      return ClientCookieDecoder.LAX.decode(SCOPE_ATTRIBUTE.matcher(header).replaceAll(""));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  /** Adds the cookies of {@code other}, which replace those with the same name and path. */
  void copyCookies(CookieJar other) {
    other.cookies.forEach(this::addCookie);
  }

  private void addCookie(StoredCookie added) {
    Cookie cookie = added.cookie();
    cookies.removeIf(
        stored ->
            stored.cookie().name().equals(cookie.name()) && stored.path().equals(added.path()));
    if (cookies.size() == MAX_COOKIE_COUNT) {
      cookies.remove(0);
    }
    cookies.add(added);
  }

  /** Returns the {@code Cookie} header of a request for {@code target}, which may be empty. */
  String formatHeader(String target, long nowNanos) {
    cookies.removeIf(stored -> stored.isExpired(nowNanos));
    String path = getPath(target);
    List<Cookie> matching =
        cookies.stream()
            .filter(stored -> matchesPath(stored.path(), path))
            .sorted(Comparator.comparingInt(stored -> -stored.path().length()))
            .map(StoredCookie::cookie)
            .toList();
    return matching.isEmpty()
        ? ""
        : RequestTemplate.encodeForHeader(ClientCookieEncoder.LAX.encode(matching));
  }

  private static boolean matchesPath(String cookiePath, String path) {
    return path.equals(cookiePath)
        || path.startsWith(cookiePath.endsWith("/") ? cookiePath : cookiePath + "/");
  }

  private static String getPath(String target) {
    return StringUtils.substringBefore(target, '?');
  }
}
