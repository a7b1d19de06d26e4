package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Drops the packets between two processes, each in a network namespace that ends with it. TCP alone
 * would keep their connection for about 15 minutes.
 */
class PartitionIT {
  private static final List<String> ADDRESSES = List.of("192.0.2.1", "192.0.2.2");

  private final List<Process> processes = new ArrayList<>();

  /**
   * Calls the other host over the transport of the nodes, and prints each change of the outcome.
   */
  static final class ProbeMain {
    private final NettyEventLoop loop = NettyEventLoop.start("probe", PollSchedule.IMMEDIATE);
    private String lastOutcome = "";

    public static void main(String[] arguments) throws IOException {
      ProbeMain probe = new ProbeMain();
      HostList hosts =
          HostList.parseEntries(
              ADDRESSES, Integer.parseInt(arguments[0]), 1, 10000, "0.0.0.0", "0123456789abcdef");
      HostLinks<String> links =
          new HostLinks<>(probe.loop, hosts, "probe", String.class, text -> {});
      probe.loop.execute(
          () -> {
            links.serveRequests(CompletableFuture::completedFuture);
            probe.sendCalls(links);
          });
      System.in.readAllBytes();
      Runtime.getRuntime().halt(0);
    }

    private void sendCalls(HostLinks<String> links) {
      var unused =
          links
              .callHost(links.listOtherHosts().get(0), "connected", Duration.ofHours(1))
              .thenAccept(reply -> printChange(reply.orElse("disconnected")));
      loop.schedule(MILLISECONDS.toNanos(20), () -> sendCalls(links));
    }

    private void printChange(String outcome) {
      if (!outcome.equals(lastOutcome)) {
        lastOutcome = outcome;
        System.out.println(outcome);
      }
    }
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void resetsConnectionDuringPartitionAndReconnectsAfterIt() throws Exception {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || runShell("", "unshare -rn ip link add name first type veth peer name second") == 0,
        "network namespaces, veth and ip are available");
    Process first = startProbe("unshare -rn", 0);
    Process second =
        startProbe("nsenter --preserve-credentials -U -t " + first.pid() + " unshare -n", 1);
    runIn(first, "ip link add name wire type veth peer name wire netns " + second.pid());
    for (int index = 0; index < ADDRESSES.size(); index++) {
      runIn(
          processes.get(index),
          "ip address add " + ADDRESSES.get(index) + "/30 dev wire && ip link set dev wire up");
    }
    expectOutcome("connected");

    // Frames for an unknown hardware address are dropped without an error to their sender.
    runIn(first, "ip neighbor replace " + ADDRESSES.get(1) + " lladdr 02:00:00:00:00:01 dev wire");
    expectOutcome("disconnected");
    runIn(first, "ip neighbor delete " + ADDRESSES.get(1) + " dev wire");

    expectOutcome("connected");
  }

  private Process startProbe(String prefix, int hostIndex) throws IOException {
    List<String> command = new ArrayList<>(List.of(prefix.split(" ", -1)));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            ProbeMain.class.getName(),
            "" + hostIndex));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    processes.add(process);
    assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("disconnected");
    return process;
  }

  private void expectOutcome(String expected) throws IOException {
    for (Process process : processes) {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo(expected);
    }
  }

  private static void runIn(Process process, String script) throws Exception {
    assertThat(runShell("nsenter --preserve-credentials -U -n -t " + process.pid(), script))
        .as(script)
        .isZero();
  }

  private static int runShell(String prefix, String script) throws Exception {
    return new ProcessBuilder(
            "sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + prefix + " sh -c \"$0\"", script)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }
}
