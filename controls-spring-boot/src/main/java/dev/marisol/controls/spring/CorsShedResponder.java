package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.fairness.WaitingRoom;
import dev.marisol.controls.servlet.ShedResponder;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.cors.CorsConfiguration;
import org.springframework.web.cors.CorsConfigurationSource;
import org.springframework.web.cors.CorsUtils;
import org.springframework.web.filter.CorsFilter;
import org.springframework.web.servlet.HandlerExecutionChain;
import org.springframework.web.servlet.HandlerMapping;
import org.springframework.web.util.ServletRequestPathUtils;

/**
 * Applies the application's CORS policy to a request that is shed before it reaches that policy. A
 * browser would otherwise report the shed as a network error.
 */
final class CorsShedResponder implements ShedResponder {
  private static final boolean HAS_SECURITY =
      ClassUtils.isPresent(
          "org.springframework.security.web.SecurityFilterChain",
          CorsShedResponder.class.getClassLoader());

  private final ShedResponder delegate;

  /** In the order in which a request meets them. They are created after the admission filter. */
  private final SingletonSupplier<List<Filter>> policies;

  CorsShedResponder(ShedResponder delegate, BeanFactory beans) {
    this.delegate = delegate;
    policies = SingletonSupplier.of(() -> listPolicies(beans));
  }

  private static List<Filter> listPolicies(BeanFactory beans) {
    List<HandlerMapping> mappings =
        beans.getBeanProvider(HandlerMapping.class).orderedStream().toList();
    List<FilterRegistrationBean<?>> registrations =
        beans.getBeanProvider(FilterRegistrationBean.class).stream()
            .<FilterRegistrationBean<?>>map(registration -> registration)
            .filter(registration -> registration.getFilter() instanceof CorsFilter)
            .toList();
    Set<Filter> registered =
        registrations.stream().map(FilterRegistrationBean::getFilter).collect(Collectors.toSet());
    return Stream.<Stream<? extends Filter>>of(
            // Spring Boot maps a filter without a registration to every URL.
            beans.getBeanProvider(CorsFilter.class).stream()
                .filter(filter -> !registered.contains(filter)),
            registrations.stream().filter(FilterRegistrationBean::isEnabled).map(MappedFilter::new),
            HAS_SECURITY ? Stream.of(new SecurityCorsFilter(beans)) : Stream.empty(),
            Stream.of(new CorsFilter(request -> findHandlerPolicy(mappings, request))))
        .<Filter>flatMap(filters -> filters)
        .toList();
  }

  /** Returns what {@code @CrossOrigin} and {@code addCorsMappings} say about {@code request}. */
  private static @Nullable CorsConfiguration findHandlerPolicy(
      List<HandlerMapping> mappings, HttpServletRequest request) {
    ServletRequestPathUtils.parseAndCache(request);
    for (HandlerMapping mapping : mappings) {
      HandlerExecutionChain chain;
      try {
        chain = mapping.getHandler(request);
      } catch (Exception mismatch) {
        // No handler takes the request's method or media type, so it has no policy.
        return null;
      }
      if (chain != null) {
        return chain.getInterceptorList().stream()
            .filter(CorsConfigurationSource.class::isInstance)
            .findFirst()
            .map(source -> ((CorsConfigurationSource) source).getCorsConfiguration(request))
            .orElse(null);
      }
    }
    return null;
  }

  @Override
  public void sendResponse(
      HttpServletRequest request, HttpServletResponse response, ShedReason reason)
      throws IOException {
    if (CorsUtils.isCorsRequest(request)) {
      applyPolicies(request, response);
    }
    // A policy that forbids the origin has sent its 403.
    if (!response.isCommitted()) {
      delegate.sendResponse(request, response, reason);
    }
  }

  @Override
  public void sendWait(
      HttpServletRequest request, HttpServletResponse response, WaitingRoom.Wait wait)
      throws IOException {
    if (CorsUtils.isCorsRequest(request)) {
      applyPolicies(request, response);
    }
    if (!response.isCommitted()) {
      delegate.sendWait(request, response, wait);
    }
  }

  private void applyPolicies(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    for (Filter policy : policies.obtain()) {
      try {
        policy.doFilter(request, response, (unusedRequest, unusedResponse) -> {});
      } catch (ServletException e) {
        throw new IOException("cannot apply the CORS policy to a shed", e);
      }
      if (response.isCommitted()) {
        return;
      }
      if (response.containsHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN)) {
        response.addHeader(HttpHeaders.ACCESS_CONTROL_EXPOSE_HEADERS, HttpHeaders.RETRY_AFTER);
        return;
      }
    }
  }

  @Override
  public boolean tryReplaceResponse(
      HttpServletRequest request, HttpServletResponse response, Throwable failure)
      throws IOException {
    return delegate.tryReplaceResponse(request, response, failure);
  }
}
