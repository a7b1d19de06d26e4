package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeveralHostsTest {
  private static final int REPLICA = 4;

  @TempDir private Path directory;
  private RunBuilder run;

  @BeforeEach
  void createRun() {
    run = new RunBuilder(directory);
  }

  /** The replica got 1,000 queries/s on host 1, for 200 requests/s, before it moved to host 0. */
  @Test
  void countsTheQueriesOfAReplicaBeforeItsRepair() throws IOException {
    run.hostCount = 2;
    run.isStoreSilent = timeMillis -> timeMillis < 20_000;
    run.addEvent(new Event.HostLost(15 * SECOND, 1, List.of(REPLICA)));
    run.addEvent(new Event.ReplicaMoved(20 * SECOND, REPLICA, 256));
    for (long millis = 0; millis < 15_000; millis += 400) {
      long timeNanos = millis * MILLISECOND;
      run.addEvent(
          new Event.SampleCopied(
              timeNanos,
              1,
              new Event.NodeSample(timeNanos, REPLICA, 0, new long[] {millis, 0, 1})));
    }

    RunResult result = run.checkRun();

    assertThat(result.amplification().perRequest()).isBetween(4.9, 5.1);
    assertThat(result.getPromise(Promise.AMPLIFICATION).status()).isEqualTo(PromiseStatus.FAIL);
  }

  @Test
  void takesOutagesFromTheSideOfTheGenerators() throws IOException {
    run.hostCount = 2;
    run.writeFiles();
    Files.delete(directory.resolve("events-0.jsonl"));
    Path cutOff = Files.createDirectory(directory.resolve("cut-off"));
    for (int host = 0; host < 2; host++) {
      try (EventLogWriter log =
          new EventLogWriter(host == 0 ? cutOff : directory, host, run.createDescription())) {
        log.writeEvent(new Event.HostLost(15 * SECOND, 1 - host, List.of()));
        log.writeEvent(new Event.RunEnded(40 * SECOND));
      }
    }

    assertThat(RunChecker.checkRun(List.of(cutOff, directory)).faults())
        .extracting(Fault::getLabel)
        .containsExactly("kill host-0");
  }

  @Test
  void namesEachResourceThatWasFullBeforeTheTrigger() {
    run.readOutcomes = arrivalMillis -> arrivalMillis < 5000 ? Outcome.SHED : Outcome.AVAILABILITY;
    run.storeUtilization = 1;
    run.secondShardIdle = true;
    run.addRequest(3000).addRead(3400, 3410, Outcome.AVAILABILITY, 0);
    for (long time = SECOND; time <= 10 * SECOND; time += SECOND) {
      run.addEvent(new Event.HostSample(time, 0.95, 1L << 30));
      run.addEvent(new Event.NetworkSample(time, Map.of("eth0", 30_000L, "lo", 5L), 900, 100));
    }

    assertThat(run.checkRun().invalidReasons())
        .last()
        .asString()
        .endsWith(
            "under 99%, limited by the CPU of host 0 (95% busy), and the network of host 0 (10% of"
                + " its TCP segments were retransmitted, at 30,000 packets/s), and the capacity of"
                + " store-0 (100% busy), and the speed of generator-0 on host 0 (400.0 ms behind)");
  }

  @Test
  void namesNoResourceThatHadRoom() {
    run.readOutcomes = arrivalMillis -> arrivalMillis < 5000 ? Outcome.SHED : Outcome.AVAILABILITY;
    run.addRequest(20_000).addRead(20_400, 20_410, Outcome.AVAILABILITY, 0);
    for (long time = SECOND; time <= 10 * SECOND; time += SECOND) {
      run.addEvent(new Event.HostSample(time, 0.8, 1L << 30));
      run.addEvent(new Event.NetworkSample(time, Map.of("eth0", 30_000L), 20_000, 10));
    }

    assertThat(run.checkRun().invalidReasons())
        .last()
        .asString()
        .endsWith("although no CPU, network, tier or generator was full on average");
  }

  @Test
  void rejectsEveryTruncatedSummaryAndSurvivesEveryMutation() throws IOException {
    run.bookingsPerSecond = 2;
    run.readsPerSecond = 20;
    run.storeQueriesPerSecond = timeMillis -> 5;
    run.writeFiles();
    byte[] summary = RunChecker.openShare(directory, directory).getSummaries(0).get(0);
    assertThat(checkSummary(summary).verdict()).isEqualTo(Verdict.RECOVERED);

    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 150; attempt++) {
      assertThat(
              checkSummary(Arrays.copyOf(summary, random.nextInt(summary.length))).invalidReasons())
          .anyMatch(reason -> reason.startsWith("the summary of generator 0 is malformed"));
      byte[] mutated = summary.clone();
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      assertThat(checkSummary(mutated).timeline()).hasSize(40);
    }
  }

  private RunResult checkSummary(byte[] summary) throws IOException {
    return RunChecker.checkRun(directory, fromNanos -> Map.of(0, summary));
  }
}
