package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.SECOND;
import static dev.marisol.checker.result.Promise.AMPLIFICATION;
import static dev.marisol.checker.result.Promise.DURABILITY;
import static dev.marisol.checker.result.Promise.RECOVERY;
import static dev.marisol.checker.result.Promise.SHED_LATENCY;
import static dev.marisol.checker.result.Promise.STALENESS;
import static dev.marisol.checker.result.PromiseStatus.FAIL;
import static dev.marisol.checker.result.PromiseStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ValidityTest extends RunTest {
  @ParameterizedTest
  @CsvSource({"100, RECOVERED", "105, INVALID"})
  void needsNinetyNinePercentGoodputBeforeTrigger(long outageMillis, Verdict expected) {
    run.readOutcomes = time -> time < outageMillis ? Outcome.SHED : Outcome.AVAILABILITY;
    assertThat(run.checkRun().verdict()).isEqualTo(expected);
  }

  @Test
  void rejectsGeneratorThatStalled() {
    run.addRequest(15_000).addRead(15_251, 15_252, Outcome.AVAILABILITY, 0);
    assertInvalid(run.checkRun(), "a generator fell behind by 251.0 ms at 15.000 s");
  }

  @Test
  void namesTheStealTimeDuringALag() {
    run.addRequest(15_000).addRead(15_251, 15_252, Outcome.AVAILABILITY, 0);
    run.addEvent(new Event.StealSample(12 * SECOND, 0.9));
    run.addEvent(new Event.StealSample(16 * SECOND, 0.4));
    assertInvalid(run.checkRun(), "the hypervisor took 40% of the CPU of host 0 then");
  }

  @Test
  void rejectsGeneratorThatOftenLags() {
    for (long time = 15_000; time < 15_100; time++) {
      run.addRequest(time).addRead(time + 51, time + 52, Outcome.AVAILABILITY, 0);
    }
    assertInvalid(run.checkRun(), "100 requests were sent over 50 ms late");
  }

  @Test
  void rejectsLocalSocketError() {
    run.addFailedRead(15_000, 0, Outcome.LOCAL_SOCKET_ERROR);
    assertInvalid(run.checkRun(), "ran out of sockets");
  }

  @ParameterizedTest
  @CsvSource({"4, RECOVERED", "5, INVALID"})
  void rejectsSustainedCpuExhaustion(int busySeconds, Verdict expected) {
    for (int second = -10; second < 40; second++) {
      boolean busy = second < 0 || (second > 20 && second <= 20 + busySeconds);
      run.addEvent(new Event.HostSample(second * SECOND, busy ? 0.99 : 0.5, 1L << 30));
    }
    assertThat(run.checkRun().verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"host-0, RECOVERED", "host-1, INVALID", "host-10, INVALID"})
  void liftsCpuRuleOnlyOnTheHostOfAnExternalFault(String target, Verdict expected) {
    run.addFault(
        new Event.FaultStarted(
            12 * SECOND, 0, FaultType.EXTERNAL, target, List.of(3), List.of(), 1, 0, false),
        22_000);
    for (int second = 0; second < 40; second++) {
      run.addEvent(
          new Event.HostSample(second * SECOND, second > 12 && second <= 23 ? 1 : 0.5, 1L << 30));
    }

    assertThat(run.checkRun().verdict()).isEqualTo(expected);
  }

  @Test
  void judgesLostHostWithoutLogAsKill() {
    run.hostCount = 2;
    run.addEvent(new Event.HostLost(15 * SECOND, 1, List.of(3, 5)));

    RunResult result = run.checkRun();

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.faults()).extracting(Fault::getLabel).containsExactly("kill host-1");
    assertThat(result.trigger().startNanos()).isEqualTo(15 * SECOND);
  }

  @Test
  void rejectsLostHostThatRanGenerator() {
    run.hostCount = 2;
    run.generatorCount = 2;
    run.addEvent(new Event.HostLost(15 * SECOND, 1, List.of(3, 5)));

    assertInvalid(run.checkRun(), "the history of generator 1 is missing");
  }

  @Test
  void judgesRejoinedHostAsRestartAndNeedsItsLastLog() throws IOException {
    run.hostCount = 2;
    run.addFault(createPause(0), 18_000);
    run.addEvent(new Event.HostLost(16 * SECOND, 1, List.of(3, 5)));
    run.addEvent(new Event.HostReturned(22 * SECOND, 1, true, false));
    try (EventLogWriter log = new EventLogWriter(directory, 1, run.createDescription())) {
      log.writeEvent(createPause(0));
      log.writeEvent(new Event.ProcessDied(16 * SECOND, "cache-0", "exit status 137"));
    }
    assertInvalid(run.checkRun(), "events-1.jsonl is truncated");
    try (EventLogWriter log =
        new EventLogWriter(directory, 0, 1, 20 * SECOND, run.createDescription())) {
      log.writeEvent(new Event.RunEnded(40 * SECOND));
    }

    RunResult result = RunChecker.checkRun(List.of(directory));

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.faults())
        .extracting(Fault::getLabel)
        .containsExactly("pause x", "restart host-1");
    assertThat(result.trigger().endNanos()).isEqualTo(22 * SECOND);
  }

  @Test
  void rejectsMemoryExhaustion() {
    run.addEvent(new Event.HostSample(20 * SECOND, 0.5, 1 << 20));
    assertInvalid(run.checkRun(), "host 0 ran out of memory at 20.000 s");
  }

  @Test
  void rejectsUnplannedDeathAndStillReportsSafetyViolation() {
    run.addEvent(new Event.ProcessDied(20 * SECOND, "cache-0", "exit status 137"));
    run.addBooking(15_000, Outcome.BOOKED, 1).addReadBack(NO_SEAT);
    assertInvalid(assertStatus(DURABILITY, FAIL), "cache-0 died unplanned");
  }

  @Test
  void rejectsFaultThatWasNotConfirmedRemoved() {
    run.addEvent(createPause(0));
    run.faultCount = 1;
    assertInvalid(run.checkRun(), "'pause x' was not confirmed removed");
  }

  @Test
  void rejectsFaultThatNeverStarted() {
    run.faultCount = 1;
    assertInvalid(run.checkRun(), "only 0 of 1 faults started");
  }

  @Test
  void rejectsRunThatEndsInsideRecoveryWindow() {
    run.recoveryWindowMillis = 30_000;
    assertInvalid(run.checkRun(), "less than 1 s after the recovery window");
  }

  @ParameterizedTest
  @CsvSource({"5000, after the recovery window", "35000, before the trigger"})
  void rejectsPeriodWithoutRequests(long onlyRequestMillis, String expectedPeriod) {
    run.readsPerSecond = 0;
    run.addAcceptedRead(onlyRequestMillis, 0);
    assertInvalid(run.checkRun(), "no request arrived " + expectedPeriod);
  }

  @ParameterizedTest
  @ValueSource(strings = {"riders-0.history", "events-0.jsonl"})
  void rejectsTruncatedFile(String name) throws IOException {
    run.writeFiles();
    byte[] content = Files.readAllBytes(directory.resolve(name));
    Files.write(directory.resolve(name), Arrays.copyOf(content, content.length - 1));
    assertInvalid(RunChecker.checkRun(List.of(directory)), name);
  }

  @Test
  void rejectsRequestWithNoAttemptAndLeavesSafetyUnknown() {
    run.addSale(14_000, 0);
    run.addRequest(15_000);
    run.addAcceptedRead(16_000, 0, 0, 1);
    RunResult result = assertStatus(STALENESS, UNKNOWN);
    assertInvalid(result, "8002 last attempts for 8003 requests");
    assertThat(result.getPromise(DURABILITY).status()).isEqualTo(UNKNOWN);
  }

  @Test
  void mergesHostsAndRejectsMissingOne() throws IOException {
    List<Path> directories = writeTwoHosts(5);
    RunResult result = RunChecker.checkRun(directories);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.loss().requestCount()).isEqualTo(8001);
    assertThat(result.trigger().endNanos()).isEqualTo(19 * SECOND);
    assertThat(result.faults().get(0).nodes()).containsExactly(0, 1);

    RunResult partial = RunChecker.checkRun(List.of(directory));
    assertInvalid(partial, "only 1 of 2 hosts");
    assertInvalid(partial, "the history of generator 1 is missing");
    assertThatThrownBy(() -> RunChecker.checkRun(List.of(directory, directory)))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("second log of host 0");
  }

  @Test
  void rejectsHostOfAnotherRunWithTheSameDescription() throws IOException {
    run.hostCount = 2;
    run.writeFiles();
    try (EventLogWriter log = new EventLogWriter(directory, 7, 1, 0, run.createDescription())) {
      log.writeEvent(new Event.RunEnded(40 * SECOND));
    }

    assertThatThrownBy(() -> RunChecker.checkRun(List.of(directory)))
        .hasMessageContaining("describe different runs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void opensRunOfRelease(String release) throws IOException {
    RunResult result = RunChecker.checkRun(List.of(Path.of("src/test/resources/run-" + release)));

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.faults()).extracting(Fault::getLabel).containsExactly("partition store");
    assertThat(result.promises().values())
        .extracting(PromiseResult::status)
        .containsOnly(PromiseStatus.PASS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0.1.0 | "run_ended","time_nanos":1    | "run_ended","time_nanos":    | after the run's end
          0.3.0 | "run_ended","time_nanos":13   | "run_ended","time_nanos":11  | after the run's end
          0.2.0 | "fault_ended","time_nanos":2  | "fault_ended","time_nanos":1 | before it starts
          0.3.0 | "fault_ended","time_nanos":2  | "fault_ended","time_nanos":1 | before it starts
          """)
  void rejectsContradictionInLogWithoutChecksums(
      String release, String original, String damaged, String expectedReason) throws IOException {
    assertInvalid(checkEditedRun(release, log -> log.replace(original, damaged)), expectedReason);
  }

  @Test
  void rejectsFallingQueryCountInLogWithoutChecksums() throws IOException {
    RunResult result =
        checkEditedRun(
            "0.3.0",
            log -> {
              List<String> samples =
                  log.lines().filter(line -> line.contains("\"node\":3")).toList();
              String sample = samples.get(samples.size() / 2);
              return log.replace(sample, sample.replaceAll("(?<=[\\[,])[0-9]+(?=[,\\]])", "0"));
            });

    assertInvalid(result, "the query count of store-0-0 falls");
  }

  @Test
  void rejectsSharesOfDifferentFaultsInLogWithoutChecksums() throws IOException {
    RunResult result =
        checkEditedRun(
            "0.3.0",
            log -> log.replaceFirst("(?m)^(.*fault_started.*)PARTITION(.*)$", "$0\n$1PAUSE$2"));

    assertInvalid(result, "hosts disagree on fault 0");
  }

  /** The edited log is what a run with a longer partition writes, so nothing can detect it. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rejectsPlausibleDamageOfLogWithoutChecksums() throws IOException {
    RunResult result =
        checkEditedRun(
            "0.2.0",
            log ->
                log.replace(
                    "\"fault_ended\",\"time_nanos\":25", "\"fault_ended\",\"time_nanos\":27"));

    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
  }

  private RunResult checkEditedRun(String release, UnaryOperator<String> edit) throws IOException {
    Path source = Path.of("src/test/resources/run-" + release);
    String log = Files.readString(source.resolve("events-0.jsonl"));
    if (edit.apply(log).equals(log)) {
      throw new IllegalStateException("the edit does not change the log of " + release);
    }
    Files.copy(source.resolve("riders-0.history"), directory.resolve("riders-0.history"));
    Files.writeString(directory.resolve("events-0.jsonl"), edit.apply(log));
    return RunChecker.checkRun(List.of(directory));
  }

  @Test
  void rejectsHistoryOfAnotherRun() throws IOException {
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    RunBuilder other = new RunBuilder(otherDirectory);
    other.backgroundLatencies = time -> 3L;
    other.writeFiles();
    run.writeFiles();
    Files.write(
        directory.resolve("riders-0.history"),
        Files.readAllBytes(otherDirectory.resolve("riders-0.history")));
    RunResult result = RunChecker.checkRun(List.of(directory));
    assertInvalid(result, "is not the history of this run");
    assertThat(result.loss().complete()).isFalse();
  }

  @Test
  void acceptsReplyThatArrivesAfterTwentyFourHours() {
    run.addAcceptedRead(Duration.ofHours(24).toMillis() - 1, 0);
    assertThat(run.checkRun().invalidReasons()).isEmpty();
  }

  @Test
  void opensRunOfFormatVersionOne() throws IOException {
    RunResult result = RunChecker.checkRun(List.of(Path.of("src/test/resources/run-0.1.0")));
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(
            List.of(
                result.loss().requestCount(),
                result.loss().lostRequests(),
                result.loss().lostBookings()))
        .containsExactly(823L, 9L, 6L);
    assertThat(result.faults()).extracting(Fault::getLabel).containsExactly("partition store");
    assertThat(result.promises().values())
        .extracting(PromiseResult::status)
        .hasSize(6)
        .containsOnly(PromiseStatus.PASS);
  }

  @Test
  void findsCollapsedShardInSecondHistory() throws IOException {
    run.generatorCount = 2;
    try (RiderHistoryWriter history = new RiderHistoryWriter(directory, 1)) {
      for (long time = 30 * SECOND; time < 40 * SECOND; time += SECOND) {
        history.writeFailedRead(
            new Attempt(-time, 0, true, time, time, time, 0, 0, 0, 0, 0, 0, Outcome.SHED));
      }
      history.writeEnd(10);
    }
    assertThat(run.checkRun().collapsedShards()).containsExactly(0);
  }

  @Test
  void rejectsKeyThatOccursInTwoHistories() throws IOException {
    assertInvalid(RunChecker.checkRun(writeTwoHosts(1)), "1 keys occur in several rider histories");
  }

  private List<Path> writeTwoHosts(int trainOfSecondHost) throws IOException {
    run.hostCount = 2;
    run.generatorCount = 2;
    run.addFault(createPause(0), 18_000);
    run.writeFiles();
    Path second = Files.createDirectory(directory.resolve("second"));
    try (EventLogWriter log = new EventLogWriter(second, 1, run.createDescription());
        RiderHistoryWriter history = new RiderHistoryWriter(second, 1)) {
      log.writeEvent(createPause(1));
      log.writeEvent(new Event.FaultEnded(19 * SECOND, 0));
      log.writeEvent(new Event.RunEnded(40 * SECOND));
      history.writeRead(
          new Attempt(-1, 0, true, 0, 0, 1, trainOfSecondHost, 0, 0, 0, 0, 0, Outcome.AVAILABILITY),
          0,
          new byte[1]);
      history.writeEnd(1);
    }
    return List.of(directory, second);
  }

  private static Event.FaultStarted createPause(int node) {
    return new Event.FaultStarted(
        15 * SECOND, 0, FaultType.PAUSE, "x", List.of(node), List.of(), 1, 0, false);
  }

  private static void assertInvalid(RunResult result, String expectedInReason) {
    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(result.invalidReasons()).anyMatch(reason -> reason.contains(expectedInReason));
    assertThat(List.of(SHED_LATENCY, AMPLIFICATION, RECOVERY))
        .allMatch(promise -> result.getPromise(promise).status() == UNKNOWN);
  }
}
