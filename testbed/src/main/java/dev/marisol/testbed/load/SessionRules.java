package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.checker.history.ServiceResponse;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link ServiceStep} wants the response to one HTTP request to be judged.
 *
 * @param urls the service's URLs
 * @param aliases further origins of the service, which are never contacted
 * @param loginPage a path or URL to which the service redirects a client that has to log in
 * @param redirectCount the redirects that led to this request. After one, its path is absolute
 * @param mayLogIn whether rejected credentials lead to a login
 */
record SessionRules(
    List<URI> urls,
    List<URI> aliases,
    @Nullable String loginPage,
    int redirectCount,
    boolean mayLogIn,
    ServiceResponse.Stage stage) {
  /** For a request that belongs to no session. */
  static final SessionRules NONE =
      new SessionRules(List.of(), List.of(), null, 0, false, ServiceResponse.Stage.REQUEST);

  /**
   * A redirect that is to be followed.
   *
   * @param target the path and query
   * @param urlIndex the URL of the service that it names; empty for the one that sent it
   */
  record Redirect(String target, OptionalInt urlIndex) {}

  /** The absolute {@code target} of a redirect from {@code base}. */
  record Location(URI base, URI target) {}

  private static final int MAX_REDIRECT_COUNT = 10;
  private static final Set<Integer> REDIRECT_STATUS_CODES = Set.of(301, 302, 303, 307, 308);

  private static final Pattern ILLEGAL_CHARACTERS = Pattern.compile("[[^!-~]\"<>\\\\^`{|}]+");

  boolean hasSession() {
    return !urls.isEmpty();
  }

  /**
   * Returns the {@code Location} of a redirect, or nothing for another or a malformed response.
   *
   * @param requestUrl the URL that was requested, with the authority of its {@code Host} header
   */
  static Optional<Location> findLocation(int statusCode, String requestUrl, List<String> values) {
    if (!REDIRECT_STATUS_CODES.contains(statusCode) || values.isEmpty()) {
      return Optional.empty();
    }
    try {
      URI base = parseUrl(requestUrl);
      String value = values.get(0);
      // For a location that is only a query, URI.resolve drops the last segment of the path.
      return Optional.of(
          new Location(
              base,
              base.resolve(parseUrl(value.startsWith("?") ? base.getRawPath() + value : value))));
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns what to request next. A redirect that leaves the service is never followed, since that
   * would send load and credentials to a third party.
   */
  Optional<Redirect> findRedirect(Location location) {
    if (redirectCount == MAX_REDIRECT_COUNT || !isWithinService(location)) {
      return Optional.empty();
    }
    URI url = location.target();
    return Optional.of(
        new Redirect(
            getPath(url) + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()),
            hasSameOrigin(location.base(), url)
                ? OptionalInt.empty()
                : IntStream.range(0, urls.size())
                    .filter(index -> hasSameOrigin(urls.get(index), url))
                    .findFirst()));
  }

  /** The location may have further parameters, such as the page to return to. */
  boolean isLoginPage(Location location) {
    if (loginPage == null) {
      return false;
    }
    try {
      URI page = parseUrl(loginPage);
      URI url = location.target();
      // A page of the service is the same under each of its origins, and so behind the proxy.
      boolean isOwnPage =
          !page.isAbsolute() || isWithinService(new Location(location.base(), page));
      return (isOwnPage ? isWithinService(location) : hasSameOrigin(page, url))
          && getPageName(page).equals(getPageName(url))
          && listParameters(url).containsAll(listParameters(page));
    } catch (URISyntaxException e) {
      // Nothing that findLocation returns can equal such a path.
      return false;
    }
  }

  private boolean isWithinService(Location location) {
    return Stream.of(List.of(location.base()), urls, aliases)
        .flatMap(List::stream)
        .anyMatch(origin -> hasSameOrigin(origin, location.target()));
  }

  private static String getPath(URI url) {
    return url.getRawPath().isEmpty() ? "/" : url.getRawPath();
  }

  /**
   * Returns the path without a final slash, and without a parameter such as {@code ;jsessionid=1}.
   */
  private static String getPageName(URI url) {
    return StringUtils.stripEnd(StringUtils.substringBefore(url.getRawPath(), ';'), "/");
  }

  private static List<String> listParameters(URI url) {
    return url.getQuery() == null ? List.of() : List.of(StringUtils.split(url.getQuery(), '&'));
  }

  /** Like a browser, it accepts characters such as a space and {@code |} in a path or query. */
  private static URI parseUrl(String text) throws URISyntaxException {
    return new URI(
        ILLEGAL_CHARACTERS
            .matcher(text)
            .replaceAll(match -> URLEncoder.encode(match.group(), UTF_8).replace("+", "%20")));
  }

  private static boolean hasSameOrigin(URI origin, URI target) {
    return origin.getScheme().equalsIgnoreCase(target.getScheme())
        && target.getRawAuthority() != null
        && getAuthority(origin).equalsIgnoreCase(getAuthority(target));
  }

  private static String getAuthority(URI url) {
    return url.getRawAuthority()
        .replaceFirst(url.getScheme().equalsIgnoreCase("https") ? ":443$" : ":80$", "");
  }
}
