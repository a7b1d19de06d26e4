package dev.marisol.testbed.benchmark;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.scenario.ScenarioException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.lang3.StringUtils;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * The result of one stored incident, which is one line of a CSV file.
 *
 * @param verdict as in {@code result.json}, or {@value #CRASH}
 * @param brokenPromises their names, as in {@code result.json}
 * @param unknownPromises the same; a file of 0.5.0 or earlier does not have them
 */
public record IncidentRow(
    long seed,
    String verdict,
    List<String> brokenPromises,
    List<String> unknownPromises,
    Map<Count, Long> counts) {
  static final String CRASH = "crash";

  private static final String UNKNOWN_COLUMN = "unknown_promises";

  /** The numeric columns, which have the names and meanings of {@code result.json}. */
  public enum Count {
    REQUESTS,
    LOST_REQUESTS,
    LOST_BOOKINGS,
    MIN_LOST_REQUESTS,
    MIN_LOST_BOOKINGS,
    SLOW_LOST_REQUESTS,
    LATE_FAILURES
  }

  static IncidentRow fromRun(RunResult run) {
    RunResult.MinLoss minLoss =
        Objects.requireNonNullElse(run.findWelcomeMinLoss(), new RunResult.MinLoss(0, 0));
    Map<Count, Long> counts = new EnumMap<>(Count.class);
    counts.put(Count.REQUESTS, run.countWelcomeRequests());
    counts.put(Count.LOST_REQUESTS, run.countWelcomeLostRequests());
    counts.put(Count.LOST_BOOKINGS, run.countWelcomeLostBookings());
    counts.put(Count.MIN_LOST_REQUESTS, minLoss.lostRequests());
    counts.put(Count.MIN_LOST_BOOKINGS, minLoss.lostBookings());
    counts.put(Count.SLOW_LOST_REQUESTS, run.loss().slowLostRequests());
    counts.put(Count.LATE_FAILURES, run.refusals().lateFailures());
    return new IncidentRow(
        run.run().seed(),
        formatName(run.verdict()),
        listPromises(run, PromiseStatus.FAIL),
        listPromises(run, PromiseStatus.UNKNOWN),
        counts);
  }

  private static List<String> listPromises(RunResult run, PromiseStatus status) {
    return Arrays.stream(Promise.values())
        .filter(promise -> run.getPromise(promise).status() == status)
        .map(IncidentRow::formatName)
        .toList();
  }

  long getCount(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  /** Returns whether the run crashed or broke a safety promise. */
  public boolean isUnsafe() {
    return verdict.equals(CRASH)
        || Arrays.stream(Promise.values()).filter(Promise::isSafety).anyMatch(this::breaksPromise);
  }

  public boolean hasUnknownSafety() {
    return Arrays.stream(Promise.values())
        .anyMatch(promise -> promise.isSafety() && unknownPromises.contains(formatName(promise)));
  }

  boolean breaksPromise(Promise promise) {
    return brokenPromises.contains(formatName(promise));
  }

  static String formatHeader() {
    List<String> names = new ArrayList<>(List.of("seed", "verdict", "broken_promises"));
    Arrays.stream(Count.values()).map(IncidentRow::formatName).forEach(names::add);
    names.add(UNKNOWN_COLUMN);
    return String.join(",", names);
  }

  String formatLine() {
    List<Object> values = new ArrayList<>(List.of(seed, verdict, String.join(" ", brokenPromises)));
    Arrays.stream(Count.values()).map(this::getCount).forEach(values::add);
    values.add(String.join(" ", unknownPromises));
    return StringUtils.join(values, ',');
  }

  /** Returns the rows of {@code file} by their seed. */
  public static Map<Long, IncidentRow> readRows(Path file) {
    Map<Long, IncidentRow> rows = new TreeMap<>();
    try (BufferedReader reader =
        new BufferedReader(new UnicodeReader(Files.newInputStream(file)))) {
      for (CSVRecord line : CSVFormat.DEFAULT.builder().setHeader().get().parse(reader)) {
        Map<Count, Long> counts = new EnumMap<>(Count.class);
        for (Count count : Count.values()) {
          counts.put(count, Long.valueOf(line.get(formatName(count))));
        }
        long seed = Long.parseLong(line.get("seed"));
        List<String> brokenPromises = List.of(StringUtils.split(line.get("broken_promises")));
        List<String> unknownPromises =
            List.of(
                StringUtils.split(line.isMapped(UNKNOWN_COLUMN) ? line.get(UNKNOWN_COLUMN) : ""));
        rows.put(
            seed,
            new IncidentRow(seed, line.get("verdict"), brokenPromises, unknownPromises, counts));
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      throw new ScenarioException(
          "%s must be the results.csv of marisol incidents, but row %d is not readable (%s)"
              .formatted(file, rows.size() + 1, e));
    }
    return rows;
  }

  static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
