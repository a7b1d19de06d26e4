package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedRecord;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.web.servlet.HandlerInterceptor;
import org.springframework.web.servlet.ModelAndView;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/** Keeps the queries of a view, an interceptor or a filter from shedding a completed handler. */
final class CompletionInterceptor implements HandlerInterceptor, WebMvcConfigurer {
  /** Spring calls {@link #postHandle} of the last interceptor first. */
  @Override
  public void addInterceptors(InterceptorRegistry registry) {
    registry.addInterceptor(this).order(Ordered.LOWEST_PRECEDENCE);
  }

  @Override
  public void postHandle(
      HttpServletRequest request,
      HttpServletResponse response,
      Object handler,
      @Nullable ModelAndView view) {
    ShedRecord record = ShedRecord.getCurrent();
    if (record != null) {
      record.markExecuted();
    }
  }
}
