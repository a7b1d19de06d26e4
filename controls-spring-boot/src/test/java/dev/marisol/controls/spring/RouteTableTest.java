package dev.marisol.controls.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.http.server.PathContainer;
import org.springframework.util.AntPathMatcher;
import org.springframework.web.servlet.function.RequestPredicates;
import org.springframework.web.servlet.function.RouterFunctions;
import org.springframework.web.servlet.function.ServerResponse;
import org.springframework.web.servlet.mvc.method.RequestMappingInfo;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerMapping;

class RouteTableTest {
  /** Spring Boot 3.5 builds such mappings for {@code matching-strategy=ant_path_matcher}. */
  @SuppressWarnings({"deprecation", "removal"})
  @ParameterizedTest
  @CsvSource({
    "/fares/7, /fares/{id}",
    "/fares/all, /fares/all",
    "/a/b/map.png, /**/*.png",
    "/a, /**"
  })
  void partitionsAntPatternsBesideAFunctionalFallback(String path, String expectedPartition)
      throws NoSuchMethodException {
    var options = new RequestMappingInfo.BuilderConfiguration();
    options.setPathMatcher(new AntPathMatcher());
    var mapping = new RequestMappingHandlerMapping();
    mapping.registerMapping(
        RequestMappingInfo.paths("/**", "/**/*.png", "/fares/{id}", "/fares/all")
            .options(options)
            .build(),
        this,
        Object.class.getMethod("toString"));

    var fallback =
        RouterFunctions.route(
            RequestPredicates.path("/**").and(RequestPredicates.path("/fares/**").negate()),
            request -> ServerResponse.ok().build());
    RouteTable<String> table = RouteTable.createPartitions(Stream.of(fallback), Stream.of(mapping));

    assertThat(
            table.valuesByRoute().keySet().stream()
                .filter(route -> route.matchesRequest("GET", PathContainer.parsePath(path)))
                .findFirst())
        .map(RoutePattern::getName)
        .hasValue(expectedPartition);
  }
}
