package dev.marisol.controls.spring;

import dev.marisol.controls.servlet.AdmissionFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.springframework.core.ResolvableType;
import org.springframework.http.ResponseEntity;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.AsyncHandlerInterceptor;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/**
 * Tells the {@link AdmissionFilter} that a controller returned an {@link SseEmitter}. Spring 6 sets
 * its content type only with the first event.
 */
final class EventStreamInterceptor implements AsyncHandlerInterceptor, WebMvcConfigurer {
  @Override
  public void addInterceptors(InterceptorRegistry registry) {
    registry.addInterceptor(this);
  }

  @Override
  public void afterConcurrentHandlingStarted(
      HttpServletRequest request, HttpServletResponse response, Object handler) {
    if (handler instanceof HandlerMethod method) {
      ResolvableType type = ResolvableType.forMethodReturnType(method.getMethod());
      ResolvableType bodyType = type.toClass() == ResponseEntity.class ? type.getGeneric() : type;
      if (SseEmitter.class.isAssignableFrom(bodyType.toClass())) {
        request.setAttribute(AdmissionFilter.EVENT_STREAM_ATTRIBUTE, true);
      }
    }
  }
}
