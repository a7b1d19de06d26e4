package dev.marisol.testbed.load;

import java.util.HashMap;
import java.util.Map;

/**
 * What the riders of one event loop saw in one second of a live chain's load. Outcomes count in the
 * second in which they were decided, and leave out unwelcome populations.
 *
 * @param second counted from the origin of {@link GeneratorCommand.SetRate}
 * @param lostCount the requests that can no longer be answered within their rider's timeout
 * @param answerCountsByMicros the requests that were answered in time, by their rounded latency
 */
public record RiderSample(
    long second, long requestCount, long lostCount, Map<Long, Long> answerCountsByMicros)
    implements GeneratorEvent {
  public RiderSample {
    answerCountsByMicros = Map.copyOf(answerCountsByMicros);
  }

  /** Returns the estimate for a load of {@code shareCount} equal shares, of which this is one. */
  public RiderSample extrapolate(int shareCount) {
    Map<Long, Long> answerCounts = new HashMap<>(answerCountsByMicros);
    answerCounts.replaceAll((micros, count) -> count * shareCount);
    return new RiderSample(second, requestCount * shareCount, lostCount * shareCount, answerCounts);
  }
}
