package dev.marisol.controls.spring;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.core.io.Resource;
import org.springframework.http.HttpMethod;
import org.springframework.web.bind.annotation.RequestMethod;
import org.springframework.web.servlet.function.HandlerFunction;
import org.springframework.web.servlet.function.RequestPredicate;
import org.springframework.web.servlet.function.RequestPredicates;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.RouterFunctions;
import org.springframework.web.servlet.function.ServerRequest;

/**
 * Lists the methods and paths of a {@link RouterFunction}. Running its predicates instead could
 * read the body of a request that is then shed.
 */
final class FunctionalRoutes implements RouterFunctions.Visitor, RequestPredicates.Visitor {
  /** A null method or an empty path matches any. */
  private record Match(@Nullable RequestMethod method, String path) {
    Match combineWith(Match inner) {
      return new Match(
          method == null ? inner.method : method, (path + inner.path).replace("//", "/"));
    }
  }

  private static final List<Match> ANY = List.of(new Match(null, ""));

  /**
   * The alternatives of each enclosing {@code nest}, and above them those of the current predicate.
   */
  private final Deque<List<Match>> operands = new ArrayDeque<>(List.of(ANY));

  private final List<Match> matches = new ArrayList<>();

  static Stream<RoutePattern> listRoutes(RouterFunction<?> router) {
    FunctionalRoutes visitor = new FunctionalRoutes();
    router.accept(visitor);
    return visitor.matches.stream()
        .filter(match -> !match.path.isEmpty())
        .map(match -> RoutePattern.fromMapping(match.method, match.path));
  }

  @Override
  public void startNested(RequestPredicate predicate) {
    operands.push(operands.element());
    predicate.accept(this);
    endAnd();
  }

  @Override
  public void endNested(RequestPredicate predicate) {
    operands.pop();
  }

  @Override
  public void route(RequestPredicate predicate, HandlerFunction<?> handler) {
    startNested(predicate);
    matches.addAll(operands.pop());
  }

  @Override
  public void method(Set<HttpMethod> methods) {
    operands.push(
        methods.stream().map(method -> new Match(RequestMethod.resolve(method), "")).toList());
  }

  @Override
  public void path(String pattern) {
    operands.push(List.of(new Match(null, pattern)));
  }

  @Override
  public void endAnd() {
    List<Match> right = operands.pop();
    operands.push(
        operands.pop().stream().flatMap(left -> right.stream().map(left::combineWith)).toList());
  }

  @Override
  public void endOr() {
    operands.push(
        Stream.concat(operands.pop().stream(), operands.pop().stream()).distinct().toList());
  }

  @Override
  public void endNegate() {
    operands.pop();
    operands.push(ANY);
  }

  @SuppressWarnings("removal") // The interface still requires it.
  @Override
  public void pathExtension(String extension) {
    operands.push(ANY);
  }

  @Override
  public void header(String name, String value) {
    operands.push(ANY);
  }

  @Override
  public void param(String name, String value) {
    operands.push(ANY);
  }

  @Override
  public void version(String version) {
    operands.push(ANY);
  }

  @Override
  public void unknown(RequestPredicate predicate) {
    operands.push(ANY);
  }

  @Override
  public void unknown(RouterFunction<?> router) {}

  @Override
  public void resources(Function<ServerRequest, Optional<Resource>> lookup) {}

  @Override
  public void attributes(Map<String, Object> attributes) {}

  @Override
  public void startAnd() {}

  @Override
  public void and() {}

  @Override
  public void startOr() {}

  @Override
  public void or() {}

  @Override
  public void startNegate() {}
}
