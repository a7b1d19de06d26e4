package dev.marisol.checker.result;

import java.util.List;

/**
 * The result of checking one promise.
 *
 * @param summary one sentence with the measured value and its bound, or why there is none
 * @param examples a few concrete violations
 */
public record PromiseResult(
    PromiseStatus status, String summary, long violationCount, List<String> examples) {

  public PromiseResult {
    examples = List.copyOf(examples);
  }

  /** Creates a result that has no examples. */
  public PromiseResult(PromiseStatus status, String summary) {
    this(status, summary, status == PromiseStatus.FAIL ? 1 : 0, List.of());
  }

  /** Returns this result with {@code prefix} before its summary. */
  public PromiseResult prefixSummary(String prefix) {
    return new PromiseResult(status, prefix + summary, violationCount, examples);
  }
}
