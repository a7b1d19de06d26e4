package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.servlet.ShedResponder;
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
    try {
      return responder.tryReplaceResponse(request, response, findBindingShed(failure))
          ? new ModelAndView()
          : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the shed of a converter, which a binder keeps as a field's error and not as a cause, or
   * else {@code failure}.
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
