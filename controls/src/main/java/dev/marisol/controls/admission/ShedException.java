package dev.marisol.controls.admission;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A refusal, where it cannot be a return value. It has no stack trace, so that it is cheap. */
public class ShedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Bounds the search, since causes can form a cycle. */
  private static final int MAX_CAUSE_DEPTH = 32;

  private final ShedReason reason;

  /** Creates an exception with a message such as {@code shed: queue_delay}. */
  public ShedException(ShedReason reason) {
    super(
        "shed: " + reason.getName(),
        null,
        /* enableSuppression= */ true,
        /* writableStackTrace= */ false);
    this.reason = reason;
  }

  /** Returns the reason of the shed that {@code failure} is or was caused by, or else null. */
  public static @Nullable ShedReason findReason(Throwable failure) {
    return streamCauses(failure)
        .filter(ShedException.class::isInstance)
        .map(cause -> ((ShedException) cause).reason)
        .findFirst()
        .orElse(null);
  }

  /** Returns {@code failure} and its causes. */
  static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_DEPTH);
  }

  /** Returns why the call was refused. */
  public ShedReason getReason() {
    return reason;
  }
}
