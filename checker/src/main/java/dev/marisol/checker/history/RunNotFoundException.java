package dev.marisol.checker.history;

/** A path holds no part of a record, so it is a wrong argument and not a damaged run. */
public final class RunNotFoundException extends HistoryFormatException {
  private static final long serialVersionUID = 1;

  public RunNotFoundException(String message) {
    super(message);
  }
}
