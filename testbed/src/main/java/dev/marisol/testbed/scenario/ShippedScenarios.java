package dev.marisol.testbed.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;

/** The files of the {@code scenarios} directory, which the build copies into the jar. */
public final class ShippedScenarios {
  /** The scenarios that the benchmark runs by default. */
  public static final List<String> REFERENCE_NAMES =
      List.of(
          "steady",
          "cache-restart",
          "store-slowdown",
          "surge",
          "store-slowdown-eviction",
          "surge-eviction",
          "cold-cache",
          "cold-start",
          "leader-failover",
          "bookings-overload",
          "retry-storm",
          "machine-loss");

  private static final String DIRECTORY = "scenarios";
  private static final String EXTENSION = ".yaml";

  private ShippedScenarios() {}

  /** Returns the names of all shipped scenarios in alphabetical order. */
  public static List<String> listNames() {
    return readDirectory(ShippedScenarios::listNames);
  }

  /**
   * Loads a file of the directory, such as {@code tutorial/tonight}, with its CSV file already
   * read.
   */
  static ScenarioDocument loadEffectiveDocument(String path) {
    return readDirectory(
        directory -> {
          Path file = directory.resolve(path + EXTENSION);
          return ScenarioDocument.parse(Files.readString(file), path, file.resolveSibling(""))
              .toEffectiveDocument();
        });
  }

  private static <T> T readDirectory(IOFunction<Path, T> reader) {
    try {
      Path location =
          Path.of(
              ShippedScenarios.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(location)) {
        return reader.apply(location.resolve(DIRECTORY));
      }
      try (FileSystem jar = FileSystems.newFileSystem(location)) {
        return reader.apply(jar.getPath(DIRECTORY));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (URISyntaxException e) {
      throw new IllegalStateException("the class path entry is not a valid URI", e);
    }
  }

  static InputStream openScenario(String name) {
    List<String> names = listNames();
    if (!names.contains(name)) {
      throw new ScenarioException(
          name + ": no such file or shipped scenario; " + Suggestions.suggestName(name, names));
    }
    return Objects.requireNonNull(
        ShippedScenarios.class.getResourceAsStream("/" + DIRECTORY + "/" + name + EXTENSION));
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(EXTENSION))
          .map(name -> name.substring(0, name.length() - EXTENSION.length()))
          .sorted()
          .toList();
    }
  }
}
