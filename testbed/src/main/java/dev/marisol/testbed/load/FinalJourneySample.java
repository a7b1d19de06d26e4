package dev.marisol.testbed.load;

import dev.marisol.checker.history.Nanos;
import dev.marisol.testbed.scenario.Scenario;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What the requests of one population's journeys got on one loop, from the start of the final
 * period on. In a steady stream of journeys, earlier ones take every step in that period. So if the
 * sample is clear, the load need not go on until the last journeys have taken those steps too. See
 * journal/after-the-measured-period.md.
 */
final class FinalJourneySample {
  /** The final period, and the second in which it ends. That second also takes the tail. */
  private static final int SECOND_COUNT = (int) Scenario.FINAL_PERIOD.toSeconds() + 1;

  private static final int MIN_REQUEST_COUNT = 100;

  /** Journeys succeed if all failures are at most this share of the rarest request's answers. */
  private static final double MAX_FAILURE_SHARE = 0.01;

  /**
   * In a steady stream, the answers to any two requests differ by at most this many standard
   * deviations. A request with fewer has yet to get its full load, as after an outage.
   */
  private static final double MAX_DEVIATION_COUNT = 5;

  /** Journeys fail if there are this many failures for each answer. */
  private static final int MIN_FAILURES_PER_ANSWER = 99;

  private static final class Second {
    /** By the index of the request within the journey. */
    final int[] answerCounts;

    long number = -1;
    long failureCount;
    long ticketCount;

    Second(int requestCount) {
      answerCounts = new int[requestCount];
    }
  }

  private final int requestCount;
  private final Second[] seconds = new Second[SECOND_COUNT];
  private long endSecond = Long.MAX_VALUE;

  /** Creates the sample of journeys that have {@code requestCount} requests. */
  FinalJourneySample(int requestCount) {
    this.requestCount = requestCount;
    Arrays.setAll(seconds, index -> new Second(requestCount));
  }

  void endMeasurementAfter(long durationNanos) {
    endSecond = durationNanos / Nanos.SECOND;
  }

  void addAnswer(long timeNanos, int requestIndex) {
    getSecond(timeNanos).answerCounts[requestIndex]++;
  }

  void addFailure(long timeNanos) {
    getSecond(timeNanos).failureCount++;
  }

  /** Counts a request that sent its rider to a waiting room. */
  void addTicket(long timeNanos) {
    getSecond(timeNanos).ticketCount++;
  }

  /**
   * Returns whether nearly all journeys of a steady stream succeed, or nearly all requests fail.
   * Only the tail can show what becomes of the riders in a waiting room.
   */
  boolean isConclusive() {
    Second[] recent =
        Arrays.stream(seconds)
            .filter(second -> second.number > endSecond - SECOND_COUNT)
            .toArray(Second[]::new);
    var answers =
        IntStream.range(0, requestCount)
            .mapToLong(
                index ->
                    Arrays.stream(recent).mapToLong(second -> second.answerCounts[index]).sum())
            .summaryStatistics();
    long failureCount = Arrays.stream(recent).mapToLong(second -> second.failureCount).sum();
    boolean succeeds =
        answers.getMin() >= MIN_REQUEST_COUNT
            && answers.getMax() - answers.getMin()
                <= MAX_DEVIATION_COUNT * Math.sqrt(2.0 * answers.getMax())
            && failureCount <= MAX_FAILURE_SHARE * answers.getMin();
    boolean fails =
        failureCount >= Math.max(MIN_REQUEST_COUNT, MIN_FAILURES_PER_ANSWER * answers.getSum());
    return (succeeds || fails) && Arrays.stream(recent).allMatch(second -> second.ticketCount == 0);
  }

  private Second getSecond(long timeNanos) {
    long number = Math.min(Math.max(0, timeNanos) / Nanos.SECOND, endSecond);
    Second second = seconds[(int) (number % SECOND_COUNT)];
    if (second.number != number) {
      second.number = number;
      Arrays.fill(second.answerCounts, 0);
      second.failureCount = 0;
      second.ticketCount = 0;
    }
    return second;
  }
}
