package dev.marisol.controls.spring;

import jakarta.servlet.http.HttpServletRequest;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.http.server.PathContainer;
import org.springframework.http.server.RequestPath;
import org.springframework.util.AntPathMatcher;
import org.springframework.web.bind.annotation.RequestMethod;
import org.springframework.web.util.ServletRequestPathUtils;
import org.springframework.web.util.UriUtils;
import org.springframework.web.util.pattern.PathPattern;
import org.springframework.web.util.pattern.PathPatternParser;

/**
 * A path pattern and an HTTP method, or null for any method.
 *
 * @param pattern null if {@code text} is valid only as an Ant pattern
 */
record RoutePattern(@Nullable RequestMethod method, String text, @Nullable PathPattern pattern) {
  static final Comparator<RoutePattern> BY_SPECIFICITY =
      Comparator.comparing((RoutePattern route) -> route.text().endsWith("/**"))
          .thenComparing(
              RoutePattern::pattern, Comparator.nullsLast(PathPattern.SPECIFICITY_COMPARATOR))
          .thenComparing(route -> route.method() == null);

  private static final AntPathMatcher ANT_MATCHER = new AntPathMatcher();

  /** Returns the route of a handler that Spring has mapped to {@code text}. */
  static RoutePattern fromMapping(@Nullable RequestMethod method, String text) {
    PathPatternParser parser = PathPatternParser.defaultInstance;
    try {
      return new RoutePattern(method, text, parser.parse(parser.initFullPathPattern(text)));
    } catch (IllegalArgumentException antOnly) {
      return new RoutePattern(method, text, null);
    }
  }

  /** Parses {@code text}, an element of the property {@code key}. */
  static RoutePattern parseRoute(String key, String text) {
    String[] words = text.strip().split("\\s+", 2);
    RequestMethod method = words.length == 2 ? RequestMethod.resolve(words[0]) : null;
    String path = words[words.length - 1];
    String message =
        AdmissionProperties.PREFIX
            + "."
            + key
            + " must hold routes such as 'POST /orders/**' or '/fares', got '"
            + text
            + "'";
    if (!path.startsWith("/") || (words.length == 2 && method == null)) {
      throw new IllegalArgumentException(message);
    }
    try {
      return new RoutePattern(method, path, PathPatternParser.defaultInstance.parse(path));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  /** Returns the path below the context path, which includes the prefix of its servlet. */
  static PathContainer parseContextPath(HttpServletRequest request) {
    try {
      return RequestPath.parse(request.getRequestURI(), request.getContextPath())
          .pathWithinApplication();
    } catch (IllegalArgumentException notNormalized) {
      return listResolvedPaths(request).get(0);
    }
  }

  /**
   * Returns the path by which the container selected the servlet, with and without that servlet's
   * prefix. It is decoded, and has no dot segments, empty segments or parameters.
   */
  static List<PathContainer> listResolvedPaths(HttpServletRequest request) {
    return List.of(
        parseDecodedPath(getResolvedPath(request)),
        parseDecodedPath(Objects.toString(request.getPathInfo(), request.getServletPath())));
  }

  /** Returns whether the client has spelled the path as the container has resolved it. */
  static boolean isCanonical(HttpServletRequest request) {
    return request.getRequestURI().equals(request.getContextPath() + getResolvedPath(request));
  }

  static String getResolvedPath(HttpServletRequest request) {
    return request.getServletPath() + Objects.toString(request.getPathInfo(), "");
  }

  /** Returns the path that handler mappings match, and leaves the request's attributes as found. */
  static PathContainer parsePath(HttpServletRequest request) {
    Object previous = request.getAttribute(ServletRequestPathUtils.PATH_ATTRIBUTE);
    try {
      return ServletRequestPathUtils.parseAndCache(request).pathWithinApplication();
    } catch (IllegalArgumentException notNormalized) {
      // Spring needs the raw URI to start with the servlet's prefix, which other servlets do not.
      return listResolvedPaths(request).get(1);
    } finally {
      request.setAttribute(ServletRequestPathUtils.PATH_ATTRIBUTE, previous);
    }
  }

  private static PathContainer parseDecodedPath(String path) {
    return PathContainer.parsePath(UriUtils.encodePath(path, StandardCharsets.UTF_8));
  }

  /** A route of GET also matches HEAD, which runs the same handler. */
  boolean matchesRequest(String requestMethod, PathContainer path) {
    return (method == null
            || method.name().equals(requestMethod)
            || (method == RequestMethod.GET && requestMethod.equals(RequestMethod.HEAD.name())))
        && (pattern == null ? ANT_MATCHER.match(text, path.value()) : pattern.matches(path));
  }

  String getName() {
    return (method == null ? "" : method + " ") + text;
  }
}
