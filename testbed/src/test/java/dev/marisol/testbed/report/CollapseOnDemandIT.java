package dev.marisol.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.up.ControlClient;
import java.nio.file.Path;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Operates a real chain from a real browser. It leaves screenshots in target/screenshots. */
@Timeout(300)
class CollapseOnDemandIT {
  private static final Path SCREENSHOTS = Path.of("target", "screenshots");

  /** The page's status covers the two seconds before the last, so this is all after the fault. */
  private static final long COLLAPSE_MILLIS = 8000;

  @TempDir Path directory;

  @Test
  void collapsesAndRescuesAChainFromTheLivePage() throws Exception {
    Path chain = directory.resolve("chain");
    try (BrowserTab tab = new BrowserTab(directory);
        MarisolProcess up =
            new MarisolProcess(
                directory,
                "up",
                "--load=50%",
                "--scale=0.04",
                "--set=topology={gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}",
                "--output=" + chain)) {
      up.waitForOutput("operate");
      String publicUrl =
          JsonFiles.readFile(chain.resolve(ClusterFile.FILE_NAME), ClusterFile.class).pageUrl();
      String status = new ControlClient(chain).getStatus();
      String ownerUrl = StringUtils.substringAfter(status, "live page: ").strip();
      assertThat(status).contains("load: 900 requests/s");
      assertThat(ownerUrl).startsWith(publicUrl + "#token=");

      tab.openUrl(publicUrl);
      tab.waitForText("#panel", "read-only");
      assertThat(tab.evaluate("document.documentElement.outerHTML"))
          .doesNotContain(StringUtils.substringAfter(ownerUrl, "#token="));

      tab.openUrl(ownerUrl);
      tab.waitForText("#load .state", "^900 of");
      assertThat(tab.evaluate("location.href")).isEqualTo(publicUrl);
      setLoad(tab, "100000", "RATE must be from 0 to 9000 requests/s");
      setLoad(tab, "80%", "the load is now 1,440 requests/s");
      tab.waitForText("#cards", "riders' requests1,[345]\\d\\d");
      tab.waitForText("h1", "^servingThe built-in load gets every answer in time");
      tab.saveScreenshot(SCREENSHOTS.resolve("live-serving.png"));

      collapseChain(tab);
      tab.saveScreenshot(SCREENSHOTS.resolve("live-collapsed.png"));

      tab.clickElement("#controls [value=on]");
      tab.waitForText("h1", "^servingThe built-in load gets every answer in time");
      tab.setValue("#scale [name=tier]", "booking");
      tab.setValue("#scale [name=count]", "10000000000");
      tab.clickElement("#scale button");
      tab.waitForText("#outcome", "the request is invalid: .*10000000000");
      tab.setValue("#scale [name=count]", "3");
      tab.clickElement("#scale button");
      tab.waitForText("#outcome", "the booking tier now has .*booking-2");
      tab.waitForText("#scale .state", "3 booking");
      tab.saveScreenshot(SCREENSHOTS.resolve("live-rescued.png"));

      tab.evaluate("plots[0].setSelect({left: 10, width: 100})");
      tab.waitForText("#zoom:not([hidden])", "The charts show only \\d+ to \\d+ s");
      tab.saveScreenshot(SCREENSHOTS.resolve("live-zoomed.png"));

      tab.clickElement("#load [value='0']");
      tab.waitForText("h1", "^idle");
      up.getHandle().destroy();
      assertThat(up.waitForExit()).isZero();
      tab.waitForText("h1", "^unknownmarisol up does not answer");
      assertThat(tab.getExceptions()).isEmpty();
    }
  }

  private static void setLoad(BrowserTab tab, String rate, String expectedOutcome)
      throws Exception {
    tab.setValue("#load [name=rate]", rate);
    tab.clickElement("#load button");
    tab.waitForText("#outcome", expectedOutcome);
  }

  private static void collapseChain(BrowserTab tab) throws Exception {
    tab.clickElement("#controls [value=off]");
    tab.waitForText("#outcome", "controls are now off");
    tab.doubleClickElement("#fault button");
    tab.waitForText("#outcome", "slowdown applied to store-0-0");
    tab.waitForText("h1", "Active faults: slowdown");
    tab.waitForText("h1", "No fault is active");
    assertThat(tab.readText("#bands")).containsOnlyOnce("slowdown");
    Thread.sleep(COLLAPSE_MILLIS);
    assertThat(tab.readText("h1"))
        .containsPattern(
            "^failingThe built-in load loses ([5-9]\\d|100)\\.\\d+% .* No fault is active");
    assertThat(tab.evaluate("document.title")).startsWith("FAILING");
  }
}
