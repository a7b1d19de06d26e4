package dev.marisol.checker.population;

import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.BinnedCounter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.stream.LongStream;

/**
 * Estimates how many {@link JourneyEnd#CENSORED censored} journeys of a population would have been
 * lost, from what other journeys got since the start of the final period.
 *
 * <p>If L(i) journeys were lost at request i and A(i) got its answer, a journey is lost with a
 * probability of at most the sum of L(i) / A(i), and so of at most sum(L) / min(A). That bound is
 * the estimate, whichever requests a journey has left. For example, 30 lost journeys and 1,000
 * answers to the rarest request make 3 of 100 censored journeys lost. If any request is too rare,
 * all are lost.
 */
final class CensoredJourneys {
  private static final int MIN_ANSWER_COUNT = 50;

  private final int requestCount;
  private final Int2LongOpenHashMap answerCountsByRequest = new Int2LongOpenHashMap();
  private long lostCount;

  /** The censored journeys by their start. */
  private final BinnedCounter starts = new BinnedCounter();

  CensoredJourneys(int requestCount) {
    this.requestCount = requestCount;
  }

  /** Counts an answer to the request at {@code requestIndex} within a journey. */
  void addAnswer(int requestIndex) {
    answerCountsByRequest.addTo(requestIndex, 1);
  }

  void addLostJourney() {
    lostCount++;
  }

  void addCensoredJourney(long startNanos) {
    starts.increment(startNanos);
  }

  void mergeSummary(SummaryMerger merger) {
    long[] rows =
        merger.exchangeRows(
            () ->
                answerCountsByRequest.int2LongEntrySet().stream()
                    .flatMapToLong(entry -> LongStream.of(entry.getIntKey(), entry.getLongValue()))
                    .toArray(),
            requestCount - 1,
            Integer.MAX_VALUE);
    for (int index = 0; index < rows.length; index += 2) {
      answerCountsByRequest.addTo((int) rows[index], rows[index + 1]);
    }
    lostCount = merger.addCount(lostCount);
    starts.mergeSummary(merger);
  }

  /** Returns by their start the censored journeys that are taken to succeed. */
  BinnedCounter estimateSuccesses() {
    return starts.multiply(estimateSuccessShare());
  }

  double estimateSuccessShare() {
    long minAnswerCount =
        answerCountsByRequest.size() < requestCount
            ? 0
            : answerCountsByRequest.values().longStream().min().orElse(0);
    return minAnswerCount < MIN_ANSWER_COUNT
        ? 0
        : Math.max(0, 1 - (double) lostCount / (double) minAnswerCount);
  }
}
