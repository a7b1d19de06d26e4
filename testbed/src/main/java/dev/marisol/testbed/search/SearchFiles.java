package dev.marisol.testbed.search;

import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.scenario.MinimalYaml;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Writes the output directory of a search. The files of an earlier search there are archived. */
final class SearchFiles {
  private static final String SUMMARY_FILE = "search.json";
  private static final String INCIDENT_DIRECTORY = "search-incidents";

  private final Path directory;

  SearchFiles(LockedDirectory output, List<Path> inputFiles) throws IOException {
    directory = output.getPath();
    output.archiveEntries(List.of(SUMMARY_FILE, INCIDENT_DIRECTORY), inputFiles);
    Files.createDirectory(directory.resolve(INCIDENT_DIRECTORY));
  }

  void writeSummary(SearchSummary summary) throws IOException {
    JsonFiles.replaceFile(directory.resolve(SUMMARY_FILE), summary);
  }

  /** Returns the new file, whose name is the scenario's followed by {@code suffix}. */
  Path writeScenario(Scenario scenario, String suffix) throws IOException {
    Path file = directory.resolve(INCIDENT_DIRECTORY).resolve(scenario.name() + suffix + ".yaml");
    return Files.writeString(file, MinimalYaml.formatScenario(scenario, Set.of()));
  }
}
