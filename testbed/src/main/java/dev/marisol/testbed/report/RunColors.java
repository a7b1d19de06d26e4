package dev.marisol.testbed.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives a control set the same color in every report, and the runs of one report different ones.
 */
final class RunColors {
  /** The number of {@code --run-N} colors in {@code report.css}. */
  private static final int COLOR_COUNT = 12;

  private static final List<String> RESERVED =
      List.of("off", "on", "industry", "rescue", "netflix", "resilience4j", "sentinel");

  private RunColors() {}

  /** Returns a color index for each of {@code controlSets}, which may hold a name repeatedly. */
  static List<Integer> assignIndexes(List<String> controlSets) {
    Set<Integer> used = new HashSet<>();
    controlSets.stream().filter(RESERVED::contains).map(RESERVED::indexOf).forEach(used::add);
    List<Integer> indexes = new ArrayList<>();
    for (String name : controlSets) {
      int index = RESERVED.indexOf(name);
      if (index < 0 || indexes.contains(index)) {
        index = RESERVED.size() + Math.floorMod(name.hashCode(), COLOR_COUNT - RESERVED.size());
        while (used.size() < COLOR_COUNT && !used.add(index)) {
          index = (index + 1) % COLOR_COUNT;
        }
      }
      indexes.add(index);
    }
    return indexes;
  }
}
