package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.servlet.ShedResponder;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.validation.BindException;
import org.springframework.web.servlet.HandlerExceptionResolver;
import org.springframework.web.servlet.ModelAndView;

/** Answers a handler's {@link ShedException} before a catch-all handler can turn it into a 500. */
record ShedExceptionResolver(ShedResponder responder) implements HandlerExceptionResolver, Ordered {
  @Override
  public @Nullable ModelAndView resolveException(
      HttpServletRequest request,
      HttpServletResponse response,
      @Nullable Object handler,
      Exception failure) {
    Throwable source = findBindingShed(failure);
    ShedReason reason = ShedException.findReason(source);
    try {
      if (responder.tryReplaceResponse(request, response, source)) {
        return new ModelAndView();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (reason != null
        && (response.isCommitted() || request.getDispatcherType() == DispatcherType.INCLUDE)) {
      // The status cannot change, so an exception handler would end the response as a success.
      throw new ShedException(reason);
    }
    return null;
  }

  /**
   * Returns the shed of a converter, or else {@code failure}. A binder whose error processor has
   * replaced that of {@link BindingShedAdvice} keeps it as a field's error and not as a cause.
   */
  private static Throwable findBindingShed(Exception failure) {
    if (!(failure instanceof BindException binding)) {
      return failure;
    }
    return binding.getAllErrors().stream()
        .filter(error -> error.contains(Throwable.class))
        .map(error -> error.unwrap(Throwable.class))
        .filter(source -> ShedException.findReason(source) != null)
        .findFirst()
        .orElse(failure);
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
