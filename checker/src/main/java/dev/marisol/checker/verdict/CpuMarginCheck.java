package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.Locale;

/** Finds a simulated verdict that would pass, but that an error in the CPU costs changes. */
public final class CpuMarginCheck {
  /** The start of each reason that this check gives. */
  public static final String DEPENDS_ON_COSTS = "the verdict depends on the CPU costs";

  private CpuMarginCheck() {}

  /** Returns one clause for each repeat of the run whose verdict is not {@code verdict}. */
  public static List<String> findProblems(RunEvents events, Verdict verdict) {
    if (verdict != Verdict.RECOVERED && verdict != events.run().expectedVerdict()) {
      return List.of();
    }
    return events.findEvents(Event.CpuCostsVaried.class).stream()
        .filter(repeat -> repeat.verdict() != verdict)
        .map(
            repeat ->
                "%s: %s came near its CPU, and the run is %s, but %s with %s times the costs"
                    .formatted(
                        DEPENDS_ON_COSTS,
                        repeat.nodeName(),
                        verdict.name().toLowerCase(Locale.ROOT),
                        repeat.verdict().name().toLowerCase(Locale.ROOT),
                        repeat.costFactor()))
        .toList();
  }
}
