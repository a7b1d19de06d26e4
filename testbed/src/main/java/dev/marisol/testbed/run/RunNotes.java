package dev.marisol.testbed.run;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.marisol.checker.history.HistoryFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a report says about a run besides its record. No verdict depends on it.
 *
 * @param variant the name of the scenario's variant, or null if the run is not one
 * @param overrides each {@code KEY=VALUE} by which the run differs from its scenario file
 * @param runs the directory names of all runs that the command planned; empty if not recorded
 */
public record RunNotes(
    @Nullable String variant,
    String description,
    List<String> overrides,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> runs) {
  public static final RunNotes NONE = new RunNotes(null, "", List.of());

  private static final String FILE_NAME = "notes.json";
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  public RunNotes {
    Objects.requireNonNull(description, "description");
    overrides = List.copyOf(overrides);
    runs = List.copyOf(runs);
  }

  public RunNotes(@Nullable String variant, String description, List<String> overrides) {
    this(variant, description, overrides, List.of());
  }

  RunNotes withRuns(List<String> directoryNames) {
    return new RunNotes(variant, description, overrides, directoryNames);
  }

  /** Returns the notes in {@code runDirectory}, or {@link #NONE} if it has none. */
  public static RunNotes readFrom(Path runDirectory) throws IOException {
    Path file = runDirectory.resolve(FILE_NAME);
    try {
      return Files.exists(file) ? MAPPER.readValue(file.toFile(), RunNotes.class) : NONE;
    } catch (JacksonException e) {
      throw new HistoryFormatException(file + " is malformed: " + e.getOriginalMessage(), e);
    }
  }

  public void writeTo(Path runDirectory) throws IOException {
    JsonFiles.replaceFile(runDirectory.resolve(FILE_NAME), this);
  }
}
