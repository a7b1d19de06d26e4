package dev.marisol.testbed.load;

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
}
