package dev.marisol.testbed.run;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.marisol.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Optional;

/** Small JSON files with snake_case keys, which other programs may read at any time. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private JsonFiles() {}

  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(file.toFile(), type);
  }

  /** Reads {@code file}, unless its contents are not a {@code type}. */
  public static <T> Optional<T> findValue(Path file, Class<T> type) throws IOException {
    try {
      return Optional.ofNullable(readFile(file, type));
    } catch (JsonProcessingException otherContents) {
      return Optional.empty();
    }
  }

  /** Reads the resource {@code name} of the package of {@code type}. */
  public static <T> T readResource(Class<T> type, String name) throws IOException {
    try (InputStream input = type.getResourceAsStream(name)) {
      return MAPPER.readValue(input, type);
    }
  }

  public static byte[] encodeValue(Object value) throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value);
  }

  /** Writes {@code file} in place, which keeps its permissions. */
  public static void writeFile(Path file, Object value) throws IOException {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), value);
  }

  /** Creates or replaces {@code file} atomically, also across a power loss. */
  public static void replaceFile(Path file, Object value) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    writeFile(temporaryFile, value);
    DurableFiles.syncPath(temporaryFile);
    DurableFiles.renamePath(temporaryFile, file);
  }
}
