package dev.marisol.testbed.benchmark;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RunNotFoundException;
import dev.marisol.testbed.run.LockedDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads the runs of every {@code result.json} in directory trees. */
public final class ResultReader {
  private static final int FORMAT_VERSION = 3;
  private static final int MAX_DEPTH = 8;
  private static final List<String> KEYS_SINCE_0_3_0 =
      List.of("slow_lost_requests", "max_p99_latency_ms");
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private ResultReader() {}

  /**
   * Reads each file once, and skips the archives of overwritten results.
   *
   * @throws HistoryFormatException if a directory has no result or a file is unsupported
   */
  public static List<RunRecord> readRuns(List<Path> directories) throws IOException {
    Set<Path> files = new LinkedHashSet<>();
    for (Path directory : directories) {
      List<Path> found = Files.exists(directory) ? findFiles(directory.toRealPath()) : List.of();
      if (found.isEmpty()) {
        throw new RunNotFoundException(directory + " holds no result.json");
      }
      files.addAll(found);
    }
    List<RunRecord> runs = new ArrayList<>();
    for (Path file : files) {
      runs.addAll(readFile(file));
    }
    return runs;
  }

  private static List<Path> findFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, MAX_DEPTH)) {
      return paths
          .filter(path -> path.endsWith("result.json"))
          .filter(path -> !LockedDirectory.isArchived(directory.relativize(path)))
          .sorted()
          .toList();
    }
  }

  private static List<RunRecord> readFile(Path file) throws IOException {
    try {
      JsonNode root = MAPPER.readTree(file.toFile());
      int version = root.path("format_version").asInt();
      if (version < 1 || version > FORMAT_VERSION || root.path("runs").isEmpty()) {
        throw new HistoryFormatException(
            file
                + " must have a format_version from 1 to "
                + FORMAT_VERSION
                + " and at least one run");
      }
      for (JsonNode run : root.get("runs")) {
        if (run instanceof ObjectNode entry) {
          KEYS_SINCE_0_3_0.forEach(key -> entry.putIfAbsent(key, entry.nullNode()));
          entry.put("omits_unanswered", version == 1 && entry.path("lost_requests").asLong(1) > 0);
          entry.put("exit_status", root.path("exit_status").asInt());
          entry.putIfAbsent("unmet", entry.arrayNode());
          if (version < 3) {
            subtractUnwelcomeLosses(entry);
          }
          if (entry.path("variant").isTextual()) {
            entry.put(
                "scenario", entry.path("scenario").asText() + ": " + entry.get("variant").asText());
          }
        }
      }
      return List.of(MAPPER.treeToValue(root.get("runs"), RunRecord[].class));
    } catch (JacksonException e) {
      throw new HistoryFormatException(file + " is malformed: " + e.getOriginalMessage());
    }
  }

  /** Before version 3, the losses of a run included those of its unwelcome populations. */
  private static void subtractUnwelcomeLosses(ObjectNode run) {
    for (JsonNode population : run.path("populations")) {
      if (population.path("unwelcome").asBoolean()) {
        for (String key : List.of("lost_requests", "lost_bookings")) {
          run.put(key, run.path(key).asLong() - population.path(key).asLong());
        }
      }
    }
  }
}
