package dev.marisol.testbed.scenario;

import dev.marisol.testbed.scenario.csv.RateCsv;
import dev.marisol.testbed.scenario.csv.RateCsvException;
import dev.marisol.testbed.scenario.csv.RateUnit;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replaces {@code workload.rate_csv} by its points, so that the document is self-contained. */
final class RateCsvImport {
  private static final int MAX_PRINTED_ROW_COUNT = 20;

  private final Path directory;

  /** Variants and sweeps resolve one document many times, and all must see the same rows. */
  private final Map<Field, RateCsv.Contents> contentsBySection = new ConcurrentHashMap<>();

  private final Map<Field, Value> profilesBySection = new ConcurrentHashMap<>();

  /** Relative paths in the document resolve against {@code directory}. */
  RateCsvImport(Path directory) {
    this.directory = directory;
  }

  Path getDirectory() {
    return directory;
  }

  /** Also extends a default {@code duration} to the last row. */
  Field inlineProfile(Field document) {
    Field section = document.get("workload").get("rate_csv");
    Field file = section.get("file");
    double speedup = section.get("speedup").readDouble(0.001, 100_000);
    if (file.isAbsent()) {
      return document;
    }
    if (!document.get("workload").get("rate_profile").readList().isEmpty()) {
      throw file.createError("must not be combined with workload.rate_profile");
    }
    List<RateCsv.Row> rows = contentsBySection.computeIfAbsent(section, this::readFile).rows();
    Duration span = divideDuration(rows.get(rows.size() - 1).elapsed(), speedup);
    if (span.compareTo(Field.MAX_DURATION) > 0) {
      throw section
          .get("speedup")
          .createError("must shorten the file to at most 24h (it lasts " + span.toHours() + "h)");
    }
    String origin = file.readText();
    Value profile =
        profilesBySection.computeIfAbsent(
            section,
            absent ->
                new Value.Sequence(
                    origin, rows.stream().map(row -> toValue(row, speedup, origin)).toList()));
    Value root = KeyPaths.replaceValue(document.value(), "workload.rate_profile", profile);
    root = KeyPaths.replaceValue(root, file.path(), new Value.Absent(origin));
    Field duration = document.get("duration");
    if (ScenarioDocument.isDefault(duration)
        && span.compareTo(duration.readDuration(Duration.ZERO)) > 0) {
      root =
          KeyPaths.replaceValue(root, "duration", new Value.Scalar(origin, Durations.format(span)));
    }
    return new Field("", root);
  }

  /** States what was read, so that a wrong column or unit is noticed; empty without a file. */
  Optional<String> describeFile(Field document) {
    Field section = document.get("workload").get("rate_csv");
    if (section.get("file").isAbsent()) {
      return Optional.empty();
    }
    RateCsv.Contents contents = contentsBySection.computeIfAbsent(section, this::readFile);
    List<RateCsv.Row> rows = contents.rows();
    RateCsv.Row peak = Collections.max(rows, Comparator.comparingDouble(RateCsv.Row::rate));
    NumberFormat format = NumberFormat.getNumberInstance(Locale.ROOT);
    return Optional.of(
        "Read %s: %s rows, span %s s, peak %s requests/s at %s s.%s"
            .formatted(
                section.get("file").readText(),
                format.format(rows.size()),
                format.format(rows.get(rows.size() - 1).elapsed().toMillis() / 1000.0),
                format.format(peak.rate()),
                format.format(peak.elapsed().toMillis() / 1000.0),
                describeSkippedRows(contents.skippedRows())));
  }

  private static String describeSkippedRows(Map<Long, String> skippedRows) {
    String lines =
        skippedRows.entrySet().stream()
            .limit(MAX_PRINTED_ROW_COUNT)
            .map(
                row ->
                    "%n  Skipped row %d: %.120s"
                        .formatted(row.getKey(), row.getValue().replaceAll("\\p{Cc}", " ")))
            .collect(Collectors.joining());
    int remainingCount = skippedRows.size() - MAX_PRINTED_ROW_COUNT;
    return remainingCount > 0
        ? lines + "%n  Skipped %d more rows.".formatted(remainingCount)
        : lines;
  }

  private RateCsv.Contents readFile(Field section) {
    Field unit = section.get("rate_unit");
    Field separator = section.get("decimal_separator");
    RateCsv.Options options =
        new RateCsv.Options(
            readOptionalText(section.get("time_column")),
            readOptionalText(section.get("rate_column")),
            readOptionalText(section.get("time_format")),
            unit.isAbsent() ? null : unit.readEnum(RateUnit.class),
            separator.isAbsent() ? null : separator.readChoice(List.of(".", ",")).charAt(0),
            ScenarioReader.MAX_PROFILE_POINTS);
    Field file = section.get("file");
    // A path on the command line is relative to the working directory, like any other argument.
    Path base = ScenarioDocument.isAssigned(file) ? Path.of("") : directory;
    try {
      return RateCsv.readFile(base.resolve(file.readText()), options);
    } catch (RateCsvException e) {
      throw new ScenarioException(file.readText() + ": " + e.getMessage(), e);
    } catch (IOException | InvalidPathException e) {
      throw file.createError("must be a readable CSV file (" + e + ")");
    }
  }

  private static Duration divideDuration(Duration duration, double divisor) {
    double nanos = duration.toSeconds() * 1e9 + duration.toNanosPart();
    return Duration.ofNanos(Math.round(nanos / divisor));
  }

  private static Value toValue(RateCsv.Row row, double speedup, String origin) {
    Map<String, String> keys = new LinkedHashMap<>();
    keys.put("at", Durations.format(divideDuration(row.elapsed(), speedup)));
    keys.put("rate", Field.formatNumber(row.rate()));
    return Value.Mapping.fromTexts(origin, keys);
  }

  private static @Nullable String readOptionalText(Field field) {
    return field.isAbsent() ? null : field.readText();
  }
}
