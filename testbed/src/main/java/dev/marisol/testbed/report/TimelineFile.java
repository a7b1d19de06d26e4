package dev.marisol.testbed.report;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes {@code timeline.csv}: one row for each second. No cell holds text from a user. */
final class TimelineFile {
  private TimelineFile() {}

  static void writeFile(Path file, RunResult result) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("time_seconds," + joinCells(Formats::formatName) + ",simulated");
    for (int second = 0; second < result.timeline().size(); second++) {
      Figures row = result.timeline().get(second);
      String cells = joinCells(figure -> formatCell(row.get(figure)));
      lines.add(second + "," + cells + "," + result.run().simulated());
    }
    Files.write(file, lines);
  }

  private static String joinCells(Function<Figure, String> format) {
    return Arrays.stream(Figure.values()).map(format).collect(Collectors.joining(","));
  }

  private static String formatCell(double value) {
    if (NoAnswer.matchesLatency(value)) {
      return Double.toString(NoAnswer.toFileValue(value));
    }
    return Double.isNaN(value) ? "" : Formats.roundValue(value).toPlainString();
  }
}
