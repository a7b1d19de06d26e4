package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ShedException;
import org.springframework.beans.PropertyAccessException;
import org.springframework.validation.BindingErrorProcessor;
import org.springframework.validation.BindingResult;
import org.springframework.web.bind.WebDataBinder;
import org.springframework.web.bind.annotation.ControllerAdvice;
import org.springframework.web.bind.annotation.InitBinder;

/**
 * Makes binders throw a converter's {@link ShedException}. A handler that takes the {@link
 * BindingResult} would otherwise get it as a field's error.
 */
@ControllerAdvice
final class BindingShedAdvice {
  private record ShedThrowingProcessor(BindingErrorProcessor delegate)
      implements BindingErrorProcessor {
    @Override
    public void processMissingFieldError(String missingField, BindingResult result) {
      delegate.processMissingFieldError(missingField, result);
    }

    @Override
    public void processPropertyAccessException(
        PropertyAccessException failure, BindingResult result) {
      if (ShedException.findReason(failure) != null) {
        throw failure;
      }
      delegate.processPropertyAccessException(failure, result);
    }
  }

  @InitBinder
  void wrapErrorProcessor(WebDataBinder binder) {
    binder.setBindingErrorProcessor(new ShedThrowingProcessor(binder.getBindingErrorProcessor()));
  }
}
