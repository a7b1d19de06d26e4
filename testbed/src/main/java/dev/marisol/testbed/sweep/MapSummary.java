package dev.marisol.testbed.sweep;

import dev.marisol.testbed.report.Formats;
import dev.marisol.testbed.sweep.VulnerabilityMap.Confirmation;
import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import dev.marisol.testbed.sweep.VulnerabilityMap.Row;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** The findings of a map as text, for the terminal and for the HTML page. */
public record MapSummary(VulnerabilityMap map) {
  private static final int COLUMN_COUNT = 60;

  public void printSummary(PrintWriter out) {
    for (Panel panel : map.panels()) {
      out.printf("%nControls %s%n", panel.controls());
      listFindings(panel).forEach(finding -> out.println("  " + finding));
      out.printf("%n  %s%n", map.y().key());
      for (int index = panel.rows().size() - 1; index >= 0; index--) {
        Row row = panel.rows().get(index);
        out.printf(
            "  %10s |%s| %s%n", map.y().formatValue(row.y()), drawRow(row), describeLoss(row));
      }
      String minLabel = map.x().formatValue(map.x().min());
      out.printf(
          "  %10s  %s%" + (COLUMN_COUNT - minLabel.length()) + "s  %s%n",
          "",
          minLabel,
          map.x().formatValue(map.x().max()),
          map.x().key());
    }
    out.printf(
        "%n. stable   m marginal (stable, but not with 25%% higher CPU costs)   v vulnerable   # overloaded   ? invalid%n"
            + "On the right, for the stable point with the highest loss: that loss, the requests lost after over 50 ms, and the p99 latency of the worst second.%n%s%n",
        describeMethod());
  }

  public String describeConfirmation(Confirmation point) {
    return "Controls %s, %s, %s: %s in the simulation, %s on real processes at scale %s%s."
        .formatted(
            point.controls(),
            formatSetting(map.x(), point.x()),
            formatSetting(map.y(), point.y()),
            point.simulated().getName(),
            point.real().getName(),
            point.scale(),
            point.violatedSafety() ? "; a safety promise was violated" : "");
  }

  String describeMethod() {
    VulnerabilityMap.RunCounts counts = map.runCounts();
    return "Simulated at scale %s; values are before scaling. Near a boundary, a stable point is the worst of seeds %s."
            .formatted(map.scale(), map.seeds())
        + (map.overrides().isEmpty()
            ? ""
            : " Every run has " + String.join(", ", map.overrides()) + ".")
        + " Of %d runs, %d stopped early and were not checked for safety, %d were invalid and %d"
            .formatted(
                counts.total(), counts.stoppedEarly(), counts.invalid(), counts.violatedSafety())
        + " violated a safety promise."
        + (counts.unknownSafety() == 0
            ? ""
            : " In %d, a safety promise is unknown.".formatted(counts.unknownSafety()))
        + " Every stated boundary rests on complete runs.";
  }

  /** States each panel's boundary along {@code x}, for the scenario's own trigger. */
  String describeHeadline() {
    return map.panels().stream()
        .map(
            panel ->
                "controls %s the chain %s%s"
                    .formatted(
                        panel.controls(),
                        describeBoundary(map.x(), panel.safeLoad()),
                        describeLowLossLoad(panel)))
        .collect(
            Collectors.joining(
                "; with ", "At " + formatSetting(map.y(), map.ownY()) + ", with ", "."));
  }

  List<String> listFindings(Panel panel) {
    boolean variesLoad = SweepPlan.isLoadKey(map.x().key());
    List<String> findings = new ArrayList<>();
    findings.add(
        "%s at %s: %s%s."
            .formatted(
                variesLoad ? "Safe load" : "Boundary",
                formatSetting(map.y(), map.ownY()),
                describeBoundary(map.x(), panel.safeLoad()),
                describeLowLossLoad(panel)));
    findings.add(
        "%s at %s: %s."
            .formatted(
                map.y().key().startsWith("faults.") ? "Smallest trigger" : "Boundary",
                formatSetting(map.x(), map.ownX()),
                describeBoundary(map.y(), panel.smallestTrigger())));
    if (panel.hiddenCapacity() != null) {
      findings.add(
          "Hidden capacity, with the load lowered %d s after the trigger: %s."
              .formatted(
                  SweepPlan.COLLAPSE_HOLD_TIME.toSeconds(),
                  describeHiddenCapacity(panel.hiddenCapacity())));
    } else if (variesLoad) {
      findings.add("Hidden capacity: not measured, since the scenario itself is not vulnerable.");
    }
    return findings;
  }

  /** Returns a clause that follows the boundary of recovery. */
  private String describeLowLossLoad(Panel panel) {
    if (panel.safeLoad().stable() == null) {
      return "";
    }
    return panel.lowLossLoad().equals(panel.safeLoad())
        ? ", and " + panel.lossLimits() + " where it recovers"
        : ", and " + describeBoundary(map.x(), panel.lowLossLoad(), panel.lossLimits());
  }

  /** Returns the highest loss of the stable points of {@code row}; empty if it has none. */
  static String describeLoss(Row row) {
    return row.findWorstStableSample().map(MapSummary::describeLoss).orElse("");
  }

  static String describeLoss(MapCell cell) {
    if (cell.lossRatio() == null) {
      return "stopped early";
    }
    return String.format(
            Locale.ROOT,
            "%s lost, %,d slowly",
            Formats.formatPercent(cell.lossRatio()),
            cell.slowLostRequests())
        + (cell.maxP99LatencyMs() == null
            ? ""
            : ", p99 " + Formats.formatMillis(cell.maxP99LatencyMs()));
  }

  /** The search has a range of its own, from a very low load to the scenario's. */
  private String describeHiddenCapacity(Boundary boundary) {
    if (boundary.stable() == null) {
      return (boundary.inconclusive()
              ? "no run recovers, but the run is invalid at "
              : "does not recover even at ")
          + formatSetting(map.x(), Objects.requireNonNull(boundary.unstable()));
    }
    return boundary.unstable() == null
        ? "recovers at every load up to " + formatSetting(map.x(), boundary.stable())
        : describeBoundary(map.x(), boundary);
  }

  static String formatSetting(Axis axis, double value) {
    return axis.key().equals(SweepPlan.RATE_KEY)
        ? axis.formatLabel(value) + " requests/s"
        : axis.key() + "=" + axis.formatValue(value);
  }

  private static String describeBoundary(Axis axis, Boundary boundary) {
    if (boundary.stable() == null
        && !boundary.inconclusive()
        && SweepPlan.isSafestAtMinimum(axis)) {
      return "does not recover even at "
          + formatSetting(axis, Objects.requireNonNull(boundary.unstable()));
    }
    return describeBoundary(axis, boundary, "recovers");
  }

  private static String describeBoundary(Axis axis, Boundary boundary, String predicate) {
    Double stable = boundary.stable();
    Double unstable = boundary.unstable();
    if (stable != null && unstable != null) {
      return "%s at %s%s %s"
          .formatted(
              predicate,
              formatSetting(axis, stable),
              boundary.inconclusive() ? ", with no valid result at" : " but not at",
              axis.formatLabel(unstable));
    }
    if (boundary.stableFrom() != null) {
      return "%s from %s to %s, with no such result below"
          .formatted(
              predicate, formatSetting(axis, boundary.stableFrom()), axis.formatLabel(axis.max()));
    }
    return "%s from %s to %s"
        .formatted(
            predicate
                + (stable != null
                    ? " over the whole range"
                    : boundary.inconclusive() ? " at no valid point" : " at no point"),
            formatSetting(axis, axis.min()),
            axis.formatLabel(axis.max()));
  }

  private String drawRow(Row row) {
    StringBuilder symbols = new StringBuilder();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      double x = map.x().min() + (map.x().max() - map.x().min()) * (column + 0.5) / COLUMN_COUNT;
      MapCell nearest =
          Collections.min(
              row.samples(), Comparator.comparingDouble(sample -> Math.abs(sample.value() - x)));
      symbols.append(
          switch (nearest.findWorstRegion()) {
            case STABLE -> '.';
            case MARGINAL -> 'm';
            case VULNERABLE -> 'v';
            case OVERLOADED -> '#';
            case INVALID -> '?';
          });
    }
    return symbols.toString();
  }
}
