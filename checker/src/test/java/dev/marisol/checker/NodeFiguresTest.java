package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.result.RunResult;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The figures that come from node and process samples. */
class NodeFiguresTest extends RunTest {
  private static final int BOOKING = 2;
  private static final int CACHE = 3;
  private static final int REPLICA = 4;

  @Test
  void keepsTheTriggerOutOfPreTriggerHitRatio() {
    run.addFault(FaultType.SURGE, 20_500, 25_000);
    addSamples(
        BOOKING,
        List.of("READ_HITS", "READ_MISSES"),
        second -> new long[] {92 * second, 8 * second + (second > 20 ? 1000 : 0)});
    assertThat(run.checkRun().periods().preTrigger().get(Figure.HIT_RATIO))
        .isCloseTo(0.92, within(1e-9));
  }

  @Test
  void measuresMissRatioAndEntriesOfFlushedCache() {
    run.addFault(FaultType.FLUSH, 20_000, 20_000, CACHE);
    addSamples(
        CACHE,
        List.of("CACHE_HITS", "CACHE_MISSES", "CACHE_ENTRIES"),
        second ->
            second <= 20
                ? new long[] {75 * second, 25 * second, 900}
                : new long[] {1500, 500 + 100 * (second - 20), 7});
    assertThat(run.checkRun().chain().emptiedCaches())
        .containsExactly(new RunResult.CacheRefill("cache-0", 0.25, 1, 1, 900, 7));
  }

  @Test
  void measuresWastedWorkQueueDelayDriftAndElections() {
    addSamples(
        REPLICA,
        List.of("SERVED", "WASTED", "QUEUE_DELAY_NANOS", "STORE_TERM"),
        second ->
            new long[] {
              100 * second, 25 * second, 100 * second * second * MILLISECOND, second < 20 ? 3 : 5
            });
    RunResult result = run.checkRun();
    Figures figures = result.timeline().get(30);
    assertThat(figures.get(Figure.STORE_USEFUL_RATE)).isEqualTo(75);
    assertThat(figures.get(Figure.STORE_WASTED_SHARE)).isEqualTo(0.25);
    assertThat(figures.get(Figure.STORE_QUEUE_DELAY_MS)).isEqualTo(61);
    assertThat(result.chain().queueDelayDriftMsPerMinute()).isCloseTo(120, within(1e-6));
    assertThat(result.chain().elections()).isEqualTo(2);
  }

  @Test
  void dividesCpuTimeOfAllNodesByRequests() {
    for (long second = 0; second <= 40; second++) {
      for (int node : List.of(BOOKING, CACHE)) {
        run.addEvent(
            new Event.ProcessSample(
                second * SECOND, node, 0, (900 + second * 4) * MILLISECOND, second << 20));
      }
    }
    RunResult result = run.checkRun();
    assertThat(result.periods().preTrigger().get(Figure.CPU_US_PER_REQUEST))
        .isCloseTo(40, within(1e-6));
    assertThat(result.chain().residentDriftMibPerMinute()).isCloseTo(120, within(1e-6));
  }

  @Test
  void explainsSaturatedGatewayByItsReconnections() {
    run.readOutcomes = time -> time < 12_000 ? Outcome.AVAILABILITY : Outcome.TIMED_OUT;
    addSamples(
        0,
        List.of("REQUESTS", "SERVED", "BUSY_NANOS", "CONNECTIONS_ACCEPTED"),
        second -> {
          long collapsedSeconds = Math.max(0, second - 12);
          return new long[] {
            200 * second,
            200 * second,
            (second + collapsedSeconds) * SECOND / 2,
            200 * collapsedSeconds
          };
        });
    Explanation explanation = run.checkRun().explanation();
    assertThat(explanation.overload().causes()).containsExactly(OverloadCause.RECONNECTIONS);
    assertThat(explanation.formatLines()).contains("12.0 s: gateway-0 saturated first.");
  }

  /** Before the collapse the gateway is a fifth busy at 200/s, which suggests 1,000/s. */
  @Test
  void givesGatewayThatIsOutOfCpuNoMoreCapacityThanItsDemand() {
    run.readOutcomes = time -> time < 12_000 ? Outcome.AVAILABILITY : Outcome.TIMED_OUT;
    LongUnaryOperator busyNanos = second -> (second + 4 * Math.max(0, second - 12)) * SECOND / 5;
    addSamples(
        0,
        List.of("REQUESTS", "SERVED", "BUSY_NANOS"),
        second ->
            new long[] {
              200 * second + 600 * Math.max(0, second - 12),
              200 * second,
              busyNanos.applyAsLong(second)
            });
    for (long second = 0; second <= 40; second++) {
      run.addEvent(
          new Event.ProcessSample(second * SECOND, 0, 1, busyNanos.applyAsLong(second), 0));
    }
    Explanation explanation = run.checkRun().explanation();
    assertThat(String.join("\n", explanation.formatLines()))
        .contains("gateway-0 was out of CPU", "was 1.0 times its capacity");
    assertThat(explanation.overload().causes()).containsExactly(OverloadCause.RETRIES);
  }

  private void addSamples(int node, List<String> metricNames, LongFunction<long[]> valuesBySecond) {
    run.metricNames = metricNames;
    run.lastSampleMillis = -1;
    for (long second = 0; second <= 40; second++) {
      run.addEvent(new Event.NodeSample(second * SECOND, node, 0, valuesBySecond.apply(second)));
    }
  }
}
