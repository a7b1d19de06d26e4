package dev.marisol.testbed.up;

/** A request changed nothing, and may succeed when its client repeats it. */
final class NotReadyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NotReadyException(String message) {
    super(message);
  }
}
