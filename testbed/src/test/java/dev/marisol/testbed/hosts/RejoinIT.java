package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.HostNoise;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three commands on loopback, of which one is killed under load and started again. */
@Timeout(900)
class RejoinIT {
  private static final int HOST_COUNT = 3;
  private static final int CHAIN_PROCESS_COUNT = 7;

  /** Host 2 has cache-0 and store-0-1. */
  private static final String SCENARIO =
      """
      duration: 1s
      recovery_window: 4s
      topology: {gateways: 1, booking_nodes: 1, cache_nodes: 2, store_shards: 1}
      inventory: {trains: 10, days: 120}
      workload: {riders: 10000, rate: 100, booking_share: 0.2}
      rider: {timeout: 2s}
      store: {capacity: 500}
      faults:
        - {at: 3s, type: external, target: host-2, duration: 2s}
      """;

  @TempDir private Path directory;
  private final List<MarisolProcess> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() {
    processes.forEach(MarisolProcess::close);
  }

  @Test
  void givesVerdictWhenRunnerIsKilledAndRejoins() throws Exception {
    Files.writeString(directory.resolve("rejoin.yaml"), SCENARIO);
    List<Path> shares = runWithRejoin(directory.resolve("shares"), Duration.ZERO);
    HostNoise.removeHostSamples(shares);

    RunResult result = RunChecker.checkRun(shares);

    assertThat(result.safety().acknowledgedBookings()).isPositive();
    assertThat(List.of(Promise.DURABILITY, Promise.NO_DOUBLE_SALE, Promise.STALENESS))
        .map(promise -> result.getPromise(promise).status())
        .containsOnly(PromiseStatus.PASS);
    assertThat(result.verdict()).as("%s", result.invalidReasons()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.faults())
        .extracting(Fault::getLabel)
        .containsExactlyInAnyOrder("external host-2", "restart host-2");
    assertThat(result.faults()).noneMatch(Fault::damagedDisk);
    // The generator host has copies of the lost replica's counts.
    Files.delete(shares.get(2).resolve("events-2.jsonl"));
    assertThat(RunChecker.checkRun(shares).getPromise(Promise.AMPLIFICATION).status())
        .isEqualTo(PromiseStatus.PASS);
  }

  /** The disk fault is due, and would have ended, while a replica of its shard is down. */
  @Test
  void startsDelayedDiskFaultOnceTheHostHasRejoined() throws Exception {
    Files.writeString(
        directory.resolve("rejoin.yaml"),
        SCENARIO + "  - {at: 5s, type: restart, target: store-0-0, disk: empty, duration: 1ms}\n");
    List<Path> shares = runWithRejoin(directory.resolve("shares"), Duration.ofSeconds(3));
    HostNoise.removeHostSamples(shares);

    RunResult result = RunChecker.checkRun(shares);

    assertThat(result.invalidReasons()).noneMatch(reason -> reason.contains("faults started"));
    assertThat(result.faults()).anyMatch(Fault::damagedDisk);
    assertThat(result.getPromise(Promise.DURABILITY).status()).isEqualTo(PromiseStatus.PASS);
  }

  private List<Path> runWithRejoin(Path output, Duration downtime) throws Exception {
    try (PortLease ports = new PortLease()) {
      int basePort = ports.acquirePorts(HOST_COUNT + 3 * CHAIN_PROCESS_COUNT);
      MarisolProcess first = startHost(output, 0, basePort);
      MarisolProcess second = startHost(output, 1, basePort);
      try (MarisolProcess killed = startHost(output, 2, basePort)) {
        killed.waitForOutput("external host-2");
        List<ProcessHandle> children = killed.getHandle().children().toList();
        killed.getHandle().destroyForcibly();
        children.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(downtime.toMillis());
      MarisolProcess restarted = startHost(output, 2, basePort);
      for (MarisolProcess host : List.of(restarted, first, second)) {
        assertThat(host.waitForExit()).as(host.readOutput()).isEqualTo(first.waitForExit());
      }
      assertThat(first.waitForExit())
          .isEqualTo(
              CheckedShares.assertReportEqualsCheck(
                  output.resolve("0"),
                  IntStream.range(0, HOST_COUNT)
                      .mapToObj(index -> output.resolve("" + index))
                      .toList()));
      assertThat(restarted.readOutput()).contains("rejoining the run");
    }
    return IntStream.range(0, HOST_COUNT).mapToObj(index -> output.resolve(index + "/on")).toList();
  }

  private MarisolProcess startHost(Path output, int hostIndex, int basePort) throws IOException {
    MarisolProcess process =
        MarisolProcess.startHost(
            directory,
            hostIndex,
            basePort,
            "run",
            directory.resolve("rejoin.yaml").toString(),
            "--controls=on",
            "--generator-hosts=1",
            "--output=" + output.resolve("" + hostIndex));
    processes.add(process);
    return process;
  }
}
