package dev.marisol.checker.history;

import java.io.IOException;

/** A recorded file is missing, has an unsupported version, or cannot be decoded. */
public class HistoryFormatException extends IOException {
  private static final long serialVersionUID = 1;

  public HistoryFormatException(String message) {
    super(message);
  }

  public HistoryFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
