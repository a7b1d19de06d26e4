package dev.marisol.testbed.run;

import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.apache.commons.lang3.StringUtils;

/** Creates output directories. */
public final class OutputDirectory {
  /** The terminal output of one run of a benchmark. */
  public static final String SUMMARY_FILE = "summary.txt";

  private static final Path DEFAULT_PARENT = Path.of("runs");
  static final String SCENARIO_FILE = "scenario.yaml";

  private static final int MAX_NAME_LENGTH = 60;
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss", Locale.ROOT);

  private OutputDirectory() {}

  /** Creates a new directory such as {@code runs/surge-20270108-181500}. */
  public static Path createDefault(String name) throws IOException {
    String timestamp = TIMESTAMP.format(LocalDateTime.now(ZoneId.systemDefault()));
    return createUnique(DEFAULT_PARENT, name + "-" + timestamp);
  }

  /** Creates a new directory in {@code parent}, numbered if {@code name} is taken. */
  public static Path createUnique(Path parent, String name) throws IOException {
    Files.createDirectories(parent);
    String fileName =
        StringUtils.right(name, MAX_NAME_LENGTH).replaceAll("[^A-Za-z0-9_-]+|^-", "_");
    for (int number = 1; ; number++) {
      try {
        return Files.createDirectory(parent.resolve(fileName + (number == 1 ? "" : "-" + number)));
      } catch (FileAlreadyExistsException e) {
        // The next number is tried.
      }
    }
  }

  /** Writes the effective {@code scenario.yaml}. */
  public static void writeScenario(Path directory, Scenario scenario) throws IOException {
    Files.writeString(directory.resolve(SCENARIO_FILE), scenario.yaml());
  }
}
