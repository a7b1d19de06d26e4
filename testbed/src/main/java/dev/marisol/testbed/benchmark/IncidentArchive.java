package dev.marisol.testbed.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.lang3.math.NumberUtils;

/** Reads a gzip file of scenarios: YAML documents that {@code ---} lines separate. */
public final class IncidentArchive {
  private static final Pattern SEPARATOR = Pattern.compile("(?m)^---\\R");
  private static final int MAX_MEBIBYTES = 256;

  private IncidentArchive() {}

  /** Returns the incidents by their seed, which identifies them. */
  public static NavigableMap<Long, ScenarioDocument> readIncidents(Path file) {
    NavigableMap<Long, ScenarioDocument> incidents = new TreeMap<>();
    for (String yaml : SEPARATOR.split(readText(file), -1)) {
      if (yaml.isBlank()) {
        continue;
      }
      String origin = "incident %d of %s".formatted(incidents.size() + 1, file);
      ScenarioDocument document = ScenarioDocument.parse(yaml, origin);
      String seed = document.findText("seed").orElse("");
      if (NumberUtils.toLong(seed, -1) < 0 || incidents.put(Long.valueOf(seed), document) != null) {
        throw new ScenarioException(
            "%s: seed must be at least 0 and differ from the others, got '%s'"
                .formatted(origin, seed));
      }
    }
    return incidents;
  }

  private static String readText(Path file) {
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(compressed)) {
      byte[] bytes = input.readNBytes(MAX_MEBIBYTES << 20);
      if (input.read() >= 0) {
        throw new ScenarioException(file + " must hold at most " + MAX_MEBIBYTES + " MiB of text");
      }
      return new String(bytes, UTF_8);
    } catch (IOException e) {
      throw new ScenarioException(file + " must be a gzip file of scenarios (" + e + ")");
    }
  }
}
