package dev.marisol.testbed.benchmark;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.benchmark.IncidentRow.Count;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** Compares the results of incidents with the recorded results of the same incidents. */
public final class IncidentComparison {
  private static final String COLUMNS = "%-44s %10s %10s  %s";
  private static final int RESAMPLE_COUNT = 2000;
  private static final int LISTED_CHANGE_COUNT = 5;

  private record Pair(IncidentRow recorded, IncidentRow current) {
    long getChange(ToLongFunction<IncidentRow> figure) {
      return figure.applyAsLong(current) - figure.applyAsLong(recorded);
    }

    long getLossChange() {
      return getChange(row -> row.getCount(Count.LOST_REQUESTS));
    }
  }

  private final List<Pair> pairs;
  private final int unpairedCount;
  private final PrintWriter out;

  /** A crash has no counts, so an incident that crashed in either run is left out. */
  public IncidentComparison(
      Map<Long, IncidentRow> recorded, List<IncidentRow> current, PrintWriter out) {
    pairs =
        current.stream()
            .filter(row -> !row.verdict().equals(IncidentRow.CRASH))
            .flatMap(
                row ->
                    Optional.ofNullable(recorded.get(row.seed()))
                        .filter(earlier -> !earlier.verdict().equals(IncidentRow.CRASH))
                        .map(earlier -> new Pair(earlier, row))
                        .stream())
            .toList();
    unpairedCount = current.size() - pairs.size();
    this.out = out;
  }

  public void printComparison() {
    out.printf(
        "%nCompared %,d incidents. Left out %,d that crashed or have no recorded result.%n",
        pairs.size(), unpairedCount);
    if (pairs.isEmpty()) {
      return;
    }
    printLine("per incident", "recorded", "now", "change (95% interval)");
    printMean("lost requests", row -> row.getCount(Count.LOST_REQUESTS));
    printMean("lost bookings", row -> row.getCount(Count.LOST_BOOKINGS));
    printMean(
        "lost requests above the least possible",
        row -> row.getCount(Count.LOST_REQUESTS) - row.getCount(Count.MIN_LOST_REQUESTS));
    printMean(
        "lost bookings above the least possible",
        row -> row.getCount(Count.LOST_BOOKINGS) - row.getCount(Count.MIN_LOST_BOOKINGS));
    printMean("requests lost after over 50 ms", row -> row.getCount(Count.SLOW_LOST_REQUESTS));
    printMean("late failures", row -> row.getCount(Count.LATE_FAILURES));
    out.println();
    printLine("incidents that", "recorded", "now", "");
    printCount("lose nothing", row -> row.getCount(Count.LOST_REQUESTS) == 0);
    for (Verdict verdict : Verdict.values()) {
      String name = IncidentRow.formatName(verdict);
      printCount("are " + name, row -> row.verdict().equals(name));
    }
    for (Promise promise : Promise.values()) {
      printCount("break " + IncidentRow.formatName(promise), row -> row.breaksPromise(promise));
    }
    printLargestChanges("increases", 1);
    printLargestChanges("decreases", -1);
  }

  /** The interval is a percentile bootstrap of the changes, with a fixed seed. */
  private void printMean(String name, ToLongFunction<IncidentRow> figure) {
    long[] changes = pairs.stream().mapToLong(pair -> pair.getChange(figure)).toArray();
    SplittableRandom random = new SplittableRandom(1);
    double[] means =
        DoubleStream.generate(
                () ->
                    random
                        .ints(changes.length, 0, changes.length)
                        .mapToLong(index -> changes[index])
                        .average()
                        .orElseThrow())
            .limit(RESAMPLE_COUNT)
            .sorted()
            .toArray();
    printLine(
        name,
        formatMean(pairs.stream().map(Pair::recorded).mapToLong(figure)),
        formatMean(pairs.stream().map(Pair::current).mapToLong(figure)),
        String.format(
            Locale.ROOT,
            "%+,.1f (%+,.1f to %+,.1f)",
            Arrays.stream(changes).average().orElseThrow(),
            means[RESAMPLE_COUNT / 40],
            means[RESAMPLE_COUNT - 1 - RESAMPLE_COUNT / 40]));
  }

  private static String formatMean(LongStream values) {
    return String.format(Locale.ROOT, "%,.1f", values.average().orElseThrow());
  }

  private void printCount(String name, Predicate<IncidentRow> condition) {
    printLine(
        name,
        pairs.stream().map(Pair::recorded).filter(condition).count(),
        pairs.stream().map(Pair::current).filter(condition).count(),
        "");
  }

  private void printLargestChanges(String title, int sign) {
    List<Pair> largest =
        pairs.stream()
            .filter(pair -> sign * pair.getLossChange() > 0)
            .sorted(Comparator.comparingLong(pair -> -sign * pair.getLossChange()))
            .limit(LISTED_CHANGE_COUNT)
            .toList();
    if (!largest.isEmpty()) {
      out.println();
      printLine("largest " + title + " of the lost requests", "recorded", "now", "");
    }
    for (Pair pair : largest) {
      printLine(
          "seed " + pair.current().seed(),
          pair.recorded().getCount(Count.LOST_REQUESTS),
          pair.current().getCount(Count.LOST_REQUESTS),
          "");
    }
  }

  private void printLine(String name, Object recorded, Object current, String change) {
    out.println(COLUMNS.formatted(name, recorded, current, change).stripTrailing());
  }
}
