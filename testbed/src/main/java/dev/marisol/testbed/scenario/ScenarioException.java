package dev.marisol.testbed.scenario;

/** A scenario that cannot run. The message names the file, the key and the value. */
public class ScenarioException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ScenarioException(String message) {
    super(message);
  }

  public ScenarioException(String message, Throwable cause) {
    super(message, cause);
  }
}
