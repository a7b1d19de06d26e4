package dev.marisol.proxy;

import dev.marisol.controls.Priority;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each request its priority and its route. Thread-safe. */
final class RouteTable {
  /** The route of requests that match no declared or learned one. */
  static final String OTHER_ROUTE = "other";

  /** A segment that a server may resolve to the parent directory. */
  private static final Pattern PARENT_SEGMENT = Pattern.compile("(?i)(/|\\\\|%2f|%5c)(\\.|%2e){2}");

  /** Without one of these, a path has only one spelling. */
  private static final Pattern IRREGULAR_SYNTAX = Pattern.compile("[%;]|/[/.]");

  /** The percent-encoding of a letter, a digit, or one of {@code -._~} (RFC 3986, 2.3). */
  private static final Pattern ENCODED_UNRESERVED =
      Pattern.compile("(?i)%(2[de]|3[0-9]|[46][1-9a-f]|[57][0-9a]|5f|7e)");

  /**
   * How a request is treated.
   *
   * @param isKnown whether its route is declared or learned
   */
  record Match(
      RouteMetrics route,
      Priority priority,
      boolean isLongPoll,
      boolean isCoalesced,
      boolean isKnown) {}

  private enum Kind {
    EXEMPT,
    CRITICAL,
    BACKGROUND,
    LONG_POLL,
    COALESCED
  }

  private record Rule(RoutePattern pattern, Kind kind, RouteMetrics route) {}

  private final List<Rule> rules = new ArrayList<>();
  private final List<Rule> backgroundRules;
  private final RouteTree learnedRoutes;
  private final RouteMetrics otherRoute;

  RouteTable(ProxySettings.Routes routes, Function<String, RouteMetrics> routeFactory) {
    BiConsumer<Kind, List<RoutePattern>> addRules =
        (kind, patterns) ->
            patterns.forEach(
                pattern ->
                    rules.add(new Rule(pattern, kind, routeFactory.apply(pattern.toString()))));
    addRules.accept(Kind.EXEMPT, routes.exempt());
    addRules.accept(Kind.CRITICAL, routes.critical());
    addRules.accept(Kind.BACKGROUND, routes.background());
    addRules.accept(Kind.LONG_POLL, routes.longPoll());
    addRules.accept(Kind.COALESCED, routes.coalesced());
    backgroundRules = rules.stream().filter(rule -> rule.kind == Kind.BACKGROUND).toList();
    learnedRoutes = new RouteTree(routeFactory);
    otherRoute = routeFactory.apply(OTHER_ROUTE);
  }

  Match matchRequest(HttpMethod method, String target) {
    int pathEnd = findPathEnd(target);
    RouteMetrics route = null;
    Priority priority = null;
    boolean isLongPoll = false;
    boolean isCoalesced = false;
    for (Rule rule : rules) {
      if (rule.pattern.matchesRequest(method, target, pathEnd)
          && !hasParentSegment(target, pathEnd)) {
        route = route == null ? rule.route : route;
        priority = priority == null ? findPriority(rule.kind) : priority;
        isLongPoll |= rule.kind == Kind.LONG_POLL;
        isCoalesced |= rule.kind == Kind.COALESCED;
      }
    }
    Rule evadedRule = priority == null ? findEvadedRule(method, target, pathEnd) : null;
    if (evadedRule != null) {
      route = evadedRule.route;
      priority = Priority.BACKGROUND;
    }
    if (route == null) {
      route = learnedRoutes.findRoute(method, target, pathEnd);
    }
    return new Match(
        route == null ? otherRoute : route,
        priority == null ? Priority.NORMAL : priority,
        isLongPoll,
        isCoalesced,
        route != null);
  }

  /** Learns the route of a request that the upstream has recognized. */
  void learnRoute(HttpMethod method, String target) {
    learnedRoutes.addRoute(method, target, findPathEnd(target));
  }

  /**
   * {@code /a/../export} and {@code //%65xport} must not escape the background route {@code
   * /export}.
   */
  private @Nullable Rule findEvadedRule(HttpMethod method, String target, int pathEnd) {
    if (backgroundRules.isEmpty() || !IRREGULAR_SYNTAX.matcher(target).region(0, pathEnd).find()) {
      return null;
    }
    String path = resolvePath(target.substring(0, pathEnd));
    return backgroundRules.stream()
        .filter(rule -> rule.pattern.matchesRequest(method, path, path.length()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns {@code path} as a server resolves it: without parameters, and dot or empty segments.
   */
  private static String resolvePath(String path) {
    String decoded =
        ENCODED_UNRESERVED
            .matcher(path)
            .replaceAll(match -> Character.toString(Integer.parseInt(match.group(1), 16)));
    Deque<String> segments = new ArrayDeque<>();
    for (String segment : decoded.split("/", -1)) {
      String name = segment.split(";", 2)[0];
      switch (name) {
        case "", "." -> {}
        case ".." -> segments.pollLast();
        default -> segments.add(name);
      }
    }
    return "/" + String.join("/", segments);
  }

  private static @Nullable Priority findPriority(Kind kind) {
    return switch (kind) {
      case EXEMPT -> Priority.EXEMPT;
      case CRITICAL -> Priority.CRITICAL;
      case BACKGROUND -> Priority.BACKGROUND;
      case LONG_POLL, COALESCED -> null;
    };
  }

  /** {@code /holds/../search} must not get the treatment of {@code /holds/**}. */
  private static boolean hasParentSegment(String target, int pathEnd) {
    return (target.contains("..") || target.indexOf('%') >= 0)
        && PARENT_SEGMENT.matcher(target).region(0, pathEnd).find();
  }

  private static int findPathEnd(String target) {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? target.length() : queryIndex;
  }
}
