package dev.marisol.testbed.load;

import java.util.Map;

/** A line from a generator to the runner. Logs go to standard error. */
public sealed interface GeneratorEvent
    permits GeneratorEvent.Ready, GeneratorEvent.Confirmed, GeneratorEvent.Progress, RiderSample {
  /** The generator takes commands. It is the first event. */
  record Ready() implements GeneratorEvent {}

  /** The oldest unconfirmed {@link GeneratorCommand} is complete. */
  record Confirmed() implements GeneratorEvent {}

  /**
   * The generator's totals, sent at a fixed interval and before each confirmation.
   *
   * @param failureCounts the failed attempts on a user's service by status; empty for the chain
   * @param skippedCount the arrivals skipped by all warm-ups whose arrivals have ended
   */
  record Progress(LoadCounts counts, Map<String, Long> failureCounts, long skippedCount)
      implements GeneratorEvent {}
}
