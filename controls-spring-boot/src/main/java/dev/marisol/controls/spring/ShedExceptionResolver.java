package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedException;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.ShedRecord;
import dev.marisol.controls.servlet.ShedResponder;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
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
    ShedRecord record = ShedRecord.getCurrent();
    if (record != null && record.confirmShed() != null) {
      // The admission filter writes the response.
      return new ModelAndView();
    }
    ShedReason reason = ShedException.findReason(failure);
    try {
      if (responder.tryReplaceResponse(request, response, failure)) {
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

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
