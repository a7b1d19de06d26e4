package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.cookie.ClientCookieDecoder;
import io.netty.handler.codec.http.cookie.ClientCookieEncoder;
import io.netty.handler.codec.http.cookie.Cookie;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.commons.lang3.StringUtils;

/**
 * The cookies of one journey, by the rules of RFC 6265 for paths and expiry. {@code Domain} and
 * {@code Secure} are ignored, since every request goes to the one service, under whatever address.
 */
final class CookieJar {
  /** The minimum that RFC 6265 asks of a browser. The oldest cookie is evicted. */
  private static final int MAX_COOKIE_COUNT = 50;

  private record StoredCookie(Cookie cookie, long receivedNanos) {
    boolean isExpired(long nowNanos) {
      return cookie.maxAge() != Cookie.UNDEFINED_MAX_AGE
          && nowNanos - receivedNanos >= SECONDS.toNanos(cookie.maxAge());
    }
  }

  private final List<StoredCookie> cookies = new ArrayList<>(0);

  /** Stores the cookie of a {@code Set-Cookie} header in the response for {@code target}. */
  void storeCookie(String header, String target, long nowNanos) {
    Cookie cookie = ClientCookieDecoder.LAX.decode(header);
    if (cookie == null) {
      return;
    }
    if (cookie.path() == null || !cookie.path().startsWith("/")) {
      cookie.setPath(
          StringUtils.defaultIfEmpty(StringUtils.substringBeforeLast(getPath(target), "/"), "/"));
    }
    addCookie(new StoredCookie(cookie, nowNanos));
  }

  /** Adds the cookies of {@code other}, which replace those with the same name and path. */
  void copyCookies(CookieJar other) {
    other.cookies.forEach(this::addCookie);
  }

  private void addCookie(StoredCookie added) {
    Cookie cookie = added.cookie();
    cookies.removeIf(
        stored ->
            stored.cookie().name().equals(cookie.name())
                && stored.cookie().path().equals(cookie.path()));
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
            .map(StoredCookie::cookie)
            .filter(cookie -> matchesPath(cookie.path(), path))
            .sorted(Comparator.comparingInt(cookie -> -cookie.path().length()))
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
