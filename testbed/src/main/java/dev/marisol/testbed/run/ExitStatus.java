package dev.marisol.testbed.run;

/** The exit statuses of the command line. */
public final class ExitStatus {
  public static final int EXPECTED = 0;

  /** A promise was violated, or an expected verdict did not match. */
  public static final int VIOLATED = 1;

  public static final int BAD_INPUT = 2;

  /** An invalid run, a promise that is {@code unknown}, or a run that could not be carried out. */
  public static final int INVALID = 3;

  private ExitStatus() {}

  /** Returns the status of two results together: a violation outranks an invalid run. */
  public static int combine(int first, int second) {
    return first == VIOLATED || second == VIOLATED ? VIOLATED : Math.max(first, second);
  }
}
