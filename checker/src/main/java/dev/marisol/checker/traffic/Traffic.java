package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** What riders sent and received over time. */
public final class Traffic {
  /** Two hops add their round trips to the age of a store read, and age_ms is rounded up. */
  private static final long AGE_ROUNDING_MILLIS = 1;

  private final RequestCounts all = new RequestCounts();
  private final RequestCounts reads = new RequestCounts();
  private final RequestCounts bookings = new RequestCounts();
  private final BinnedCounter lateAnswers = new BinnedCounter();
  private final BinnedCounter attempts = new BinnedCounter();
  private final BinnedCounter shedReplies = new BinnedCounter();
  private final BinnedLatencies latencies = new BinnedLatencies();
  private final BinnedLatencies cacheHitLatencies = new BinnedLatencies();
  private final NavigableMap<Long, Long> advertisedCapacityByTime = new TreeMap<>();

  public void addAttempt(Attempt attempt) {
    attempts.increment(attempt.sendNanos());
    if (attempt.outcome().isDefiniteRefusal()) {
      shedReplies.increment(attempt.sendNanos());
    }
  }

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Attempt deciding, boolean booking, boolean answered) {
    long arrivalNanos = deciding.arrivalNanos();
    (booking ? bookings : reads).addRequest(arrivalNanos, answered);
    all.addRequest(arrivalNanos, answered);
    if (!answered && deciding.outcome().isAnswer()) {
      lateAnswers.increment(arrivalNanos);
    }
    if (deciding.outcome().isAnswer()) {
      latencies.recordLatency(arrivalNanos, deciding.endNanos() - arrivalNanos);
    } else {
      latencies.recordUnanswered(arrivalNanos);
    }
  }

  /** Counts a reply as a cache hit if its data left the store before the read was sent. */
  public void addReadAge(Attempt read, long ageMillis) {
    if (ageMillis > 2 * read.getRoundTripNanos() / Nanos.MILLISECOND + AGE_ROUNDING_MILLIS) {
      cacheHitLatencies.recordLatency(read.arrivalNanos(), read.endNanos() - read.arrivalNanos());
    }
  }

  public void addAdvertisedCapacity(long timeNanos, long requestsPerSecond) {
    // A chain that has not measured its capacity advertises 0.
    if (requestsPerSecond > 0) {
      advertisedCapacityByTime.put(timeNanos, requestsPerSecond);
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    all.mergeSummary(merger);
    reads.mergeSummary(merger);
    bookings.mergeSummary(merger);
    lateAnswers.mergeSummary(merger);
    attempts.mergeSummary(merger);
    shedReplies.mergeSummary(merger);
    latencies.mergeSummary(merger);
    cacheHitLatencies.mergeSummary(merger);
    long[] capacities =
        merger.exchangeRows(
            advertisedCapacityByTime.entrySet().stream()
                .filter(entry -> entry.getKey() >= 0)
                .flatMapToLong(entry -> LongStream.of(entry.getKey(), entry.getValue()))
                .toArray(),
            Long.MAX_VALUE,
            Long.MAX_VALUE);
    for (int index = 0; index < capacities.length; index += 2) {
      addAdvertisedCapacity(capacities[index], capacities[index + 1]);
    }
  }

  /** Returns reads and bookings together. */
  public RequestCounts getRequests() {
    return all;
  }

  public RequestCounts getReads() {
    return reads;
  }

  public RequestCounts getBookings() {
    return bookings;
  }

  /** Returns the attempts by send time, retries included. */
  public BinnedCounter getAttempts() {
    return attempts;
  }

  /** Adds the riders' figures of {@code interval} to {@code figures}. */
  public void addFigures(Figures figures, Interval interval) {
    addGoodputAndLatency(figures, interval);
    figures.put(Figure.REQUEST_RATE, all.requests().getRate(interval));
    figures.put(Figure.LOST_RATE, all.getLostRate(interval));
    figures.put(Figure.ATTEMPT_RATE, attempts.getRate(interval));
    figures.put(Figure.SHED_RATE, shedReplies.getRate(interval));
    figures.put(
        Figure.CACHE_HIT_P99_LATENCY_MS, cacheHitLatencies.getPercentileMillis(99, interval));
    advertisedCapacityByTime.subMap(interval.startNanos(), interval.endNanos()).values().stream()
        .mapToLong(Long::longValue)
        .average()
        .ifPresent(mean -> figures.put(Figure.ADVERTISED_CAPACITY, Math.rint(mean)));
  }

  /** Adds those figures of {@code interval} that say how well the requests were served. */
  public void addGoodputAndLatency(Figures figures, Interval interval) {
    double requestCount = (double) all.requests().sumInterval(interval);
    long answeredCount = all.answered().sumInterval(interval);
    figures.put(Figure.GOODPUT, all.getGoodput(interval));
    figures.put(Figure.READ_GOODPUT, reads.getGoodput(interval));
    figures.put(Figure.BOOKING_GOODPUT, bookings.getGoodput(interval));
    figures.put(
        Figure.GOODPUT_WITH_LATE_ANSWERS,
        (answeredCount + lateAnswers.sumInterval(interval)) / requestCount);
    figures.putPercentile(Figure.P50_LATENCY_MS, latencies.getPercentileMillis(50, interval));
    figures.put(Figure.ANSWER_P99_LATENCY_MS, latencies.getAnswerPercentileMillis(99, interval));
    figures.putPercentile(Figure.P99_LATENCY_MS, latencies.getPercentileMillis(99, interval));
  }
}
