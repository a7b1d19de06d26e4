package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.MarisolProcess;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.hosts.LoopbackSessions.Host;
import dev.marisol.testbed.load.LoadCounts;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Twenty hosts, so that the tree has two levels: host 18 is its root, and 19 and 0 have children.
 */
@Timeout(120)
@Tag("slow")
class HostSessionTest {
  @Test
  void agreesAndSharesProgressAfterTheRootAndAnInnerHostAreLost() throws Exception {
    try (LoopbackSessions sessions = new LoopbackSessions(18, 2)) {
      List.of(sessions.hosts.get(18), sessions.hosts.get(0)).forEach(sessions::stopHost);
      HostProgress progress = new HostProgress(1, LoadCounts.NONE, LoadCounts.NONE, 5, 0, 0);
      sessions.hosts.forEach(host -> host.group().shareProgress(progress));

      assertThat(
              sessions.callOnHosts(host -> host.group().agreeOnMaximum("key", -host.index()).get()))
          .containsOnly(-1L);

      for (Host host : sessions.hosts) {
        assertThat(host.events())
            .map(event -> ((Event.HostLost) event).host())
            .containsExactlyInAnyOrder(0, 18);
        assertThat(host.group().listOtherProgress()).filteredOn(progress::equals).hasSize(17);
      }
    }
  }

  @Test
  void copiesSamplesOfALeafToTheFirstGeneratorHost() throws Exception {
    try (LoopbackSessions sessions = new LoopbackSessions(18, 2)) {
      Host leaf = sessions.hosts.get(17);
      List<Event> rootEvents = sessions.hosts.get(18).events();
      sessions.loop.runAndWait(() -> leaf.group().copySamples(0));

      MarisolProcess.waitUntil(
          "a copy",
          () -> {
            long[] values = new long[Metric.values().length];
            sessions.loop.runAndWait(
                () ->
                    leaf.recorder()
                        .recordSample(new LatestSamples.Sample(17, 1, System.nanoTime(), values)));
            return !rootEvents.isEmpty();
          });

      assertThat(rootEvents.get(0))
          .isInstanceOf(Event.SampleCopied.class)
          .hasFieldOrPropertyWithValue("host", 17);
    }
  }

  @Test
  void givesEveryHostTheStatusOfTheNextReporterWhenTheFirstIsLostWhileItReports() throws Exception {
    try (LoopbackSessions sessions = new LoopbackSessions(18, 2)) {
      Host first = sessions.hosts.get(18);
      CountDownLatch reporting = new CountDownLatch(1);
      CountDownLatch stopped = new CountDownLatch(1);
      var unused =
          sessions.submitTask(
              first,
              host ->
                  host.session()
                      .agreeOnReport(
                          () -> {
                            reporting.countDown();
                            Failable.run(stopped::await);
                            return 0;
                          }));
      List<Future<HostSession.Report>> reports =
          sessions.hosts.stream()
              .filter(host -> host.index() != first.index())
              .map(host -> sessions.submitTask(host, own -> own.session().agreeOnReport(() -> 1)))
              .toList();

      reporting.await();
      sessions.stopHost(first);

      assertThat(reports).map(Future::get).containsOnly(new HostSession.Report(19, 1));
    }
  }
}
