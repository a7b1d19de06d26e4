package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NetworkHostGroupTest {
  private static final String LOOPBACK = "127.0.0.1";
  private static final String TOKEN = "0123456789abcdef";
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private PortLease ports;
  private final List<Host> hosts = new ArrayList<>();
  private final List<String> lostNames = new CopyOnWriteArrayList<>();
  private int basePort;

  private record Host(NettyEventLoop loop, NetworkHostGroup group) {
    <T> CompletableFuture<T> runOnLoop(Function<NetworkHostGroup, CompletableFuture<T>> operation) {
      return CompletableFuture.completedFuture(group).thenComposeAsync(operation, loop::execute);
    }

    CompletableFuture<Long> agreeOnMaximum(long value) {
      return runOnLoop(unused -> group.agreeOnMaximum("key", value));
    }
  }

  @BeforeEach
  void acquirePorts() throws IOException {
    ports = new PortLease();
    basePort = ports.acquirePorts(3);
  }

  @AfterEach
  void closeHosts() throws IOException {
    hosts.forEach(host -> host.loop().close());
    ports.close();
  }

  @Test
  void waitsForSlowHostPastTheTimeoutAndGivesAllTheSameValue() throws Exception {
    joinHosts(Duration.ofSeconds(30), TOKEN, TOKEN, TOKEN);
    CompletableFuture<Long> first = hosts.get(0).agreeOnMaximum(5);
    CompletableFuture<Long> second = hosts.get(1).agreeOnMaximum(-1);
    Thread.sleep(SILENCE_TIMEOUT.toMillis() + 500);
    assertThat(first).isNotDone();

    CompletableFuture<Long> third = hosts.get(2).agreeOnMaximum(9);

    assertThat(List.of(first.get(), second.get(), third.get())).containsOnly(9L);
    assertThat(lostNames).isEmpty();
  }

  @Test
  void continuesWithoutLostHost() throws Exception {
    joinHosts(Duration.ofSeconds(30), TOKEN, TOKEN, TOKEN);
    hosts.remove(2).loop().close();

    CompletableFuture<Long> first = hosts.get(0).agreeOnMaximum(5);
    CompletableFuture<Long> second = hosts.get(1).agreeOnMaximum(7);

    assertThat(List.of(first.get(), second.get())).containsOnly(7L);
    assertThat(lostNames).containsExactly("host 2 (127.0.0.1)", "host 2 (127.0.0.1)");
  }

  @Test
  void continuesWithoutHostWhoseCommandWasRestarted() throws Exception {
    joinHosts(Duration.ofSeconds(30), TOKEN, TOKEN);
    Thread.sleep(SILENCE_TIMEOUT.toMillis()); // Until no join is being resent.
    hosts.remove(1).loop().close();
    addHost(2, Duration.ofSeconds(1), TOKEN);
    CompletableFuture<Void> secondJoin = hosts.get(1).runOnLoop(NetworkHostGroup::joinHosts);

    assertThat(hosts.get(0).agreeOnMaximum(5).get(20, SECONDS)).isEqualTo(5);
    assertThat(lostNames).contains("host 1 (127.0.0.1)");
    assertThatThrownBy(() -> secondJoin.get(20, SECONDS)).hasMessageContaining("did not join");
  }

  @Test
  void refusesToStartWithHostThatHasAnotherToken() {
    assertThatThrownBy(() -> joinHosts(Duration.ofSeconds(1), TOKEN, TOKEN + "0"))
        .hasMessageContaining("did not join");
  }

  @Test
  void keepsHostThatJoinsLaterThanTheSilenceTimeout() throws Exception {
    createHosts(Duration.ofSeconds(30), TOKEN, TOKEN);
    CompletableFuture<Void> firstJoin = hosts.get(0).runOnLoop(NetworkHostGroup::joinHosts);
    Thread.sleep(SILENCE_TIMEOUT.toMillis() + 500);
    CompletableFuture.allOf(firstJoin, hosts.get(1).runOnLoop(NetworkHostGroup::joinHosts))
        .get(40, SECONDS);
    Thread.sleep(600);

    CompletableFuture<Long> first = hosts.get(0).agreeOnMaximum(5);
    CompletableFuture<Long> second = hosts.get(1).agreeOnMaximum(7);

    assertThat(List.of(first.get(), second.get())).containsOnly(7L);
    assertThat(lostNames).isEmpty();
  }

  private void createHosts(Duration joinTimeout, String... tokens) {
    for (String token : tokens) {
      addHost(tokens.length, joinTimeout, token);
    }
  }

  private void addHost(int hostCount, Duration joinTimeout, String token) {
    List<String> names = Collections.nCopies(hostCount, LOOPBACK);
    var timeouts = new NetworkHostGroup.Timeouts(joinTimeout, SILENCE_TIMEOUT);
    NettyEventLoop loop = NettyEventLoop.start("host-" + hosts.size(), PollSchedule.IMMEDIATE);
    HostList list = new HostList(names, hosts.size(), 1, basePort, LOOPBACK, token);
    hosts.add(
        new Host(
            loop,
            new NetworkHostGroup(
                loop, list, token, (name, reason) -> lostNames.add(name), timeouts)));
  }

  private void joinHosts(Duration joinTimeout, String... tokens) throws Exception {
    createHosts(joinTimeout, tokens);
    for (var join :
        hosts.stream().map(host -> host.runOnLoop(NetworkHostGroup::joinHosts)).toList()) {
      join.get(40, SECONDS);
    }
  }
}
