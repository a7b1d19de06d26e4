package dev.marisol.testbed.run;

/** An output directory that a command must not write to. */
public final class OutputDirectoryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  OutputDirectoryException(String message) {
    super(message);
  }
}
