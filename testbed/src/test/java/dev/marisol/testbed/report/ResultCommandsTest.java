package dev.marisol.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.report.RecordedRuns.Behavior;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.w3c.dom.Document;

class ResultCommandsTest {
  @TempDir Path directory;
  private final StringWriter terminal = new StringWriter();
  private final PrintWriter out = new PrintWriter(terminal);

  @ParameterizedTest
  @CsvSource({
    "on, HEALTHY, RECOVERED, 0",
    "off, COLLAPSE, COLLAPSED, 0",
    "off, COLLAPSE, , 0",
    "on, COLLAPSE, , 1",
    "netflix, COLLAPSE, COLLAPSED, 0",
    "off, HEALTHY, COLLAPSED, 1",
    "off, LOST_BOOKING, , 1",
    "off, NO_READ_BACK, , 3",
    "off, UNPLANNED_DEATH, COLLAPSED, 3",
    "on, LOST_BOOKING_AND_UNPLANNED_DEATH, , 1"
  })
  void returnsExitStatus(String controls, Behavior behavior, Verdict expected, int expectedStatus)
      throws IOException {
    RecordedRuns.writeRun(directory, controls, behavior, expected);
    assertThat(ResultCommands.checkDirectories(List.of(directory), null, out))
        .isEqualTo(expectedStatus);
  }

  @Test
  void printsViolationsWithExamplesAndNoEscapeCode() throws IOException {
    RecordedRuns.writeRun(directory, "off", Behavior.UNPLANNED_DEATH, null);
    RecordedRuns.writeRun(directory, "on", Behavior.LOST_BOOKING, null);
    assertThat(ResultCommands.checkDirectories(List.of(directory), null, out)).isOne();
    assertThat(terminal.toString())
        .contains(
            "(simulated,",
            "store-0-0 died unplanned",
            "violating durability",
            "the read-back found no booking")
        .containsPattern("verdict +invalid +recovered")
        .doesNotContain("\u001b");
  }

  @Test
  void countsVerdictsOfMoreThanTwoRuns() throws IOException {
    RecordedRuns.writeRun(directory, "off", Behavior.COLLAPSE, null);
    RecordedRuns.writeRun(directory, "on", Behavior.HEALTHY, null);
    RecordedRuns.writeRun(directory, "netflix", Behavior.COLLAPSE, null);
    ResultCommands.checkDirectories(List.of(directory), null, out);
    assertThat(terminal.toString())
        .contains(
            "Of 3 runs: 1 recovered, 2 collapsed; 1 violated a required promise or an expectation.");
  }

  @Test
  void writesThePublicKeysOfResultJson() throws IOException {
    publishCollapseAndRecovery();
    JsonNode root = readResult(directory);
    assertThat(root.fieldNames())
        .toIterable()
        .contains("format_version", "seed", "scale", "node_count");
    assertThat(root.get("scenario").asText()).isEqualTo(RecordedRuns.NAME);
    assertThat(root.get("simulated").asBoolean()).isTrue();
    JsonNode off = root.at("/runs/0");
    assertThat(off.fieldNames())
        .toIterable()
        .contains(
            "exempt_late_failures",
            "max_shed_latency_ms",
            "max_staleness_ms",
            "advertised_capacity",
            "lost_bookings");
    assertThat(off.get("pre_trigger").fieldNames())
        .toIterable()
        .contains(
            "goodput", "hit_ratio", "store_utilization", "p99_latency_ms", "cpu_us_per_request");
    assertThat(
            List.of(
                "/controls",
                "/verdict",
                "/recovery_seconds",
                "/request_count",
                "/lost_requests",
                "/late_failures",
                "/max_amplification",
                "/pre_trigger/request_rate",
                "/final/goodput",
                "/final/store_utilization",
                "/promises/no_double_sale",
                "/promises/shed_latency"))
        .map(pointer -> off.at(pointer).asText())
        .containsExactly(
            "off",
            "collapsed",
            "null",
            "2000",
            "1000",
            "1000",
            "0.1",
            "100.0",
            "0.0",
            "1.0",
            "pass",
            "fail");
    assertThat(root.at("/runs/1/recovery_seconds").asText()).isEqualTo("0.0");
  }

  @Test
  void writesOneTimelineRowForEachSecond() throws IOException {
    publishCollapseAndRecovery();
    List<String> lines = Files.readAllLines(directory.resolve("off/timeline.csv"));
    assertThat(lines).hasSize(1 + RecordedRuns.SECOND_COUNT);
    assertThat(lines.get(0)).startsWith("time_seconds,request_rate,goodput,");
    assertThat(lines.get(10)).startsWith("9,100.0,1.0,");
    assertThat(lines.get(11)).startsWith("10,100.0,0.0,").endsWith(",true");
  }

  @Test
  void writesWellFormedJunitXmlThatAgreesWithExitStatus() throws Exception {
    RecordedRuns.writeRun(directory, "off", Behavior.COLLAPSE, null);
    RecordedRuns.writeRun(directory, "on", Behavior.LOST_BOOKING_AND_UNPLANNED_DEATH, null);
    ResultCommands.checkDirectories(List.of(directory), directory, out);
    Document xml =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("junit.xml").toFile());
    XPath path = XPathFactory.newDefaultInstance().newXPath();
    assertThat(path.evaluate("//testsuite[1]/@name", xml)).startsWith("</script><img");
    assertThat(path.evaluate("count(//testsuite[1]//failure | //testsuite[1]//error)", xml))
        .isEqualTo("0");
    assertThat(path.evaluate("//testsuite[2]/testcase[failure]/@name", xml))
        .isEqualTo("durability");
    assertThat(path.evaluate("//testsuite[2]/testcase[@name='verdict']/error", xml))
        .contains("died unplanned");
  }

  @Test
  void recomputesTheSameResultFromTheOutputDirectory(@TempDir Path checked) throws IOException {
    publishCollapseAndRecovery();
    ResultCommands.checkDirectories(List.of(directory), checked, out);
    assertThat(checked.resolve("result.json"))
        .hasSameTextualContentAs(directory.resolve("result.json"));
  }

  @Test
  void labelsComparedRunsByDirectory() throws IOException {
    RecordedRuns.writeRun(directory.resolve("before"), "on", Behavior.COLLAPSE, null);
    RecordedRuns.writeRun(directory.resolve("after"), "on", Behavior.HEALTHY, null);
    ResultCommands.compareDirectories(
        List.of(directory.resolve("before"), directory.resolve("after")), () -> directory, out);
    assertThat(readResult(directory).get("runs"))
        .map(run -> run.get("label").asText() + " " + run.get("verdict").asText())
        .containsExactly("before: on collapsed", "after: on recovered");
  }

  @Test
  void reportShowsNoLossFigureForARunWhoseHistoryIsMissing() throws IOException {
    Files.delete(
        RecordedRuns.writeRun(directory, "on", Behavior.COLLAPSE, null)
            .resolve("riders-0.history"));

    assertThat(ResultCommands.compareDirectories(List.of(directory), () -> directory, out))
        .isEqualTo(3);
    assertThat(directory.resolve("report.html"))
        .content(StandardCharsets.UTF_8)
        .contains("{\"label\":\"lost requests\",\"value\":\"-\"}")
        .doesNotContain("Lost requests by shard");
  }

  @Test
  void refusesDirectoryWithoutRun() {
    assertThatThrownBy(() -> ResultCommands.checkDirectories(List.of(directory), null, out))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining(directory + " holds no run");
  }

  /** The checker depends on no other module, so it has its own list of metric names. */
  @ParameterizedTest
  @EnumSource
  void readsOnlyMetricsThatNodesRecord(SampledMetric metric) {
    assertThat(Metric.valueOf(metric.name()).getKind() == Metric.Kind.COUNTER)
        .isEqualTo(metric.isCounter());
  }

  private void publishCollapseAndRecovery() throws IOException {
    List<Path> runs =
        List.of(
            RecordedRuns.writeRun(directory, "off", Behavior.COLLAPSE, Verdict.COLLAPSED),
            RecordedRuns.writeRun(directory, "on", Behavior.HEALTHY, Verdict.RECOVERED));
    assertThat(ResultCommands.publishRuns(runs, directory, out)).isZero();
  }

  private static JsonNode readResult(Path outputDirectory) throws IOException {
    return new ObjectMapper().readTree(outputDirectory.resolve("result.json").toFile());
  }
}
