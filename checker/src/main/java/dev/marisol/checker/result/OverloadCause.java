package dev.marisol.checker.result;

import java.util.List;

/** What can keep a resource overloaded after the trigger has ended. */
public enum OverloadCause {
  RETRIES("retries", "retry-budget"),
  /** Queries time out before they fill the cache, so that their keys miss again. */
  LOST_FILLS("lost fills", "admission", "coalescing", "refill-pacing"),
  /** The resource serves a backlog of requests whose callers have timed out. */
  ABANDONED_WORK("abandoned work", "deadlines", "admission"),
  /** Each timeout closes a rider's connection, and the gateway has to accept a new one. */
  RECONNECTIONS("reconnections", "admission"),
  /** The resource is out of CPU, and spends it on reading requests that it then refuses. */
  REFUSALS("refusals that use up the CPU", "retry-budget"),
  /** Even with every fill kept, the store needs about the recovery window to refill the cache. */
  SLOW_REFILL("the refill of an emptied cache", "admission", "coalescing", "refill-pacing"),
  /** The original requests alone exceed the capacity, even with a healthy cache. */
  EXCESS_LOAD("the load itself", "admission", "priority", "deferred-expiry");

  private final String phrase;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> controls;

  OverloadCause(String phrase, String... controls) {
    this.phrase = phrase;
    this.controls = List.of(controls);
  }

  public String getPhrase() {
    return phrase;
  }

  /** Returns the names of the controls that act on this cause. */
  public List<String> getControls() {
    return controls;
  }
}
