package dev.marisol.controls.spring;

import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletRegistrationBean;

/** Runs the filter of {@code registration} for the requests that the container would give it. */
record MappedFilter(FilterRegistrationBean<?> registration) implements Filter {
  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain next)
      throws IOException, ServletException {
    if (isMapped((HttpServletRequest) request)) {
      Objects.requireNonNull(registration.getFilter()).doFilter(request, response, next);
    } else {
      next.doFilter(request, response);
    }
  }

  private boolean isMapped(HttpServletRequest request) {
    Collection<String> patterns = registration.getUrlPatterns();
    List<String> servletNames =
        Stream.concat(
                registration.getServletNames().stream(),
                registration.getServletRegistrationBeans().stream()
                    .map(ServletRegistrationBean::getServletName))
            .toList();
    String path = RoutePattern.getResolvedPath(request);
    return (patterns.isEmpty() && servletNames.isEmpty())
        || servletNames.contains(request.getHttpServletMapping().getServletName())
        || patterns.stream().anyMatch(pattern -> matchesPath(pattern, path));
  }

  /** Matches a prefix, an extension or an exact path (Jakarta Servlet 6, 12.2). */
  private static boolean matchesPath(String pattern, String path) {
    if (pattern.endsWith("/*")) {
      return (path + "/").startsWith(pattern.substring(0, pattern.length() - 1));
    }
    return pattern.startsWith("*") ? path.endsWith(pattern.substring(1)) : pattern.equals(path);
  }
}
