package dev.marisol.testbed.load;

import java.util.Map;

/** A line from a generator to the runner. Logs go to standard error. */
public sealed interface GeneratorEvent
    permits GeneratorEvent.Ready, GeneratorEvent.Confirmed, GeneratorEvent.Progress, RiderSample {
  /** The generator takes commands. It is the first event. */
  record Ready() implements GeneratorEvent {}

  /**
   * The oldest unconfirmed {@link GeneratorCommand} is complete.
   *
   * @param skippedCount the arrivals that all warm-ups so far have skipped
   */
  record Confirmed(long skippedCount) implements GeneratorEvent {}

  /**
   * The generator's totals, sent at a fixed interval.
   *
   * @param failureCounts the failed attempts on a user's service by status; empty for the chain
   */
  record Progress(LoadCounts counts, Map<String, Long> failureCounts) implements GeneratorEvent {}
}
