package dev.marisol.controls.spring;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.AdmissionRequest;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.springframework.http.server.PathContainer;
import org.springframework.web.servlet.mvc.method.RequestMappingInfo;
import org.springframework.web.servlet.mvc.method.RequestMappingInfoHandlerMapping;
import org.springframework.web.util.pattern.PathPattern;

/** Maps a request to the value of the first route that matches it. */
record RouteTable<V>(Map<Route, V> valuesByRoute, V defaultValue) {
  static RouteTable<Priority> createPriorities(AdmissionProperties properties) {
    Map<Route, Priority> priorities = new LinkedHashMap<>();
    for (String text : properties.exempt()) {
      priorities.putIfAbsent(Route.parseRoute("exempt", text), Priority.EXEMPT);
    }
    for (String text : properties.critical()) {
      priorities.putIfAbsent(Route.parseRoute("critical", text), Priority.CRITICAL);
    }
    for (String text : properties.background()) {
      priorities.putIfAbsent(Route.parseRoute("background", text), Priority.BACKGROUND);
    }
    return new RouteTable<>(priorities, Priority.NORMAL);
  }

  /** Returns a partition name for each {@code @RequestMapping}, the most specific pattern first. */
  static RouteTable<String> createPartitions(Stream<RequestMappingInfoHandlerMapping> mappings) {
    Map<Route, String> names = new LinkedHashMap<>();
    mappings
        .flatMap(mapping -> mapping.getHandlerMethods().keySet().stream())
        .flatMap(RouteTable::listRoutes)
        .sorted(Comparator.comparing(Route::pattern, PathPattern.SPECIFICITY_COMPARATOR))
        .forEachOrdered(route -> names.put(route, route.getName()));
    return new RouteTable<>(names, AdmissionRequest.DEFAULT_PARTITION);
  }

  V findValue(HttpServletRequest request) {
    PathContainer path = Route.parsePath(request);
    for (Map.Entry<Route, V> entry : valuesByRoute.entrySet()) {
      if (entry.getKey().matchesRequest(request.getMethod(), path)) {
        return entry.getValue();
      }
    }
    return defaultValue;
  }

  private static Stream<Route> listRoutes(RequestMappingInfo info) {
    var patterns = info.getPathPatternsCondition();
    var methods = info.getMethodsCondition().getMethods();
    if (patterns == null) {
      return Stream.empty();
    }
    return patterns.getPatterns().stream()
        .flatMap(
            pattern ->
                methods.isEmpty()
                    ? Stream.of(new Route(null, pattern))
                    : methods.stream().map(method -> new Route(method, pattern)));
  }
}
