package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.events.Event;
import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.testbed.phase.RunRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("slow")
class NetworkHostGroupTest {
  private static final String LOOPBACK = "127.0.0.1";
  private static final String TOKEN = "0123456789abcdef";
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

  private final List<Host> hosts = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private PortLease ports;
  private int basePort;

  /** One runner of a command with two runs. Node N is on host N. */
  private final class Host implements AutoCloseable {
    final NettyEventLoop loop = NettyEventLoop.start("runner", PollSchedule.IMMEDIATE);
    final List<Event> events = new CopyOnWriteArrayList<>();
    final RunRecorder recorder = new RunRecorder(loop, events::add);
    final HostSession session;
    NetworkHostGroup group;
    CompletableFuture<Void> earlyLoss;
    int runIndex;

    Host(int index, int hostCount, String token, Duration joinTimeout) {
      HostList list =
          HostList.parseEntries(
              Collections.nCopies(hostCount, LOOPBACK), index, 1, basePort, LOOPBACK, token);
      session = new HostSession(list, List.of("off", "on"), joinTimeout);
      hosts.add(this);
    }

    Host joinFirstRun() throws Exception {
      runIndex = session.findFirstRun();
      session.joinRun();
      group = new NetworkHostGroup(session, loop, recorder, List.of(0, 1, 2));
      earlyLoss = group.monitorHosts(SILENCE_TIMEOUT, true);
      return this;
    }

    void startMeasuring(long originNanos) {
      loop.runAndWait(() -> recorder.startRecording(group.findOriginNanos().orElse(originNanos)));
    }

    @Override
    public void close() {
      hosts.remove(this);
      Optional.ofNullable(group).ifPresent(NetworkHostGroup::close);
      session.close();
      loop.close();
    }
  }

  @BeforeEach
  void acquirePorts() throws IOException {
    ports = new PortLease();
    basePort = ports.acquirePorts(3);
  }

  @AfterEach
  void closeHosts() throws IOException {
    executor.shutdownNow();
    List.copyOf(hosts).forEach(Host::close);
    ports.close();
  }

  @Test
  void waitsForSlowHostPastTheTimeoutAndGivesAllTheSameValue() throws Exception {
    startRun(3);
    CompletableFuture<Long> first = propose(0, "key", 5);
    CompletableFuture<Long> second = propose(1, "key", -1);
    Thread.sleep(SILENCE_TIMEOUT.toMillis() + 500);
    assertThat(first).isNotDone();

    CompletableFuture<Long> third = propose(2, "key", 9);

    assertThat(List.of(first.get(), second.get(), third.get())).containsOnly(9L);
    assertThat(hosts).allMatch(host -> host.events.isEmpty());
  }

  @Test
  void continuesWithoutLostHostAndAdmitsItToTheNextRun() throws Exception {
    startRun(3);
    long firstRunId = hosts.get(0).session.getRunId();
    hosts.get(2).close();

    CompletableFuture<Long> first = propose(0, "key", 5);
    CompletableFuture<Long> second = propose(1, "key", 7);

    assertThat(List.of(first.get(), second.get())).containsOnly(7L);
    List<Future<?>> joins = new ArrayList<>();
    for (Host host : hosts) {
      assertThat(host.events).singleElement().hasFieldOrPropertyWithValue("nodes", List.of(2));
      host.session.finishRun();
      joins.add(
          executor.submit(
              () -> {
                host.session.joinRun();
                return host;
              }));
    }
    Host replacement = new Host(2, 3, TOKEN, JOIN_TIMEOUT).joinFirstRun();
    assertThat(replacement.runIndex).isEqualTo(1);
    assertThat(replacement.group.findOriginNanos()).isEmpty();
    assertThat(joins).allSatisfy(Future::get);
    assertThat(hosts)
        .map(host -> host.session.getRunId())
        .containsOnly(replacement.session.getRunId())
        .doesNotContain(firstRunId);
  }

  @Test
  void givesRestartedHostTimeZeroAndEarlierDecisionsAndThenWaitsForIt() throws Exception {
    long originNanos = startRun(2);
    CompletableFuture<Long> earlier = propose(0, "earlier", 5);
    assertThat(List.of(propose(1, "earlier", 8).get(), earlier.get())).containsOnly(8L);
    hosts.get(1).close();

    Host restarted = new Host(1, 2, TOKEN, JOIN_TIMEOUT).joinFirstRun();

    assertThat(restarted.session.getRunId())
        .isPositive()
        .isEqualTo(hosts.get(0).session.getRunId());
    assertThat(propose(0, "meanwhile", 5).get()).isEqualTo(5);
    assertThat(restarted.group.findOriginNanos().orElseThrow() - originNanos)
        .isBetween(0L, SECONDS.toNanos(2));
    restarted.startMeasuring(0);
    assertThat(propose(1, "earlier", 99).get()).isEqualTo(8);
    assertThat(propose(1, "meanwhile", 99).get()).isEqualTo(5);
    while (hosts.get(0).events.size() < 2) {
      Thread.sleep(10);
    }
    CompletableFuture<Long> later = propose(0, "later", 5);
    assertThat(List.of(propose(1, "later", 99).get(), later.get())).containsOnly(99L);
    assertThat(hosts.get(0).events.get(0)).isInstanceOf(Event.HostLost.class);
    assertThat(hosts.get(0).events.get(1)).hasFieldOrPropertyWithValue("restarted", true);
    CompletableFuture<Duration> outage = restarted.group.agreeOnLastOutage("outage");
    assertThat(hosts.get(0).group.agreeOnLastOutage("outage").get())
        .isEqualTo(outage.get())
        .isCloseTo(
            Duration.ofNanos(hosts.get(0).events.get(1).timeNanos()), Duration.ofMillis(100));
  }

  @Test
  void failsRunThatLosesHostBeforeTimeZero() throws Exception {
    joinHosts(JOIN_TIMEOUT, TOKEN, TOKEN);
    hosts.get(1).close();

    assertThatThrownBy(hosts.get(0).earlyLoss::get)
        .hasMessageContaining("host 1 (127.0.0.1) was lost during start-up");
  }

  @Test
  void refusesToStartWithHostThatHasAnotherToken() {
    assertThatThrownBy(() -> joinHosts(Duration.ofSeconds(1), TOKEN, TOKEN + "0"))
        .hasMessageContaining("host 1 (127.0.0.1) did not join");
  }

  @Test
  void keepsHostThatJoinsLaterThanTheSilenceTimeout() throws Exception {
    Future<Host> firstJoin = executor.submit(new Host(0, 2, TOKEN, JOIN_TIMEOUT)::joinFirstRun);
    Thread.sleep(SILENCE_TIMEOUT.toMillis() + 500);
    new Host(1, 2, TOKEN, JOIN_TIMEOUT).joinFirstRun();
    firstJoin.get();
    Thread.sleep(600);

    CompletableFuture<Long> first = propose(0, "key", 5);

    assertThat(List.of(propose(1, "key", 7).get(), first.get())).containsOnly(7L);
    assertThat(hosts).noneMatch(host -> host.earlyLoss.isDone());
  }

  private CompletableFuture<Long> propose(int hostIndex, String key, long value) {
    return hosts.get(hostIndex).group.agreeOnMaximum(key, value);
  }

  /** Returns time zero. */
  private long startRun(int hostCount) throws Exception {
    joinHosts(JOIN_TIMEOUT, Collections.nCopies(hostCount, TOKEN).toArray(String[]::new));
    long originNanos = System.nanoTime() - SECONDS.toNanos(10);
    hosts.forEach(host -> host.startMeasuring(originNanos));
    return originNanos;
  }

  private void joinHosts(Duration joinTimeout, String... tokens) throws Exception {
    List<Future<Host>> joins = new ArrayList<>();
    for (String token : tokens) {
      joins.add(
          executor.submit(new Host(joins.size(), tokens.length, token, joinTimeout)::joinFirstRun));
    }
    for (Future<Host> join : joins) {
      join.get();
    }
  }
}
