package dev.marisol.controls.spring;

import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.web.filter.CorsFilter;

/** Runs only the CORS policy of a request's Spring Security chain. Needs Spring Security. */
final class SecurityCorsFilter implements Filter {
  private final List<SecurityFilterChain> chains;

  SecurityCorsFilter(BeanFactory beans) {
    chains = beans.getBeanProvider(SecurityFilterChain.class).orderedStream().toList();
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain next)
      throws IOException, ServletException {
    Optional<Filter> policy =
        chains.stream()
            .filter(chain -> chain.matches((HttpServletRequest) request))
            .limit(1)
            .flatMap(chain -> chain.getFilters().stream())
            .filter(CorsFilter.class::isInstance)
            .findFirst();
    if (policy.isPresent()) {
      policy.get().doFilter(request, response, next);
    } else {
      next.doFilter(request, response);
    }
  }
}
