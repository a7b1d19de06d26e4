package dev.marisol.controls.spring;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.servlet.AdmissionFilter;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;
import org.springframework.web.servlet.config.annotation.AsyncSupportConfigurer;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/**
 * Runs a {@link Callable} that a controller returns in the {@link RequestContext} of its request.
 */
final class CallableContextInterceptor implements CallableProcessingInterceptor, WebMvcConfigurer {
  private record CapturedRequest(Supplier<RequestContext.Scope> attacher) {}

  private static final String CONTEXT_ATTRIBUTE = CallableContextInterceptor.class.getName();

  /** Not an attribute, since the request may be recycled before the task ends. */
  private static final ThreadLocal<RequestContext.Scope> SCOPE = new ThreadLocal<>();

  @Override
  public void configureAsyncSupport(AsyncSupportConfigurer configurer) {
    configurer.registerCallableInterceptors(this);
  }

  @Override
  public <T> void beforeConcurrentHandling(NativeWebRequest request, Callable<T> task) {
    request.setAttribute(
        AdmissionFilter.BLOCKING_WORK_ATTRIBUTE, true, RequestAttributes.SCOPE_REQUEST);
    request.setAttribute(
        CONTEXT_ATTRIBUTE,
        new CapturedRequest(RequestContext.captureRequest()),
        RequestAttributes.SCOPE_REQUEST);
  }

  @Override
  public <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    if (request.getAttribute(CONTEXT_ATTRIBUTE, RequestAttributes.SCOPE_REQUEST)
        instanceof CapturedRequest captured) {
      SCOPE.set(captured.attacher().get());
    }
  }

  @Override
  public <T> void postProcess(NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    RequestContext.Scope scope = SCOPE.get();
    SCOPE.remove();
    if (scope != null) {
      scope.close();
    }
  }
}
