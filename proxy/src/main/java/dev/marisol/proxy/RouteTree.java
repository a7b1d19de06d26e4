package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Learns the routes of a service from the paths that it answers, so that the gate can keep a queue
 * and a latency for each without configuration. Thread-safe; lookups take no lock.
 *
 * <p>A route is a method and the first three segments of a path. A segment becomes {@code *} if it
 * looks like an identifier, or if its position already has {@link #MAX_LITERAL_COUNT} other values.
 * So {@code GET /v1/trains/17/seats} belongs to {@code GET /v1/trains/*}.
 */
final class RouteTree {
  /** The gate keeps 256 routes apart. The rest are for declared routes. */
  static final int MAX_ROUTE_COUNT = 192;

  static final int MAX_LITERAL_COUNT = 24;
  private static final int MAX_DEPTH = 3;
  private static final int MAX_LITERAL_LENGTH = 32;

  /** A longer segment with a digit is an identifier, while {@code v1} is not. */
  private static final int MAX_VERSION_LENGTH = 3;

  private final Map<HttpMethod, Node> rootsByMethod = new ConcurrentHashMap<>();
  private final Function<String, RouteMetrics> routeFactory;
  private volatile int routeCount;

  private static final class Node {
    final String segment;
    volatile Node[] literals = {};
    volatile @Nullable Node wildcard;
    volatile @Nullable RouteMetrics route;

    Node(String segment) {
      this.segment = segment;
    }

    boolean isWildcard(String target, int start, int end) {
      return literals.length == MAX_LITERAL_COUNT || isIdentifier(target, start, end);
    }

    @Nullable Node findChild(String target, int start, int end) {
      for (Node literal : literals) {
        if (RoutePattern.isSegmentEqual(literal.segment, target, start, end)) {
          return literal;
        }
      }
      return isWildcard(target, start, end) ? wildcard : null;
    }

    Node addChild(String target, int start, int end) {
      if (isWildcard(target, start, end)) {
        Node child = new Node(RoutePattern.ANY_SEGMENT);
        wildcard = child;
        return child;
      }
      Node child = new Node(target.substring(start, end));
      Node[] extended = Arrays.copyOf(literals, literals.length + 1);
      extended[extended.length - 1] = child;
      literals = extended;
      return child;
    }
  }

  RouteTree(Function<String, RouteMetrics> routeFactory) {
    this.routeFactory = routeFactory;
  }

  /** Returns the route of the path {@code target[0, pathEnd)}, or null if none is learned. */
  @Nullable RouteMetrics findRoute(HttpMethod method, String target, int pathEnd) {
    Node node = rootsByMethod.get(method);
    for (int depth = 0, start = 1; node != null && depth < MAX_DEPTH && start < pathEnd; depth++) {
      int end = RoutePattern.findSegmentEnd(target, start, pathEnd);
      node = node.findChild(target, start, end);
      start = end + 1;
    }
    return node == null ? null : node.route;
  }

  /** Adds the route of the path {@code target[0, pathEnd)}, unless the tree is full. */
  void addRoute(HttpMethod method, String target, int pathEnd) {
    if (routeCount < MAX_ROUTE_COUNT) {
      insertRoute(method, target, pathEnd);
    }
  }

  private synchronized void insertRoute(HttpMethod method, String target, int pathEnd) {
    Node node = rootsByMethod.computeIfAbsent(method, unused -> new Node(""));
    StringJoiner name = new StringJoiner("/", method + " /", "");
    for (int depth = 0, start = 1; depth < MAX_DEPTH && start < pathEnd; depth++) {
      int end = RoutePattern.findSegmentEnd(target, start, pathEnd);
      Node child = node.findChild(target, start, end);
      node = child != null ? child : node.addChild(target, start, end);
      name.add(node.segment);
      start = end + 1;
    }
    if (node.route == null) {
      node.route = routeFactory.apply(name.toString());
      routeCount = routeCount + 1;
    }
  }

  private static boolean isIdentifier(String target, int start, int end) {
    int length = end - start;
    boolean allowsDigits = length <= MAX_VERSION_LENGTH && target.startsWith("v", start);
    for (int index = start; index < end; index++) {
      char character = target.charAt(index);
      boolean isWordCharacter =
          (character >= 'a' && character <= 'z')
              || (character >= 'A' && character <= 'Z')
              || character == '-'
              || character == '_'
              || (allowsDigits && character >= '0' && character <= '9');
      if (!isWordCharacter) {
        return true;
      }
    }
    return length > MAX_LITERAL_LENGTH;
  }
}
