package dev.marisol.testbed.service;

import java.io.IOException;
import java.util.Optional;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** A run ended before its first fault, because the service did not answer. */
public final class UnhealthyServiceException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isUnderLoad;

  UnhealthyServiceException(String message, boolean isUnderLoad) {
    super(message);
    this.isUnderLoad = isUnderLoad;
  }

  /** Returns the exception of this type among {@code failure} and its causes. */
  public static Optional<UnhealthyServiceException> findIn(Throwable failure) {
    return Optional.ofNullable(
        ExceptionUtils.throwableOfType(failure, UnhealthyServiceException.class));
  }

  /** Returns whether the service answered single requests, and failed only under the load. */
  public boolean isUnderLoad() {
    return isUnderLoad;
  }
}
