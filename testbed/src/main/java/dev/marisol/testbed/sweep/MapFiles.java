package dev.marisol.testbed.sweep;

import dev.marisol.testbed.run.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a map to an output directory. */
public final class MapFiles {
  public static final String JSON_FILE = "sweep.json";
  public static final String HTML_FILE = "sweep.html";

  private MapFiles() {}

  public static void writeFiles(VulnerabilityMap map, Path directory) throws IOException {
    JsonFiles.replaceFile(directory.resolve(JSON_FILE), map);
    Files.writeString(directory.resolve(HTML_FILE), new MapPage(map).renderPage());
  }
}
