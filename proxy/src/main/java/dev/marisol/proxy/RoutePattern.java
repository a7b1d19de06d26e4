package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An optional method and a path pattern, such as {@code POST /holds/**}. A segment that is {@code
 * *} or has a <code>{name}</code> matches any one segment, and a final {@code **} matches any
 * number. The query and a trailing slash are ignored, and a route of GET also matches HEAD.
 * Immutable.
 *
 * @param method null for any method
 */
public record RoutePattern(@Nullable HttpMethod method, List<String> segments) {
  static final String ANY_SEGMENT = "*";
  private static final String ANY_SUFFIX = "**";
  private static final Pattern SYNTAX = Pattern.compile("(?:([A-Z-]+) +)?(/[!-~&&[^?#]]*)");
  private static final Pattern VARIABLE = Pattern.compile(".*\\{\\w+}.*");

  /**
   * Parses {@code text}.
   *
   * @throws IllegalArgumentException if it is not a route
   */
  public static RoutePattern parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "must be a route such as 'POST /orders/**' or '/fares/*', URL-encoded and without a query");
    }
    List<String> segments =
        Arrays.stream(matcher.group(2).split("/"))
            .skip(1)
            .map(segment -> VARIABLE.matcher(segment).matches() ? ANY_SEGMENT : segment)
            .toList();
    for (int index = 0; index < segments.size(); index++) {
      String segment = segments.get(index);
      boolean isSuffix = segment.equals(ANY_SUFFIX) && index == segments.size() - 1;
      if (segment.contains(ANY_SEGMENT) && !segment.equals(ANY_SEGMENT) && !isSuffix) {
        throw new IllegalArgumentException(
            "may have * only as a whole segment, and ** only as the last one");
      }
    }
    return new RoutePattern(
        matcher.group(1) == null ? null : HttpMethod.valueOf(matcher.group(1)), segments);
  }

  /** Returns whether the request matches, given that its path is {@code target[0, pathEnd)}. */
  boolean matchesRequest(HttpMethod requestMethod, String target, int pathEnd) {
    if (method != null
        && !method.equals(requestMethod)
        && !(method.equals(HttpMethod.GET) && requestMethod.equals(HttpMethod.HEAD))) {
      return false;
    }
    int start = 1;
    for (String segment : segments) {
      if (segment.equals(ANY_SUFFIX)) {
        return true;
      }
      if (start >= pathEnd) {
        return false;
      }
      int end = findSegmentEnd(target, start, pathEnd);
      if (!segment.equals(ANY_SEGMENT) && !isSegmentEqual(segment, target, start, end)) {
        return false;
      }
      start = end + 1;
    }
    return start >= pathEnd;
  }

  static int findSegmentEnd(String target, int start, int pathEnd) {
    int slashIndex = target.indexOf('/', start);
    return slashIndex < 0 ? pathEnd : Math.min(slashIndex, pathEnd);
  }

  static boolean isSegmentEqual(String segment, String target, int start, int end) {
    return segment.length() == end - start && target.startsWith(segment, start);
  }

  @Override
  public String toString() {
    return (method == null ? "/" : method + " /") + String.join("/", segments);
  }
}
