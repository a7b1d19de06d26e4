package dev.marisol.testbed.scenario;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * The values of {@code {key}}, the busiest first: consecutive integers, or the lines of a file.
 *
 * @param skew the Zipf exponent of their popularity
 * @param values empty for the integers from {@code first}
 */
public record ServiceKeys(int count, double skew, long first, List<String> values) {
  private static final int MAX_COUNT = 5_000_000;
  private static final long MAX_FIRST = Long.MAX_VALUE - MAX_COUNT;
  private static final int MAX_FILE_MEBIBYTES = 64;
  private static final int MAX_VALUE_LENGTH = 1000;
  private static final int DEFAULT_COUNT = 100_000;
  private static final double DEFAULT_SKEW = 0.9;

  public String getValue(int rank) {
    return values.isEmpty() ? Long.toString(first + rank) : values.get(rank);
  }

  static ServiceKeys readKeys(Field section) {
    section.rejectUnknownKeys(List.of("count", "first", "file", "skew"));
    Field count = section.get("count");
    Field first = section.get("first");
    Field file = section.get("file");
    double skew =
        section.get("skew").isAbsent() ? DEFAULT_SKEW : section.get("skew").readDouble(0, 5);
    if (file.isAbsent()) {
      return new ServiceKeys(
          count.isAbsent() ? DEFAULT_COUNT : count.readInt(1, MAX_COUNT),
          skew,
          first.isAbsent() ? 0 : first.readLong(0, MAX_FIRST),
          List.of());
    }
    if (!count.isAbsent() || !first.isAbsent()) {
      throw file.createError("must not be combined with count or first");
    }
    List<String> values = readValues(file);
    return new ServiceKeys(values.size(), skew, 0, values);
  }

  /**
   * Makes {@code service.keys.file} absolute, so that the effective scenario can be read from any
   * directory. A path in a file is relative to {@code directory}.
   */
  static Field resolveFile(Field document, Path directory) {
    Field file = KeyPaths.findField(document, "service.keys.file");
    if (file.isAbsent()) {
      return document;
    }
    try {
      Path base = ScenarioDocument.isAssigned(file) ? Path.of("") : directory;
      String path = base.resolve(file.readText()).toAbsolutePath().toString();
      return new Field(
          "",
          KeyPaths.replaceValue(
              document.value(), file.path(), new Value.Scalar(file.value().origin(), path)));
    } catch (InvalidPathException e) {
      throw file.createError("must be a path");
    }
  }

  private static List<String> readValues(Field file) {
    Path path = Path.of(file.readText());
    try {
      if (!Files.isRegularFile(path) || Files.size(path) > MAX_FILE_MEBIBYTES << 20) {
        throw file.createError("must be a file of at most " + MAX_FILE_MEBIBYTES + " MiB");
      }
      List<String> values = readLines(path);
      if (values.isEmpty()) {
        throw file.createError("must have at least one value");
      }
      return values;
    } catch (CharacterCodingException e) {
      throw file.createError("must be UTF-8 text");
    } catch (IOException e) {
      throw file.createError("must be a readable file (" + e + ")");
    }
  }

  private static List<String> readLines(Path path) throws IOException {
    List<String> values = new ArrayList<>();
    try (BufferedReader lines = new BufferedReader(new UnicodeReader(Files.newInputStream(path)))) {
      int lineNumber = 0;
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        lineNumber++;
        if (!line.isBlank()) {
          Value value = new Value.Scalar(path + ":" + lineNumber, line.strip());
          values.add(new Field("a key", value).readLine(MAX_VALUE_LENGTH));
        }
        if (values.size() > MAX_COUNT) {
          throw new ScenarioException(path + " must have at most " + MAX_COUNT + " values");
        }
      }
    }
    return List.copyOf(values);
  }
}
