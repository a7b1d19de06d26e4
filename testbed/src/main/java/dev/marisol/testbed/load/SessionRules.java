package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How a {@link ServiceSession} wants the response to one request to be judged.
 *
 * @param origins the URLs to which a redirect is followed
 * @param redirectCount the redirects that led to this request. After one, its path is absolute
 * @param mayLogIn whether a 401 leads to a login
 */
record SessionRules(List<URI> origins, int redirectCount, boolean mayLogIn) {
  /** For a request that belongs to no session. */
  static final SessionRules NONE = new SessionRules(List.of(), 0, false);

  private static final int MAX_REDIRECT_COUNT = 10;
  private static final Set<Integer> REDIRECT_STATUS_CODES = Set.of(301, 302, 303, 307, 308);

  private static final Pattern ILLEGAL_CHARACTERS = Pattern.compile("[[^!-~]\"<>\\\\^`{|}]+");

  boolean hasSession() {
    return !origins.isEmpty();
  }

  /**
   * Returns the path and query to request next. A redirect that leaves the service is never
   * followed, since that would send load and credentials to a third party.
   *
   * @param requestUrl the URL that was requested, with the authority of its {@code Host} header
   */
  Optional<String> findRedirectTarget(int statusCode, String requestUrl, List<String> locations) {
    if (!REDIRECT_STATUS_CODES.contains(statusCode)
        || redirectCount == MAX_REDIRECT_COUNT
        || locations.isEmpty()) {
      return Optional.empty();
    }
    try {
      URI base = parseUrl(requestUrl);
      String location = locations.get(0);
      // For a location that is only a query, URI.resolve drops the last segment of the path.
      URI target =
          base.resolve(
              parseUrl(location.startsWith("?") ? base.getRawPath() + location : location));
      if (Stream.concat(Stream.of(base), origins.stream())
          .noneMatch(origin -> hasSameOrigin(origin, target))) {
        return Optional.empty();
      }
      String path = target.getRawPath().isEmpty() ? "/" : target.getRawPath();
      return Optional.of(target.getRawQuery() == null ? path : path + "?" + target.getRawQuery());
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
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
