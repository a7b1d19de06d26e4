package dev.marisol.checker.summary;

/** What a check has found in some rider histories, to which its findings in others can be added. */
public interface Mergeable {
  /**
   * Passes each part of the state to {@code merger}, and keeps the result. The order of the calls
   * may depend only on the run's events and on {@link SummaryMerger#exchangeSize}.
   */
  void mergeSummary(SummaryMerger merger);
}
