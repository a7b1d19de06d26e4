package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Priority;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RouteTableTest {
  private static RouteTable createTable(String... critical) {
    return new RouteTable(
        ProxySettings.Routes.ofCritical(Arrays.stream(critical).map(RoutePattern::parse).toList()),
        new ProxyMetrics()::createRoute);
  }

  @ParameterizedTest
  @CsvSource({
    "POST /holds/**, POST, /holds, true",
    "POST /holds/**, POST, /holds/1/pay?x=/, true",
    "POST /holds/**, GET, /holds/1, false",
    "POST /holds/**, POST, /holdsX/1, false",
    "POST /holds/**, POST, /holds/../search, false",
    "POST /holds/**, POST, /holds/%2E%2e/search, false",
    "POST /holds/**, POST, /holds/1?next=/../a, true",
    "/holds/{id}/pay, PUT, /holds/1/pay/, true",
    "/holds/*, GET, /holds/1/pay, false",
    "/holds/*, GET, /holds?a/b, false",
    "GET /fares, HEAD, /fares, true",
    "HEAD /fares, GET, /fares, false",
    "/, GET, /?a, true",
    "/, GET, /a, false"
  })
  void matchesDeclaredRoutes(String pattern, String method, String target, boolean expected) {
    assertThat(createTable(pattern).matchRequest(HttpMethod.valueOf(method), target).priority())
        .isEqualTo(expected ? Priority.CRITICAL : Priority.NORMAL);
  }

  @ParameterizedTest
  @CsvSource({
    "/a/../export/1, true",
    "/a/%2e%2E/export/1, true",
    "//export/./1, true",
    "/%65xport;v=1/1?a=/.., true",
    "/export%2F1, false",
    "/a/./export/1, false"
  })
  void otherSpellingOfABackgroundRouteIsBackground(String target, boolean expected) {
    RouteTable table =
        new RouteTable(
            new ProxySettings.Routes(
                List.of(),
                List.of(),
                List.of(RoutePattern.parse("/export/*")),
                List.of(),
                List.of()),
            new ProxyMetrics()::createRoute);

    assertThat(table.matchRequest(HttpMethod.GET, target).priority())
        .isEqualTo(expected ? Priority.BACKGROUND : Priority.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"holds", "post /holds", "/a/**/b", "/a*", "/a?b", "/a b", ""})
  void refusesAMalformedRoute(String pattern) {
    assertThatThrownBy(() -> RoutePattern.parse(pattern))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/trains/17/seats, /v1/trains/4e1f, GET /v1/trains/*",
    "/users/ada@example.com, /users/7?x=1, GET /users/*",
    "/, /?q=1, GET /",
    "/search, /checkout, other"
  })
  void learnsARouteFromOnePath(String learnedTarget, String target, String expectedName) {
    RouteTable table = createTable();
    table.learnRoute(HttpMethod.GET, learnedTarget);

    assertThat(table.matchRequest(HttpMethod.GET, target).route().getName())
        .isEqualTo(expectedName);
  }

  @Test
  void boundsTheRoutesOfRandomPaths() {
    RouteTable table = createTable();
    Random random = new Random(1);
    Set<String> names = new HashSet<>();
    for (int index = 0; index < 20_000; index++) {
      String target =
          random
              .ints(1 + random.nextInt(12), 0, 30)
              .mapToObj(letter -> letter < 26 ? Character.toString('a' + letter) : "/")
              .collect(Collectors.joining("", "/", ""));
      table.learnRoute(HttpMethod.GET, target);
      names.add(table.matchRequest(HttpMethod.GET, target).route().getName());
    }

    assertThat(names).hasSize(RouteTree.MAX_ROUTE_COUNT + 1).contains(RouteTable.OTHER_ROUTE);
  }
}
