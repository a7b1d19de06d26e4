package dev.marisol.controls.spring;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.servlet.AdmissionFilter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;
import org.springframework.web.servlet.config.annotation.AsyncSupportConfigurer;
import org.springframework.web.servlet.config.annotation.WebMvcConfigurer;

/**
 * Runs a {@link Callable} that a controller returns in the {@link RequestContext} of its request,
 * and reports its end to the {@link AdmissionFilter}.
 */
final class CallableContextInterceptor implements CallableProcessingInterceptor, WebMvcConfigurer {
  private record CapturedRequest(
      Supplier<RequestContext.Scope> attacher,
      AtomicBoolean hasStarted,
      CompletableFuture<Boolean> end) {}

  private record RunningTask(RequestContext.Scope scope, CompletableFuture<Boolean> end) {}

  private static final String CONTEXT_ATTRIBUTE = CallableContextInterceptor.class.getName();

  /** Not an attribute, since the request may be recycled before the task ends. */
  private static final ThreadLocal<RunningTask> TASK = new ThreadLocal<>();

  @Override
  public void configureAsyncSupport(AsyncSupportConfigurer configurer) {
    configurer.registerCallableInterceptors(this);
  }

  @Override
  public <T> void beforeConcurrentHandling(NativeWebRequest request, Callable<T> task) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    request.setAttribute(
        AdmissionFilter.BLOCKING_WORK_ATTRIBUTE, end, RequestAttributes.SCOPE_REQUEST);
    request.setAttribute(
        CONTEXT_ATTRIBUTE,
        new CapturedRequest(RequestContext.captureTask(), new AtomicBoolean(), end),
        RequestAttributes.SCOPE_REQUEST);
  }

  @Override
  public <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    if (request.getAttribute(CONTEXT_ATTRIBUTE, RequestAttributes.SCOPE_REQUEST)
        instanceof CapturedRequest captured) {
      captured.hasStarted().set(true);
      TASK.set(new RunningTask(captured.attacher().get(), captured.end()));
    }
  }

  @Override
  public <T> void postProcess(NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    RunningTask running = TASK.get();
    TASK.remove();
    if (running != null) {
      running.scope().close();
      running.end().complete(true);
    }
  }

  /** Spring cancels a task that has not started by its timeout. */
  @Override
  public <T> void afterCompletion(NativeWebRequest request, Callable<T> task) {
    if (request.getAttribute(CONTEXT_ATTRIBUTE, RequestAttributes.SCOPE_REQUEST)
            instanceof CapturedRequest captured
        && !captured.hasStarted().get()) {
      captured.end().complete(true);
    }
  }
}
