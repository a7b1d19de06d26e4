package dev.marisol.controls.spring;

import dev.marisol.controls.servlet.AdmissionFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.Collection;
import java.util.List;
import org.springframework.core.ReactiveAdapter;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.core.ResolvableType;
import org.springframework.http.HttpHeaders;
import org.springframework.http.MediaType;
import org.springframework.http.ResponseEntity;
import org.springframework.http.codec.ServerSentEvent;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.AsyncHandlerInterceptor;
import org.springframework.web.servlet.HandlerMapping;
import org.springframework.web.servlet.config.annotation.InterceptorRegistry;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/**
 * Tells the {@link AdmissionFilter} that a controller returned an event stream. Spring may set its
 * content type only with the first event.
 */
final class EventStreamInterceptor implements AsyncHandlerInterceptor, WebMvcConfigurer {
  private static final List<MediaType> STREAM_TYPES =
      List.of(MediaType.TEXT_EVENT_STREAM, MediaType.APPLICATION_NDJSON);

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
      if (isEventStream(request, bodyType)) {
        request.setAttribute(AdmissionFilter.EVENT_STREAM_ATTRIBUTE, true);
      }
    }
  }

  private static boolean isEventStream(HttpServletRequest request, ResolvableType bodyType) {
    if (SseEmitter.class.isAssignableFrom(bodyType.toClass())
        || bodyType.getGeneric().toClass() == ServerSentEvent.class) {
      return true;
    }
    if (request.getAttribute(HandlerMapping.PRODUCIBLE_MEDIA_TYPES_ATTRIBUTE)
        instanceof Collection<?> types) {
      return types.stream().anyMatch(type -> ((MediaType) type).isPresentIn(STREAM_TYPES));
    }
    // Spring streams a Flux if the caller accepts a stream, and otherwise collects it into a list.
    ReactiveAdapter adapter =
        ReactiveAdapterRegistry.getSharedInstance().getAdapter(bodyType.toClass());
    String accepted = String.valueOf(request.getHeader(HttpHeaders.ACCEPT));
    return adapter != null
        && adapter.isMultiValue()
        && STREAM_TYPES.stream().map(MediaType::toString).anyMatch(accepted::contains);
  }
}
