package dev.marisol.controls.spring;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.AdmissionRequest;
import jakarta.servlet.http.HttpServletRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.springframework.http.server.PathContainer;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.mvc.method.RequestMappingInfo;
import org.springframework.web.servlet.mvc.method.RequestMappingInfoHandlerMapping;

/** Maps a request to the value of the first route that matches it. */
record RouteTable<V>(Map<RoutePattern, V> valuesByRoute, V defaultValue) {
  static RouteTable<Priority> createPriorities(AdmissionProperties properties) {
    Map<RoutePattern, Priority> priorities = new LinkedHashMap<>();
    for (String text : properties.exempt()) {
      priorities.putIfAbsent(RoutePattern.parseRoute("exempt", text), Priority.EXEMPT);
    }
    for (String text : properties.critical()) {
      priorities.putIfAbsent(RoutePattern.parseRoute("critical", text), Priority.CRITICAL);
    }
    for (String text : properties.background()) {
      priorities.putIfAbsent(RoutePattern.parseRoute("background", text), Priority.BACKGROUND);
    }
    return new RouteTable<>(priorities, Priority.NORMAL);
  }

  /** Returns a table in which the declared long polls have the value true. */
  static RouteTable<Boolean> createLongPolls(AdmissionProperties properties) {
    Map<RoutePattern, Boolean> polls = new LinkedHashMap<>();
    properties
        .longPolls()
        .forEach(text -> polls.put(RoutePattern.parseRoute("long-polls", text), true));
    return new RouteTable<>(polls, false);
  }

  /** Exempts Actuator's endpoints, wherever they are mapped, unless {@code priorities} has them. */
  static RouteTable<Priority> addActuatorRoutes(
      RouteTable<Priority> priorities, Stream<RequestMappingInfoHandlerMapping> mappings) {
    Map<RoutePattern, Priority> extended = new LinkedHashMap<>(priorities.valuesByRoute());
    mappings
        // Actuator is optional, and its packages differ between Spring Boot 3 and 4.
        .filter(
            mapping ->
                mapping
                    .getClass()
                    .getName()
                    .matches("org\\.springframework\\.boot\\..*actuate\\..*"))
        .flatMap(mapping -> mapping.getHandlerMethods().keySet().stream())
        .flatMap(RouteTable::listRoutes)
        .forEachOrdered(route -> extended.putIfAbsent(route, Priority.EXEMPT));
    return new RouteTable<>(extended, priorities.defaultValue());
  }

  /** Returns a partition name for each route, the most specific pattern first. */
  static RouteTable<String> createPartitions(
      Stream<RouterFunction<?>> routers, Stream<RequestMappingInfoHandlerMapping> mappings) {
    Map<RoutePattern, String> names = new LinkedHashMap<>();
    Stream.concat(
            routers.flatMap(FunctionalRoutes::listRoutes),
            mappings
                .flatMap(mapping -> mapping.getHandlerMethods().keySet().stream())
                .flatMap(RouteTable::listRoutes))
        .sorted(RoutePattern.BY_SPECIFICITY)
        .forEachOrdered(route -> names.put(route, route.getName()));
    return new RouteTable<>(names, AdmissionRequest.DEFAULT_PARTITION);
  }

  /** Matches as a handler mapping does, without the prefix of the request's servlet. */
  V findValue(HttpServletRequest request) {
    return findValue(request.getMethod(), List.of(RoutePattern.parsePath(request)));
  }

  /**
   * Matches with or without that prefix, since a user may write a route either way.
   *
   * <p>Spring selects a handler by the path as the client spelled it, and the container selects a
   * servlet by the resolved one. {@code /actuator/../api} thus has two values, of which {@code
   * chooser} must return the one that favors the client less.
   */
  V findConfiguredValue(HttpServletRequest request, BinaryOperator<V> chooser) {
    if (valuesByRoute.isEmpty()) {
      return defaultValue;
    }
    V spelledValue =
        findValue(
            request.getMethod(),
            List.of(RoutePattern.parsePath(request), RoutePattern.parseContextPath(request)));
    return RoutePattern.isCanonical(request)
        ? spelledValue
        : chooser.apply(
            spelledValue, findValue(request.getMethod(), RoutePattern.listResolvedPaths(request)));
  }

  private V findValue(String method, List<PathContainer> paths) {
    for (Map.Entry<RoutePattern, V> entry : valuesByRoute.entrySet()) {
      for (PathContainer path : paths) {
        if (entry.getKey().matchesRequest(method, path)) {
          return entry.getValue();
        }
      }
    }
    return defaultValue;
  }

  private static Stream<RoutePattern> listRoutes(RequestMappingInfo info) {
    var patterns = info.getPathPatternsCondition();
    var methods = info.getMethodsCondition().getMethods();
    Stream<RoutePattern> paths =
        patterns == null
            ? info.getPatternValues().stream().map(text -> RoutePattern.fromMapping(null, text))
            : patterns.getPatterns().stream()
                .map(pattern -> new RoutePattern(null, pattern.getPatternString(), pattern));
    return methods.isEmpty()
        ? paths
        : paths.flatMap(
            path ->
                methods.stream()
                    .map(method -> new RoutePattern(method, path.text(), path.pattern())));
  }
}
