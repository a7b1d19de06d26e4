package dev.marisol.testbed.run;

import dev.marisol.services.settings.ControlSet;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Formats the command lines that repeat a simulated run. */
public final class ReplayCommands {
  private ReplayCommands() {}

  public static String formatCommand(Path scenarioFile, List<ControlSet> controlSets) {
    return "marisol run %s --simulate --controls %s"
        .formatted(
            quoteForShell(scenarioFile.toString()),
            controlSets.stream().map(ControlSet::name).collect(Collectors.joining(",")));
  }

  private static String quoteForShell(String word) {
    return word.matches("[A-Za-z0-9_./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
