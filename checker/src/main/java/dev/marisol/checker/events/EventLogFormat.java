package dev.marisol.checker.events;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.RiderHistoryFormat;
import java.io.IOException;
import java.nio.file.Path;

/** The layout of an event log: JSON Lines, with a {@link Header} and then one event a line. */
final class EventLogFormat {
  static final int VERSION = 6;

  /** The first version with {@link LineChecksums}, an {@link #END_LINE} and a run id. */
  static final int CHECKSUM_VERSION = 4;

  static final String END_LINE = "{\"event\":\"log_closed\"}";

  static final String FILE_GLOB = "events-*.jsonl";
  static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  record Header(int formatVersion, long runId, int hostIndex, long startNanos, RunDescription run) {
    Header {
      RunDescription.checkRange("startNanos", startNanos, 0, RiderHistoryFormat.MAX_TIME_NANOS);
      RunDescription.checkRange("hostIndex", hostIndex, 0, run.hostCount() - 1);
    }
  }

  private EventLogFormat() {}

  /** Gives a header of {@code version} the fields that were added since. */
  static void upgradeHeader(JsonNode header, int version) {
    if (!(header.path("run") instanceof ObjectNode run)) {
      return;
    }
    if (version < 2) {
      run.set("limits", MAPPER.valueToTree(RunDescription.Limits.NONE));
      run.putNull("scheduled_trigger");
      run.put("action_count", 0);
      run.put("final_query_ratio", 1);
    }
    if (version < 3) {
      ((ObjectNode) header).put("start_nanos", 0);
      run.putArray("request_kinds");
      run.putArray("final_controls");
    }
    for (JsonNode node : run.path("nodes")) {
      if (node instanceof ObjectNode fields && !fields.has("spare")) {
        fields.put("spare", false);
      }
    }
    if (version < CHECKSUM_VERSION) {
      ((ObjectNode) header).put("run_id", 0);
    }
    if (version < 3 && run.path("limits") instanceof ObjectNode limits) {
      limits.putNull("max_p99_latency_ms");
    }
    if (run.path("limits") instanceof ObjectNode limits && !limits.has("broken_promises")) {
      limits.putArray("broken_promises");
    }
    if (run.path("limits") instanceof ObjectNode limits && !limits.has("max_lost_journeys")) {
      limits.putNull("max_lost_journeys");
    }
    if (!run.has("populations")) {
      run.putArray("populations");
    }
  }

  /** Gives an event of {@code version} the fields that were added since. */
  static JsonNode upgradeEvent(JsonNode event, int version) {
    if (version < 2
        && event instanceof ObjectNode fields
        && event.path("event").asText().equals("fault_started")) {
      fields.putArray("from_nodes");
    }
    if (event.path("model") instanceof ObjectNode model && !model.has("uncommon_keys")) {
      model.put("uncommon_keys", "");
    }
    return event;
  }

  static JsonParser createParser(Path file) throws IOException {
    return MAPPER.createParser(file.toFile());
  }

  static Path resolveFile(Path runDirectory, int hostIndex, long startNanos) {
    String suffix = startNanos == 0 ? "" : "-" + startNanos / Nanos.MILLISECOND + "ms";
    return runDirectory.resolve(FILE_GLOB.replace("*", hostIndex + suffix));
  }
}
