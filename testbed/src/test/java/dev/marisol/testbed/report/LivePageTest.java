package dev.marisol.testbed.report;

import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.marisol.checker.events.Event;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LivePageTest {
  @Test
  void showsOnlyTheLastFiveMinutes() throws IOException {
    LivePage page = new LivePage(RecordedRuns.describeRun("on", null));
    page.addEvent(RecordedRuns.createFault());
    page.addEvent(new Event.FaultEnded(12 * SECOND, 0));
    RecordedRuns.emitSamples(1000, page::addEvent);

    JsonNode data = new ObjectMapper().readTree(page.renderData(1000 * SECOND, null));
    assertThat(data.get("headline").asText()).contains("No fault is active");
    assertThat(data.at("/timelines/bands")).isEmpty();
    assertThat(data.at("/timelines/charts/0/series/0/values"))
        .hasSize(300)
        .allMatch(rate -> rate.asDouble() == 100);
  }
}
