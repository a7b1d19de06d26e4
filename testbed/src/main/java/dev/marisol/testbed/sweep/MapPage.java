package dev.marisol.testbed.sweep;

import static org.apache.commons.text.StringEscapeUtils.escapeHtml4;

import dev.marisol.testbed.sweep.VulnerabilityMap.Panel;
import dev.marisol.testbed.sweep.VulnerabilityMap.Row;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.apache.commons.text.StringSubstitutor;

/** Renders a map as one HTML page with no script and no external resource. */
final class MapPage {
  private static final String TEMPLATE = "/dev/marisol/testbed/sweep/map.html";
  private static final int MAX_TICK_COUNT = 11;

  /** A dot's width as a share of the narrowest row. Closer dots go on separate lines. */
  private static final double DOT_SHARE = 0.03;

  private final VulnerabilityMap map;
  private final MapSummary summary;
  private final List<String> cellSections = new ArrayList<>();

  MapPage(VulnerabilityMap map) {
    this.map = map;
    summary = new MapSummary(map);
  }

  String renderPage() throws IOException {
    List<String> confirmations =
        map.confirmations().stream().map(summary::describeConfirmation).toList();
    String panels = map.panels().stream().map(this::renderPanel).collect(Collectors.joining());
    Map<String, String> values =
        Map.of(
            "scenario",
            escapeHtml4(map.scenario()),
            "headline",
            escapeHtml4(summary.describeHeadline()),
            "method",
            escapeHtml4(summary.describeMethod()),
            "panels",
            panels,
            "cells",
            String.join("", cellSections),
            "confirmations",
            confirmations.isEmpty()
                ? ""
                : "<h2>Confirmed on real processes</h2>" + renderList(confirmations));
    return new StringSubstitutor(values)
        .setDisableSubstitutionInValues(true)
        .replace(IOUtils.resourceToString(TEMPLATE, StandardCharsets.UTF_8));
  }

  private String renderPanel(Panel panel) {
    StringBuilder html = new StringBuilder();
    html.append("<section><h2>Controls " + escapeHtml4(panel.controls()) + "</h2>")
        .append(renderList(summary.listFindings(panel)))
        .append(
            "<div class=\"map\"><span class=\"y-key\">" + escapeHtml4(map.y().key()) + "</span>");
    for (int index = panel.rows().size() - 1; index >= 0; index--) {
      html.append(renderRow(panel.rows().get(index)));
    }
    html.append("<span></span><div class=\"ticks\">");
    for (double value : map.x().listTicks(MAX_TICK_COUNT)) {
      html.append(
          "<span style=\"left:"
              + formatPosition(value)
              + "\">"
              + map.x().formatLabel(value)
              + "</span>");
    }
    return html
        + "</div><span class=\"x-key\">"
        + escapeHtml4(map.x().key())
        + "</span></div></section>\n";
  }

  /** Each sample colors the band up to the midpoints between it and its neighbors. */
  private String renderRow(Row row) {
    StringBuilder bands = new StringBuilder();
    StringBuilder markers = new StringBuilder();
    List<MapCell> samples = row.samples();
    List<Double> lastValuesByLine = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      MapCell sample = samples.get(index);
      double start = (samples.get(Math.max(0, index - 1)).value() + sample.value()) / 2;
      bands.append(
          "<i class=\"%s\" style=\"left:%s\"></i>"
              .formatted(sample.findWorstRegion().getName(), formatPosition(start)));
      String tooltip =
          MapSummary.formatSetting(map.x(), sample.value())
              + ": "
              + sample.regionsBySeed().stream()
                  .map(Region::getName)
                  .collect(Collectors.joining(", "))
              + "; "
              + MapSummary.describeLoss(sample);
      markers.append(
          "<a href=\"#cell-%d\" class=\"%s\" style=\"left:%s;--line:%d\" title=\"%s\"></a>"
              .formatted(
                  cellSections.size(),
                  sample.withinLimits() ? "within-limits" : "over-limits",
                  formatPosition(sample.value()),
                  assignLine(sample.value(), lastValuesByLine),
                  escapeHtml4(tooltip)));
      cellSections.add(
          "<aside id=\"cell-%d\">%s, %s. <a href=\"%s\">Scenario of the worst seed</a><code>%s</code></aside>\n"
              .formatted(
                  cellSections.size(),
                  escapeHtml4(MapSummary.formatSetting(map.y(), row.y())),
                  escapeHtml4(tooltip),
                  sample.scenario(),
                  escapeHtml4(sample.command())));
    }
    if (map.hasOwnValues()
        && row.y() == map.ownY()
        && map.ownX() >= map.x().min()
        && map.ownX() <= map.x().max()) {
      markers.append(
          "<b class=\"own\" style=\"left:"
              + formatPosition(map.ownX())
              + "\" title=\"The scenario\"></b>");
    }
    return "<span class=\"y-value\">%s</span><div class=\"row\" style=\"--line-count:%d\">%s%s</div><span class=\"loss\">%s</span>\n"
        .formatted(
            map.y().formatValue(row.y()),
            lastValuesByLine.size(),
            bands,
            markers,
            MapSummary.describeLoss(row));
  }

  /** Puts a dot on the first line where it overlaps no other. Values come in ascending order. */
  private int assignLine(double value, List<Double> lastValuesByLine) {
    double dotWidth = DOT_SHARE * (map.x().max() - map.x().min());
    for (int line = 0; line < lastValuesByLine.size(); line++) {
      if (value - lastValuesByLine.get(line) >= dotWidth) {
        lastValuesByLine.set(line, value);
        return line;
      }
    }
    lastValuesByLine.add(value);
    return lastValuesByLine.size() - 1;
  }

  private String formatPosition(double x) {
    return String.format(
        Locale.ROOT, "%.2f%%", 100 * (x - map.x().min()) / (map.x().max() - map.x().min()));
  }

  private static String renderList(List<String> texts) {
    return texts.stream()
        .map(text -> "<li>" + escapeHtml4(text) + "</li>")
        .collect(Collectors.joining("", "<ul>", "</ul>"));
  }
}
