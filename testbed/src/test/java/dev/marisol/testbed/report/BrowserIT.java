package dev.marisol.testbed.report;

import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.marisol.testbed.report.RecordedRuns.Behavior;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrowserIT {
  private static final String ESCAPED_NAME =
      "&lt;/script&gt;&lt;img src=x onerror=alert(1)&gt;&lt;!-- \"&amp;%s";

  @TempDir Path directory;

  @Test
  void rendersReportWithMarkupInScenarioNameAsText() throws Exception {
    RecordedRuns.writeRun(directory, "off", Behavior.COLLAPSE, null);
    RecordedRuns.writeRun(directory, "on", Behavior.HEALTHY, null);
    ResultCommands.checkDirectories(
        List.of(directory), directory, new PrintWriter(Writer.nullWriter()));

    assertThat(Chromium.renderPage(directory.resolve("report.html").toUri(), directory))
        .contains("<strong>" + ESCAPED_NAME, ">simulated<")
        .containsSubsequence(
            "<h1>With controls off the chain stayed collapsed and lost 1,000 requests; with controls"
                + " on the chain recovered at once and lost no requests.</h1>",
            "An ordinary chain without overload controls",
            "Not required of this run: shed_latency",
            "the run is a baseline",
            "each tier admits work by measured capacity",
            "<h3>Goodput</h3>",
            "<canvas",
            "<h3>Store attempts</h3>",
            "<canvas",
            "<h3>shed_latency</h3>",
            "ended as timed_out after 1,000.0 ms",
            "<h2>Details</h2>")
        .doesNotContain("<img");
  }

  @Test
  void fitsManyRunsAt768PixelsAndPrintsLightChartsWithExamples() throws Exception {
    for (String controls :
        List.of("off", "on", "industry", "rescue", "netflix", "sentinel", "resilience4j")) {
      RecordedRuns.writeRun(directory, controls, Behavior.COLLAPSE, null);
    }
    ResultCommands.checkDirectories(
        List.of(directory), directory, new PrintWriter(Writer.nullWriter()));
    Path report = directory.resolve("report.html");
    Files.writeString(
        report,
        """
        <script>
        const cells = [...document.querySelectorAll('.figures td, .figures th')];
        const overflowCount = cells.filter(cell => cell.scrollWidth > cell.clientWidth + 1).length;
        const readCanvas = () => document.querySelector('canvas').toDataURL();
        redrawPlots();
        const screenImage = readCanvas();
        dispatchEvent(new Event('beforeprint'));
        const closedCount = document.querySelectorAll('details:not([open])').length;
        const isRedrawn = readCanvas() !== screenImage;
        document.title = `overflow ${overflowCount}, closed ${closedCount}, redrawn ${isRedrawn}, text ${getColor('--text')}`;
        </script>
        """,
        StandardOpenOption.APPEND);

    assertThat(
            Chromium.renderPage(
                report.toUri(),
                directory,
                "--window-size=768,1000",
                "--blink-settings=preferredColorScheme=0"))
        .contains("<title>overflow 0, closed 0, redrawn true, text #17202b</title>");
  }

  @Test
  void updatesLivePageWithChartsAndActiveFault() throws Exception {
    LivePage page = new LivePage(RecordedRuns.describeRun("on", null));
    String htmlBeforeAnySample = page.renderHtml(0, null);
    RecordedRuns.emitSamples(15, page::addEvent);
    page.addEvent(RecordedRuns.createFault());
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> sendReply(exchange, "text/html", htmlBeforeAnySample));
    server.createContext(
        "/data.json",
        exchange -> sendReply(exchange, "application/json", page.renderData(15 * SECOND, null)));
    server.start();
    try {
      InetSocketAddress address = server.getAddress();
      URI uri =
          new URI(
              "http",
              null,
              address.getAddress().getHostAddress(),
              address.getPort(),
              "/",
              null,
              null);
      assertThat(Chromium.renderPage(uri, directory))
          .containsSubsequence(
              "Active faults: slowdown " + ESCAPED_NAME, "<h3>Load and sheds</h3>", "<canvas")
          .doesNotContain("<img");
    } finally {
      server.stop(0);
    }
  }

  private static void sendReply(HttpExchange exchange, String contentType, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().add("Content-Type", contentType);
      exchange.sendResponseHeaders(200, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
