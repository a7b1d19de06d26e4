package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figure;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one chart shows of every run.
 *
 * @param lines drawn solid, dashed and dotted, in this order
 */
record ChartDefinition(String title, String note, Axis axis, List<Line> lines) {

  /** The unit and scale of the vertical axis. */
  enum Axis {
    PERCENT,
    COUNT,
    LOG_COUNT,
    LOG_MILLIS
  }

  /** One figure; {@code label} is empty if it is the chart's only one. */
  record Line(String label, Figure figure) {
    /** A simulated tier without a capacity takes no time, so its utilization says nothing. */
    private static final Set<Figure> UNMEASURED_IF_ZERO =
        Set.of(Figure.GATEWAY_UTILIZATION, Figure.BOOKING_UTILIZATION, Figure.CACHE_UTILIZATION);

    boolean hasData(double value) {
      return Double.isFinite(value) && !(value == 0 && UNMEASURED_IF_ZERO.contains(figure));
    }
  }

  private static final List<Line> LATENCY_LINES =
      List.of(
          new Line("p99", Figure.P99_LATENCY_MS),
          new Line("median", Figure.P50_LATENCY_MS),
          new Line("p99 of answers", Figure.ANSWER_P99_LATENCY_MS));

  private static final List<ChartDefinition> CHAIN_CHARTS =
      List.of(
          new ChartDefinition(
              "Gateway utilization",
              "Busy share of the gateways",
              Axis.PERCENT,
              Figure.GATEWAY_UTILIZATION),
          new ChartDefinition(
              "Booking tier utilization",
              "Busy share of the booking nodes",
              Axis.PERCENT,
              Figure.BOOKING_UTILIZATION),
          new ChartDefinition(
              "Cache tier utilization",
              "Busy share of the cache nodes",
              Axis.PERCENT,
              Figure.CACHE_UTILIZATION),
          new ChartDefinition(
              "Node counts",
              "Nodes of each tier that is scaled or drained",
              Axis.COUNT,
              List.of(
                  new Line("gateway", Figure.GATEWAY_NODE_COUNT),
                  new Line("booking", Figure.BOOKING_NODE_COUNT),
                  new Line("cache", Figure.CACHE_NODE_COUNT))),
          new ChartDefinition(
              "Store utilization",
              "Busy share of the store's workers",
              Axis.PERCENT,
              List.of(
                  new Line("mean", Figure.STORE_UTILIZATION),
                  new Line("busiest shard", Figure.BUSIEST_SHARD_UTILIZATION))),
          new ChartDefinition(
              "CPU of the upper tiers",
              "Cores that all processes of a tier used",
              Axis.COUNT,
              List.of(
                  new Line("gateway", Figure.GATEWAY_CPU_CORES),
                  new Line("booking", Figure.BOOKING_CPU_CORES))),
          new ChartDefinition(
              "CPU of the lower tiers",
              "Cores that all processes of a tier used",
              Axis.COUNT,
              List.of(
                  new Line("store", Figure.STORE_CPU_CORES),
                  new Line("cache", Figure.CACHE_CPU_CORES))),
          new ChartDefinition(
              "Cache hit ratio",
              "Share of reads that a cache answered",
              Axis.PERCENT,
              Figure.HIT_RATIO),
          new ChartDefinition(
              "Store attempts",
              "Queries/s that arrived at the store, retries included",
              Axis.LOG_COUNT,
              Figure.STORE_ATTEMPT_RATE),
          new ChartDefinition(
              "Useful against wasted store work",
              "Queries/s served; wasted if the caller had already timed out",
              Axis.COUNT,
              List.of(
                  new Line("useful", Figure.STORE_USEFUL_RATE),
                  new Line("wasted", Figure.STORE_WASTED_RATE))),
          new ChartDefinition(
              "Store queue delay",
              "Mean wait of the queries that were served",
              Axis.LOG_MILLIS,
              Figure.STORE_QUEUE_DELAY_MS),
          new ChartDefinition(
              "Cache refill against headroom",
              "Fills/s, and the measured store capacity that other work leaves",
              Axis.COUNT,
              List.of(
                  new Line("fills", Figure.FILL_RATE), new Line("headroom", Figure.FILL_HEADROOM))),
          new ChartDefinition(
              "Miss ratio of emptied caches",
              "Over the cache nodes that were restarted or flushed",
              Axis.PERCENT,
              Figure.EMPTIED_CACHE_MISS_RATIO),
          new ChartDefinition(
              "Entries in emptied caches",
              "Over the cache nodes that were restarted or flushed",
              Axis.COUNT,
              Figure.EMPTIED_CACHE_ENTRIES));

  /** The charts of a checked run: what riders saw, and then why. */
  static final List<ChartDefinition> RUN_CHARTS =
      prependCharts(
          new ChartDefinition(
              "Goodput",
              "Share of requests answered correctly and in time, by arrival",
              Axis.PERCENT,
              List.of(
                  new Line("", Figure.GOODPUT), new Line("unwelcome", Figure.UNWELCOME_GOODPUT))),
          new ChartDefinition(
              "Journeys",
              "Share of journeys that were not lost, by their start",
              Axis.PERCENT,
              Figure.JOURNEY_GOODPUT),
          new ChartDefinition(
              "Completed journeys",
              "Journeys/s that got their last answer",
              Axis.COUNT,
              Figure.COMPLETED_JOURNEY_RATE),
          new ChartDefinition(
              "Goodput of bookings",
              "The same for bookings, or a service's critical requests, alone",
              Axis.PERCENT,
              Figure.BOOKING_GOODPUT),
          new ChartDefinition(
              "Load",
              "Original requests/s, and attempts/s with retries",
              Axis.COUNT,
              List.of(
                  new Line("requests", Figure.REQUEST_RATE),
                  new Line("attempts", Figure.ATTEMPT_RATE))),
          new ChartDefinition(
              "Sheds", "Replies/s with status 503 or 429", Axis.COUNT, Figure.SHED_RATE),
          new ChartDefinition(
              "Latency",
              "From arrival to answer, late answers included. A request without an answer is slower than all",
              Axis.LOG_MILLIS,
              LATENCY_LINES));

  /** The charts of a cluster that is up. Only its own load has the figures of riders. */
  static final List<ChartDefinition> LIVE_CHARTS =
      prependCharts(
          new ChartDefinition(
              "Goodput",
              "Share of the built-in load's requests that were answered within the rider's timeout",
              Axis.PERCENT,
              Figure.GOODPUT),
          new ChartDefinition(
              "Latency of riders",
              "From arrival to answer, retries included. A lost request is slower than all",
              Axis.LOG_MILLIS,
              LATENCY_LINES),
          new ChartDefinition(
              "Answered and failed requests",
              "Replies/s that gateways report, without requests that they never read",
              Axis.COUNT,
              List.of(
                  new Line("answered in time", Figure.GATEWAY_TIMELY_ANSWER_RATE),
                  new Line("503, 504 or too late", Figure.GATEWAY_LOSS_RATE),
                  new Line("invalid", Figure.GATEWAY_INVALID_RATE))),
          new ChartDefinition(
              "Latency at the gateways",
              "Mean time from a request's arrival at a gateway to its reply",
              Axis.LOG_MILLIS,
              List.of(
                  new Line("answered", Figure.GATEWAY_ANSWER_LATENCY_MS),
                  new Line("failed", Figure.GATEWAY_FAILURE_LATENCY_MS))),
          new ChartDefinition(
              "Load and sheds",
              "Attempts/s at the gateways, refusals/s at all tiers, and the built-in load's requests/s",
              Axis.COUNT,
              List.of(
                  new Line("attempts", Figure.GATEWAY_RATE),
                  new Line("sheds", Figure.NODE_SHED_RATE),
                  new Line("requests", Figure.REQUEST_RATE))));

  private ChartDefinition(String title, String note, Axis axis, Figure figure) {
    this(title, note, axis, List.of(new Line("", figure)));
  }

  private static List<ChartDefinition> prependCharts(ChartDefinition... charts) {
    return Stream.concat(Arrays.stream(charts), CHAIN_CHARTS.stream()).toList();
  }
}
