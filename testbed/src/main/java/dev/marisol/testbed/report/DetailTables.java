package dev.marisol.testbed.report;

import static dev.marisol.testbed.report.Formats.formatCount;
import static dev.marisol.testbed.report.Formats.formatMillis;
import static dev.marisol.testbed.report.Formats.formatName;
import static dev.marisol.testbed.report.Formats.formatNumber;
import static dev.marisol.testbed.report.Formats.formatPercent;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.LossCause;
import dev.marisol.checker.result.RunResult;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The tables of figures at the end of {@code report.html}. */
final class DetailTables {
  private final List<LabelledRun> runs;

  private DetailTables(List<LabelledRun> runs) {
    this.runs = runs;
  }

  static List<Table> createTables(List<LabelledRun> runs) {
    DetailTables tables = new DetailTables(runs);
    return Stream.concat(
            PopulationReport.createTables(runs).stream(),
            Stream.of(
                ServiceReport.createKindTable(runs, tables.createBuilder()),
                tables.createShardTable(),
                tables.createCauseTable(),
                tables.createPeriodTable(
                    "The 10 s before the trigger", RunResult.Periods::preTrigger),
                tables.createPeriodTable("During the trigger", RunResult.Periods::duringTrigger),
                tables.createPeriodTable("The last 10 s", RunResult.Periods::last),
                tables.createStoreTable(),
                tables.createRefusalTable(),
                tables.createGapTable(),
                tables.createCacheTable(),
                tables.createTestbedTable()))
        .filter(table -> !table.rows().isEmpty())
        .toList();
  }

  /** The counts of a run with an incomplete history would read as if little was lost. */
  private Table.Builder createBuilder() {
    return new Table.Builder(runs, result -> result.loss().complete());
  }

  private Table.Builder createChainBuilder() {
    return new Table.Builder(
        runs, result -> result.loss().complete() && !result.run().isExternalService());
  }

  private Table createPeriodTable(String title, Function<RunResult.Periods, Figures> selector) {
    Function<RunResult, Figures> period = selector.compose(RunResult::periods);
    Table.Builder table = createBuilder();
    for (PeriodRow row : PeriodRow.ALL) {
      table.addRow(
          row.label(), result -> row.format().apply(period.apply(result).get(row.figure())));
    }
    return table.build(title);
  }

  private record PeriodRow(String label, Figure figure, Function<Double, String> format) {
    static final Function<Double, String> RATE = value -> formatNumber(value, 0, "/s");
    static final Function<Double, String> CORES = value -> formatNumber(value, 2, " cores");
    static final List<PeriodRow> ALL =
        List.of(
            new PeriodRow("Requests", Figure.REQUEST_RATE, RATE),
            new PeriodRow("Advertised capacity", Figure.ADVERTISED_CAPACITY, RATE),
            new PeriodRow("Goodput of reads", Figure.READ_GOODPUT, Formats::formatPercent),
            new PeriodRow("Goodput of bookings", Figure.BOOKING_GOODPUT, Formats::formatPercent),
            new PeriodRow("Latency, p99", Figure.P99_LATENCY_MS, Formats::formatMillis),
            new PeriodRow(
                "Latency of answers, p99", Figure.ANSWER_P99_LATENCY_MS, Formats::formatMillis),
            new PeriodRow(
                "Cache hit latency, p99", Figure.CACHE_HIT_P99_LATENCY_MS, Formats::formatMillis),
            new PeriodRow("Hit ratio", Figure.HIT_RATIO, Formats::formatPercent),
            new PeriodRow(
                "Cache entries", Figure.CACHE_ENTRIES, value -> Formats.formatNumber(value, 0, "")),
            new PeriodRow(
                "Near cache entries (budget: a quarter of the cache entries)",
                Figure.NEAR_CACHE_ENTRIES,
                value -> Formats.formatNumber(value, 0, "")),
            new PeriodRow(
                "Edge cache entries per gateway (budget: a tenth of the keys that fit the cache tier)",
                Figure.EDGE_CACHE_ENTRIES,
                value -> Formats.formatNumber(value, 0, "")),
            new PeriodRow("Store utilization", Figure.STORE_UTILIZATION, Formats::formatPercent),
            new PeriodRow(
                "Busiest shard", Figure.BUSIEST_SHARD_UTILIZATION, Formats::formatPercent),
            new PeriodRow("Wasted store work", Figure.STORE_WASTED_SHARE, Formats::formatPercent),
            new PeriodRow("Store queue delay", Figure.STORE_QUEUE_DELAY_MS, Formats::formatMillis),
            new PeriodRow("Change feed polls", Figure.FEED_POLL_RATE, RATE),
            new PeriodRow("CPU of the gateway tier", Figure.GATEWAY_CPU_CORES, CORES),
            new PeriodRow("CPU of the booking tier", Figure.BOOKING_CPU_CORES, CORES),
            new PeriodRow("CPU of the cache tier", Figure.CACHE_CPU_CORES, CORES),
            new PeriodRow("CPU of the store tier", Figure.STORE_CPU_CORES, CORES),
            new PeriodRow(
                "CPU per request",
                Figure.CPU_US_PER_REQUEST,
                value -> formatNumber(value, 1, " µs")));
  }

  private Table createCauseTable() {
    Table.Builder table = createBuilder();
    for (LossCause cause : LossCause.values()) {
      table.addRow(
          formatName(cause),
          result ->
              "%s (%s)"
                  .formatted(
                      formatCount(result.loss().requestsByCause().getOrDefault(cause, 0L)),
                      formatCount(result.loss().bookingsByCause().getOrDefault(cause, 0L))));
    }
    return table.build("Lost requests (of them, bookings) by cause" + describeScope());
  }

  private Table createShardTable() {
    Table.Builder table = createChainBuilder();
    addShardRows(table, result -> result.loss().shards(), DetailTables::formatShare);
    table.addRow("Least popular keys", result -> formatShare(result.loss().leastPopularKeys()));
    return table.build("Lost requests by shard and popularity" + describeScope());
  }

  /** Returns the end of the title of a table that counts the losses of all riders. */
  private String describeScope() {
    return runs.stream().anyMatch(run -> run.result().run().hasUnwelcomeRiders())
        ? ", unwelcome riders included"
        : "";
  }

  private Table createGapTable() {
    Table.Builder table = createChainBuilder();
    addShardRows(table, result -> result.chain().longestBookingGapMs(), Formats::formatMillis);
    table.addRow("Elections, all shards", result -> formatCount(result.chain().elections()));
    return table.build("Longest time without an answered booking");
  }

  private <T> void addShardRows(
      Table.Builder table, Function<RunResult, List<T>> selector, Function<T, String> format) {
    int shardCount =
        runs.stream().mapToInt(run -> selector.apply(run.result()).size()).max().orElse(0);
    for (int index = 0; index < shardCount; index++) {
      int shard = index;
      table.addRow(
          "store-" + shard,
          selector.andThen(
              values -> shard < values.size() ? format.apply(values.get(shard)) : Formats.NO_DATA));
    }
  }

  private static String formatShare(RunResult.LossShare loss) {
    return formatCount(loss.lostRequests()) + " (" + formatPercent(loss.getRatio()) + ")";
  }

  private Table createRefusalTable() {
    Table.Builder table = createBuilder();
    table.addRow("Rider attempts", result -> formatCount(result.loss().attemptCount()));
    table.addRow("Refusal latency, median", result -> formatMillis(result.refusals().medianMs()));
    table.addRow("Refusal latency, p99", result -> formatMillis(result.refusals().p99Ms()));
    table.addRow("Refusal latency, maximum not exempt", Formats::formatSlowestRefusal);
    table.addRow("Late failures", result -> formatCount(result.refusals().lateFailures()));
    table.addRow(
        "Exempt late failures", result -> formatCount(result.refusals().exemptLateFailures()));
    table.addRow(
        "Superseded attempts", result -> formatCount(result.refusals().supersededAttempts()));
    table.addRow("Highest age_ms", result -> formatCount(result.safety().maxAgeMs()));
    return table.build("Refusals");
  }

  private Table createStoreTable() {
    Table.Builder table = createChainBuilder();
    table.addRow(
        "Attempts per request, worst 10 s",
        result -> formatNumber(result.amplification().perRequest(), 2, ""));
    table.addRow(
        "Attempts per rider attempt, worst 10 s",
        result -> formatNumber(result.amplification().perRiderAttempt(), 2, ""));
    table.addRow(
        "Attempts per first attempt, worst 10 s",
        result -> formatNumber(result.amplification().perFirstAttempt(), 2, ""));
    table.addRow(
        "Attempts, peak", result -> formatNumber(result.chain().peakStoreAttemptRate(), 0, "/s"));
    table.addRow(
        "Queue delay drift",
        result -> formatNumber(result.chain().queueDelayDriftMsPerMinute(), 1, " ms/min"));
    table.addRow(
        "Acknowledged bookings", result -> formatCount(result.safety().acknowledgedBookings()));
    table.addRow("Unknown outcomes, saved", result -> formatCount(result.safety().unknownSaved()));
    table.addRow(
        "Unknown outcomes, not saved", result -> formatCount(result.safety().unknownNotSaved()));
    table.addRow(
        "Disk use at the end",
        result -> formatNumber(result.periods().last().get(Figure.STORE_DISK_MIB), 1, " MiB"));
    return table.build("Store");
  }

  private Table createCacheTable() {
    Table.Builder table = createBuilder();
    List<String> nodes =
        runs.stream()
            .flatMap(run -> run.result().chain().emptiedCaches().stream())
            .map(RunResult.CacheRefill::node)
            .distinct()
            .toList();
    for (String node : nodes) {
      addCacheRow(
          table,
          node,
          "misses",
          refill ->
              String.join(
                  " → ",
                  formatPercent(refill.missRatioBefore()),
                  formatPercent(refill.missRatioAfter()),
                  formatPercent(refill.missRatioFinal())));
      addCacheRow(
          table,
          node,
          "entries",
          refill ->
              formatCount(refill.entriesBefore()) + " → " + formatCount(refill.entriesFinal()));
    }
    return table.build("Emptied caches: before, on return, and at the end");
  }

  private static void addCacheRow(
      Table.Builder table,
      String node,
      String figure,
      Function<RunResult.CacheRefill, String> format) {
    table.addRow(
        node + " " + figure,
        result ->
            result.chain().emptiedCaches().stream()
                .filter(refill -> refill.node().equals(node))
                .findFirst()
                .map(format)
                .orElse(Formats.NO_DATA));
  }

  private Table createTestbedTable() {
    Table.Builder table = createBuilder();
    table.addRow(
        "Generator lag, maximum", result -> formatMillis(result.chain().maxGeneratorLagMs()));
    table.addRow(
        "Host CPU, peak", result -> formatPercent(result.chain().peakHostCpuUtilization()));
    table.addRow(
        "Host stall, longest", result -> formatMillis(result.chain().longestHostStallMs()));
    table.addRow(
        "Node memory at the end",
        result -> formatNumber(result.periods().last().get(Figure.RESIDENT_MIB), 0, " MiB"));
    table.addRow(
        "Memory drift",
        result -> formatNumber(result.chain().residentDriftMibPerMinute(), 1, " MiB/min"));
    return table.build("Testbed");
  }
}
