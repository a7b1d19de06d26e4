package dev.marisol.testbed.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.marisol.checker.result.PromiseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.html} or of the live page. It reaches the browser as JSON, and
 * {@code report.js} inserts every string as a text node, so no name can become markup.
 *
 * @param live whether the page polls {@code data.json} for new content
 * @param panel null unless the page can control a cluster
 * @param ranking empty unless the runs are variants
 */
record Page(
    boolean live,
    String scenario,
    String description,
    List<String> settings,
    String headline,
    Timelines timelines,
    List<RunCard> runs,
    List<Ranking.Row> ranking,
    List<PromiseRow> promises,
    List<Table> tables,
    @Nullable ControlPanel panel) {

  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  /**
   * One run's state and main figures.
   *
   * @param description what its control set means
   * @param state the verdict, or the state of a cluster that is up
   * @param overrides those that not all runs have
   * @param problems the reasons for a nonzero exit status
   */
  record RunCard(
      String label,
      String description,
      int colorIndex,
      String state,
      List<String> overrides,
      List<KeyFigure> figures,
      List<String> problems,
      List<String> warnings,
      List<String> explanation) {}

  record KeyFigure(String label, String value) {}

  record PromiseRow(String name, String statement, List<PromiseCell> results) {}

  /** {@code waiver} says why an unmet promise does not fail the run, and is otherwise empty. */
  record PromiseCell(PromiseStatus status, String summary, List<String> examples, String waiver) {}

  String renderJson() {
    try {
      // No '<' may appear in a script element; in JSON it can only be inside a string.
      return ReportJson.MAPPER.writeValueAsString(this).replace("<", "\\u003c");
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns one HTML document that needs no other file. */
  String renderHtml() {
    return readResource("report.html")
        .formatted(
            readResource(UPLOT_DIRECTORY + "uPlot.min.css") + readResource("report.css"),
            renderJson(),
            readResource(UPLOT_DIRECTORY + "uPlot.iife.min.js"),
            readResource("charts.js") + readResource("panel.js") + readResource("report.js"));
  }

  private static String readResource(String name) {
    try (InputStream stream = Objects.requireNonNull(Page.class.getResourceAsStream(name), name)) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
