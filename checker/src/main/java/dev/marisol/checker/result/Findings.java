package dev.marisol.checker.result;

import dev.marisol.checker.summary.SummaryMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the violations of one promise, and whether any case could not be decided. */
public final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final List<String> examples = new ArrayList<>();
  private long violationCount;
  private @Nullable String undecidedReason;

  /** Counts a violation. {@code description} is called only for the first few. */
  public void addViolation(Supplier<String> description) {
    violationCount++;
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(description.get());
    }
  }

  /** Makes the promise unknown unless it is violated. The first reason is kept. */
  public void markUndecided(String reason) {
    if (undecidedReason == null) {
      undecidedReason = reason;
    }
  }

  public long getViolationCount() {
    return violationCount;
  }

  public void mergeSummary(SummaryMerger merger) {
    violationCount = merger.addCount(violationCount);
    merger.exchangeTexts(examples).stream()
        .limit(MAX_EXAMPLE_COUNT - examples.size())
        .forEach(examples::add);
    merger.exchangeTexts(Stream.ofNullable(undecidedReason).toList()).forEach(this::markUndecided);
  }

  /** Returns the promise's result, with {@code measurement} as the summary of what was checked. */
  public PromiseResult createResult(String measurement) {
    if (violationCount > 0) {
      String summary =
          String.format(
              Locale.ROOT,
              "%,d %s. %s",
              violationCount,
              violationCount == 1 ? "violation" : "violations",
              measurement);
      return new PromiseResult(PromiseStatus.FAIL, summary, violationCount, examples);
    }
    return undecidedReason == null
        ? new PromiseResult(PromiseStatus.PASS, measurement)
        : new PromiseResult(PromiseStatus.UNKNOWN, undecidedReason);
  }
}
