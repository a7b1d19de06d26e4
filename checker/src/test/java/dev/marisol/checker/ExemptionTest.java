package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static dev.marisol.checker.result.Promise.SHED_LATENCY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.exemption.ShedExemptions;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.testing.SlowSimulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The attempts of these tests pass gateway-0, booking-0, cache-0 and store-0-0, which leads its
 * shard.
 */
@SlowSimulation
class ExemptionTest extends RunTest {
  @ParameterizedTest
  @CsvSource({
    "PAUSE, gateway-0, , PASS",
    "PAUSE, gateway-1, , FAIL",
    "KILL, cache-0, , PASS",
    "KILL, cache-1, , FAIL",
    "RESTART, store-0-0, , PASS",
    "RESTART, store-1-0, , FAIL",
    "PAUSE, store-0-1, , FAIL",
    "PAUSE, store-0-1 store-0-2, , PASS",
    "PARTITION, store-0-0, , PASS",
    "PARTITION, store-0-0, store-0-1, FAIL",
    "PARTITION, cache-0, store-0-0, FAIL",
    "PARTITION, cache-0, booking-0 booking-1, PASS",
    "PARTITION, gateway-0, store-0-0, FAIL",
    "PAUSE, booking-0, , FAIL",
    "PAUSE, booking-0 booking-1, , PASS",
    "PACKET_LOSS, gateway-0, , FAIL",
    "PACKET_LIMIT, store-0-0, , FAIL",
    "FLUSH, cache-0, , FAIL",
    "ERROR, cache-0, , FAIL",
    "SURGE, , , FAIL",
    "RELEASE, , , FAIL"
  })
  void exemptsTimeoutOnlyIfFaultBlocksItsPath(
      FaultType type, String targets, String from, PromiseStatus expected) {
    addFault(type, targets, from, 15_000, 5000, 1, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);
    assertThat(assertStatus(SHED_LATENCY, expected).refusals().exemptLateFailures())
        .isEqualTo(expected == PromiseStatus.PASS ? 1 : 0);
  }

  @Test
  void exemptsNoBookingForFaultOfCacheAndWarnsThatItTouchedNothing() {
    run.readsPerSecond = 0;
    run.bookingsPerSecond = 20;
    addFault(FaultType.PAUSE, "cache-0", null, 15_000, 5000, 1, 0);
    addFault(FaultType.PAUSE, "store-0-1", null, 15_000, 5000, 1, 0);
    run.addRequest(15_500)
        .addBooking(15_500, 16_500, Outcome.TIMED_OUT, NO_SEAT)
        .addReadBack(NO_SEAT);
    assertThat(assertStatus(SHED_LATENCY, PromiseStatus.FAIL).warnings())
        .containsExactly("The fault 'pause cache-0' at 15.000 s touched no traffic.");
  }

  @ParameterizedTest
  @CsvSource({
    "PARTITION, cache-0, 1, 1, 0, SHED, 62, FAIL",
    "PARTITION, cache-0, 20, 1, 0, SHED, 440, PASS",
    "PARTITION, cache-0, 20, 1, 0, TIMED_OUT, 1000, FAIL",
    "PAUSE, booking-0, 5000, 1, 0, SHED, 500, UNKNOWN",
    "PAUSE, booking-0, 5000, 1, 0, SHED, 501, FAIL",
    "DELAY, cache-0, 5000, 1, 499, TIMED_OUT, 1000, FAIL",
    "DELAY, cache-0, 5000, 1, 500, TIMED_OUT, 1000, PASS",
    "SLOWDOWN, store-0-0, 5000, 1.5, 0, SHED, 80, FAIL",
    "SLOWDOWN, store-0-0, 5000, 5, 0, TIMED_OUT, 100, FAIL",
    "SLOWDOWN, store-0-0, 5000, 5, 0, TIMED_OUT, 1000, FAIL",
    "SLOWDOWN, store-0-0, 5000, 45, 0, SHED, 880, PASS",
    "SLOWDOWN, store-0-0, 5000, 45, 0, SHED, 881, FAIL",
    "SLOWDOWN, store-0-0, 5000, 55, 0, TIMED_OUT, 1000, PASS",
    "SLOWDOWN, store-0-1 store-0-2, 5000, 55, 0, TIMED_OUT, 1000, FAIL",
    "SLOW_DISK, store-0-0, 5000, 1, 400, TIMED_OUT, 1000, PASS",
    "SLOW_DISK, store-0-0, 5000, 1, 40, TIMED_OUT, 1000, FAIL"
  })
  void exemptsOnlyWhatFaultIsLargeEnoughToExplain(
      FaultType type,
      String targets,
      long durationMillis,
      double factor,
      long latencyMillis,
      Outcome outcome,
      long roundTripMillis,
      PromiseStatus expected) {
    addFault(type, targets, null, 15_000, durationMillis, factor, latencyMillis);
    run.addFailedRead(15_000, roundTripMillis, outcome);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1000, TIMED_OUT, 14100, 1000, FAIL",
    "1000, TIMED_OUT, 14600, 1000, PASS",
    "1000, TIMED_OUT, 16000, 1000, PASS",
    "1000, TIMED_OUT, 16001, 1000, FAIL",
    "100, TIMED_OUT, 15900, 100, PASS",
    "30000, UNAVAILABLE, 12000, 3040, FAIL",
    "30000, UNAVAILABLE, 13999, 1040, FAIL",
    "30000, UNAVAILABLE, 14000, 1040, PASS",
    "30000, SHED, 12000, 2990, FAIL",
    "30000, TIMED_OUT, 15000, 30000, FAIL"
  })
  void exemptsAttemptsFromThoseInFlightUntilDetection(
      long timeoutMillis,
      Outcome outcome,
      long sendMillis,
      long roundTripMillis,
      PromiseStatus expected) {
    run.riderTimeoutMillis = timeoutMillis;
    addFault(FaultType.PAUSE, "store-0-0", null, 15_000, 5000, 1, 0);
    run.addFailedRead(sendMillis, roundTripMillis, outcome);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, 2",
    "RESTART, 2",
    "PAUSE, 2",
    "PARTITION, 2",
    "DELAY, 2",
    "FLUSH, 0",
    "SURGE, 0",
    "SLOWDOWN, 0"
  })
  void exemptsOneSecondEitherSideOfFaultStart(FaultType type, long expectedExemptCount) {
    run.riderTimeoutMillis = 3000;
    addFault(type, "cache-0", null, 15_000, 5000, 1, type == FaultType.DELAY ? 3000 : 0);
    for (long sendMillis : List.of(13_999L, 14_000L, 16_000L, 16_001L)) {
      run.addFailedRead(sendMillis, 3000, Outcome.TIMED_OUT);
    }
    assertCounts(expectedExemptCount, 4 - expectedExemptCount);
  }

  @ParameterizedTest
  @CsvSource({"5, FAIL", "6, PASS"})
  void multipliesOverlappingSlowdowns(double factor, PromiseStatus expected) {
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 12_000, 8000, 10, 0);
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 15_000, 5000, factor, 0);
    run.addSale(12_000, 0);
    run.addFinalBookings(0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"10, 15200", "45, 15900", "55, 16000", "1000, 16000"})
  void shortensDetectionOfSlowdownThatStaysWithinCallerTimeout(
      double factor, long lastExemptMillis) {
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 15_000, 5000, factor, 0);
    for (long sendMillis : List.of(15_100L, lastExemptMillis, lastExemptMillis + 1)) {
      run.addFailedRead(sendMillis, 60, Outcome.SHED);
    }
    assertCounts(2, 1);
  }

  @Test
  void exemptsOlderSlowdownOnlyUntilFirstAttemptThatMetItEnds() {
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 12_000, 8000, 1000, 0);
    for (long sendMillis : List.of(17_000L, 17_249L, 17_250L)) {
      run.addFailedRead(sendMillis, 250, Outcome.UNAVAILABLE);
    }
    assertCounts(2, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, booking-0, , 0, UNKNOWN",
    "PAUSE, booking-1, , 0, FAIL",
    "KILL, booking-1, , 0, FAIL",
    "RESTART, booking-1, , 0, FAIL",
    "PARTITION, booking-1, , 0, FAIL",
    "PARTITION, store-0-0, booking-0, 0, UNKNOWN",
    "PARTITION, store-0-0, booking-1, 0, FAIL",
    "DELAY, booking-0, , 0, UNKNOWN",
    "DELAY, booking-1, , 0, FAIL",
    "DELAY, booking-1 cache-0, , 0, FAIL",
    "PAUSE, booking-0, , -1, FAIL",
    "PAUSE, booking-0 booking-1, , -1, PASS"
  })
  void leavesOnlyKeysOfFaultedBookingNodeUndecided(
      FaultType type, String targets, String from, int homeBookingNode, PromiseStatus expected) {
    run.homeBookingNode = homeBookingNode;
    addFault(type, targets, from, 15_000, 5000, 1, 100);
    run.addFailedRead(15_500, 450, Outcome.SHED);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 400, 500, 1000})
  void exemptsNoTimeoutWhileAnotherBookingNodeIsUsable(long timeoutMillis) {
    run.riderTimeoutMillis = timeoutMillis;
    addFault(FaultType.PAUSE, "booking-0", null, 15_000, 5000, 1, 0);
    run.addFailedRead(15_500, timeoutMillis, Outcome.TIMED_OUT);
    assertCounts(0, 1);
  }

  @Test
  void timesNoRefusalFromKillOfAnotherBookingNode() {
    addFault(FaultType.KILL, "booking-1", null, 15_000, 0, 1, 0);
    addFault(FaultType.DELAY, "cache-0", null, 15_000, 5000, 1, 1);
    run.addFailedRead(14_100, 940, Outcome.SHED);
    assertCounts(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"KILL, PASS", "DELAY, FAIL"})
  void exemptsFaultOfLastUsableBookingNode(FaultType homeFaultType, PromiseStatus expected) {
    addFault(homeFaultType, "booking-0", null, 11_000, 9000, 1, 1);
    addFault(FaultType.PAUSE, "booking-1", null, 15_000, 5000, 1, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"0.4, FAIL", "0.6, UNKNOWN"})
  void addsDelayOfAnotherBookingNodeOnlyIfHomeNodeIsBusy(
      double utilization, PromiseStatus expected) {
    addSamples("booking-0", time -> new long[] {0, (long) (utilization * time * MILLISECOND), 0});
    addFault(FaultType.DELAY, "booking-1", null, 15_000, 5000, 1, 100);
    run.addFailedRead(15_500, 200, Outcome.SHED);
    assertStatus(SHED_LATENCY, expected);
  }

  @Test
  void lateReportOfLeadershipDoesNotPostponeDetection() {
    run.hasStoreSamples = false;
    addSamples("store-0-0", time -> new long[] {0, 0, time < 17_000 ? 0 : 1});
    addSamples("store-0-1", time -> new long[] {0, 0, time < 17_000 ? 1 : 0});
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 12_000, 8000, 1000, 0);
    run.addSale(12_100, 0);
    run.addFailedRead(18_000, 1000, Outcome.TIMED_OUT);
    assertCounts(0, 1);
  }

  @RepeatedTest(40)
  void noReportOfNodesExcusesMoreThanTheScheduleAlone(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    run.metricNames = List.of("REQUESTS", "BUSY_NANOS", "STORE_LEADER");
    RunDescription description = run.createDescription();
    ClusterSamples samples = new ClusterSamples(description);
    for (long time = 0; time < 10 * SECOND; time += 2 * SECOND) {
      for (int node = 0; node < RunBuilder.NODES.size(); node++) {
        long[] values = {random.nextInt(10), random.nextLong(4 * SECOND), random.nextInt(2)};
        samples.addEvent(new Event.NodeSample(time, node, 0, values));
      }
    }
    List<Fault> faults =
        LongStream.range(0, 6).mapToObj(second -> drawFault(random, second * SECOND)).toList();
    ShedExemptions reported = new ShedExemptions(description, faults, samples);
    ShedExemptions scheduled =
        new ShedExemptions(description, faults, new ClusterSamples(description));

    for (long end = SECOND; end < 10 * SECOND; end += 20 * MILLISECOND) {
      long send = end - random.nextLong(SECOND);
      Attempt attempt =
          new Attempt(
              0, 0, true, send, send, end, 0, 0, 0, 0, random.nextInt(-1, 2), 0, Outcome.SHED);
      reported.observeAttempt(attempt, false);
      scheduled.observeAttempt(attempt, false);
      assertThat(reported.judgeFailure(attempt, false, true))
          .isGreaterThanOrEqualTo(scheduled.judgeFailure(attempt, false, true));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true, gateway-0, 19000, PASS",
    "true, gateway-1, 19000, FAIL",
    "true, gateway-0, 20001, FAIL",
    "false, gateway-0, 19000, PASS",
    "true, gateway-0 gateway-1, 19000, PASS",
    "false, gateway-0, 20001, FAIL"
  })
  void exemptsStoppedGatewayWhileItIsStopped(
      boolean cooperative, String targets, long sendMillis, PromiseStatus expected) {
    run.cooperativeRiders = cooperative;
    addFault(FaultType.PAUSE, targets, null, 15_000, 5000, 1, 0);
    run.addFailedRead(sendMillis, 1000, Outcome.TIMED_OUT);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, 1, 19000, PASS",
    "PAUSE, 0, 19000, FAIL",
    "PAUSE, 1, 20001, FAIL",
    "KILL, 1, 15500, PASS",
    "PARTITION, 1, 19000, FAIL"
  })
  void exemptsUncooperativeAttemptsSentToStoppedGateway(
      FaultType type, int gateway, long sendMillis, PromiseStatus expected) {
    run.cooperativeRiders = false;
    addFault(type, "gateway-1", null, 15_000, 5000, 1, 0);
    run.addRequest(sendMillis)
        .setGateway(gateway)
        .addRead(sendMillis, sendMillis + 1000, Outcome.TIMED_OUT, 0);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"true, 20500, PASS", "true, 21001, FAIL", "false, 20500, FAIL"})
  void exemptsElectionAfterFollowerRejoinsWithDamagedDisk(
      boolean damaged, long sendMillis, PromiseStatus expected) {
    run.addFault(
        new Event.FaultStarted(
            15_000 * MILLISECOND,
            0,
            FaultType.RESTART,
            "x",
            findNodes("store-0-1"),
            List.of(),
            1,
            0,
            damaged),
        20_000);
    run.addFailedRead(sendMillis, 400, Outcome.UNAVAILABLE);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "store-0-0, 18000, 250, PASS", "store-0-0, 18000, 251, FAIL", "store-0-0, 21000, 51, FAIL",
    "store-1-0, 18000, 51, FAIL", "store-0-1, 18000, 51, FAIL", "cache-1, 18000, 51, FAIL",
    "booking-0, 18000, 300, UNKNOWN", "booking-0, 18000, 301, FAIL",
        "booking-0 booking-1, 18000, 350, PASS"
  })
  void addsDelayOnThePathToTheBound(
      String targets, long sendMillis, long roundTripMillis, PromiseStatus expected) {
    addFault(FaultType.DELAY, targets, null, 15_000, 5000, 1, 100);
    run.addFailedRead(sendMillis, roundTripMillis, Outcome.SHED);
    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"0.1, FAIL", "1, PASS"})
  void exemptsQueueDelayOfSlowdownOnlyAtBusyNode(double utilization, PromiseStatus expected) {
    run.storeUtilization = utilization;
    run.addRequest(14_000).addRead(14_000, 14_900, Outcome.AVAILABILITY, 0);
    addFault(FaultType.SLOWDOWN, "store-0-0", null, 15_000, 5000, 3, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"150, PASS", "151, FAIL"})
  void addsDelayOfOneLinkInOneDirection(long roundTripMillis, PromiseStatus expected) {
    addFault(FaultType.DELAY, "cache-0", "booking-0 booking-1", 15_000, 5000, 1, 100);
    run.addFailedRead(18_000, roundTripMillis, Outcome.SHED);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "2, 1", "3, 0"})
  void addsDelayOfBookingNodeToNoMoreRefusalsThanItHadRequests(
      long requestCount, long expectedViolationCount) {
    run.metricNames = List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER", "REQUESTS");
    addSamples("booking-0", time -> new long[] {0, 0, 0, time < 18_000 ? 0 : requestCount});
    addFault(FaultType.DELAY, "booking-0", null, 15_000, 5000, 1, 100);
    List.of(18_000L, 18_100L, 18_200L).forEach(time -> run.addFailedRead(time, 200, Outcome.SHED));

    RunResult result = run.checkRun();
    assertThat(result.refusals().lateFailures()).isEqualTo(3);
    assertThat(result.promises().get(SHED_LATENCY).violationCount())
        .isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, cache-0, 5000, FAIL",
    "PARTITION, cache-0, 5000, FAIL",
    "PAUSE, cache-0, 3600, FAIL",
    "PARTITION, cache-0, 3600, FAIL",
    "PARTITION, cache-0, 2000, PASS",
    "DELAY, cache-0, 5000, PASS",
    "PARTITION, gateway-0, 5000, PASS"
  })
  void exemptsNothingForNodeThatIsKnownToBeUnreachable(
      FaultType earlierType, String target, long durationMillis, PromiseStatus expected) {
    addFault(earlierType, target, null, 12_000, durationMillis, 1, 0);
    addFault(FaultType.PAUSE, target, null, 15_000, 5000, 1, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "DELAY, 2000, DELAY, 2001, 1000, 1",
    "DELAY, 600, DELAY, 900, 1000, 2",
    "PAUSE, 0, PARTITION, 0, 1000, 1",
    "PARTITION, 0, DELAY, 1500, 1000, 1",
    "PAUSE, 0, PAUSE, 0, 940, 1",
    "DELAY, 1, PAUSE, 0, 1000, 4"
  })
  void exemptsAlternatingFaultsOnlyUntilOneAsLargeWasDetected(
      FaultType firstType,
      long firstLatencyMillis,
      FaultType secondType,
      long secondLatencyMillis,
      long durationMillis,
      long expectedExemptCount) {
    for (long time = 12_000; time < 20_000; time += 2000) {
      addFault(firstType, "store-0-0", null, time, durationMillis, 1, firstLatencyMillis);
      addFault(secondType, "store-0-0", null, time + 1000, durationMillis, 1, secondLatencyMillis);
      run.addFailedRead(time + 500, 1000, Outcome.TIMED_OUT);
      run.addFailedRead(time + 1500, 1000, Outcome.TIMED_OUT);
    }

    assertCounts(expectedExemptCount, 8 - expectedExemptCount);
  }

  @ParameterizedTest
  @CsvSource({"KILL, gateway-0, FAIL", "RESTART, gateway-0, FAIL", "KILL, host-0, PASS"})
  void exemptsTimeoutAtDeadGatewayOnlyIfItsHostCannotRefuseConnections(
      FaultType type, String target, PromiseStatus expected) {
    run.addFault(
        new Event.FaultStarted(15 * SECOND, 0, type, target, List.of(0), List.of(), 1, 0, false),
        20_000);
    run.addFailedRead(18_000, 1000, Outcome.TIMED_OUT);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"gateway-0, 1", "gateway-0 gateway-1, 0"})
  void exemptsNoRetryAtTheSameSilentGatewayWhileAnotherIsUntried(
      String targets, long expectedLateCount) {
    addFault(FaultType.PAUSE, targets, null, 15_000, 5000, 1, 0);
    run.addRequest(17_000)
        .addRead(17_000, 18_000, Outcome.TIMED_OUT, 0)
        .addRead(18_000, 19_000, Outcome.TIMED_OUT, 0);

    assertCounts(2 - expectedLateCount, expectedLateCount);
  }

  @Test
  void addsNoUndetectedDelayOfBookingNodeThatGotNoRequest() {
    run.metricNames = List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER", "REQUESTS");
    addSamples("booking-0", time -> new long[] {0, time * MILLISECOND, 0, time});
    addSamples("booking-1", time -> new long[4]);
    addFault(FaultType.DELAY, "booking-1", null, 15_000, 5000, 1, 100);
    run.addFailedRead(15_500, 200, Outcome.SHED);

    assertCounts(0, 1);
  }

  /** The record does not say which booking node an attempt used. This one used its home node. */
  @Test
  void addsNoDelayOfBookingNodeThatOnlyOtherAttemptsUsed() {
    run.metricNames = List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER", "REQUESTS");
    addSamples("booking-0", time -> new long[] {0, time * MILLISECOND, 0, time});
    addSamples("booking-1", time -> new long[] {0, 0, 0, time});
    addFault(FaultType.DELAY, "booking-1", null, 15_000, 5000, 1, 100);
    run.addFailedRead(18_000, 200, Outcome.SHED);

    assertCounts(0, 1);
  }

  /** This attempt bypassed its home node, but the record is that of one that did not. */
  @Test
  void addsNoDelayOfHomeNodeThatTheAttemptBypassed() {
    run.metricNames = List.of("STORE_ARRIVALS", "BUSY_NANOS", "STORE_LEADER", "REQUESTS");
    addSamples("booking-0", time -> new long[] {0, 0, 0, time});
    addFault(FaultType.DELAY, "booking-0", null, 15_000, 5000, 1, 100);
    run.addFailedRead(18_000, 200, Outcome.SHED);

    assertCounts(0, 1);
  }

  /** As above, before the delay can have been detected. */
  @Test
  void exemptsNoAttemptThatBypassedItsHomeNode() {
    addFault(FaultType.DELAY, "booking-0", null, 15_000, 5000, 1, 100);
    run.addFailedRead(15_500, 200, Outcome.SHED);

    assertCounts(0, 1);
  }

  /** An empty column is an unknown route, and {@code none} a route without a booking node. */
  @ParameterizedTest
  @CsvSource({
    "RESTART, booking-0, 14900, 0, PASS",
    "RESTART, booking-0, 14900, 0 1, PASS",
    "RESTART, booking-0, 14900, 1, FAIL",
    "RESTART, booking-0, 14900, none, FAIL",
    "RESTART, booking-0, 14900, , UNKNOWN",
    "RESTART, booking-0, 17000, 0, FAIL",
    "RESTART, booking-1, 14900, 0 1, PASS",
    "RESTART, booking-1, 14900, 1, PASS",
    "RESTART, booking-1, 14900, 0, FAIL",
    "RESTART, booking-1, 14900, none, FAIL",
    "RESTART, booking-1, 14900, , FAIL",
    "RESTART, booking-1, 17000, 0 1, FAIL",
    "DELAY, booking-0, 17000, 0, PASS",
    "DELAY, booking-0, 17000, 1, FAIL"
  })
  void routeDecidesWhetherAFaultOfOneBookingNodeExcusesARefusal(
      FaultType type, String target, long sendMillis, String route, PromiseStatus expected) {
    if (route != null) {
      run.route =
          route.equals("none")
              ? List.of()
              : Arrays.stream(route.split(" ")).map(Integer::valueOf).toList();
    }
    addFault(type, target, null, 15_000, 5000, 1, 100);
    run.addFailedRead(sendMillis, 200, Outcome.SHED);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"14000, 19000, PASS", "14000, 18100, FAIL", "18100, 19000, FAIL"})
  void bookingNodeIsNoAlternativeWhileItIsAbsentThroughoutTheAttempt(
      long stopMillis, long startMillis, PromiseStatus expected) {
    run.route = List.of();
    run.addEvent(new Event.PresenceChanged(stopMillis * MILLISECOND, 8, false));
    run.addEvent(new Event.PresenceChanged(startMillis * MILLISECOND, 8, true));
    addFault(FaultType.DELAY, "booking-0", null, 15_000, 5000, 1, 100);
    run.addFailedRead(18_000, 200, Outcome.SHED);

    assertStatus(SHED_LATENCY, expected);
  }

  @ParameterizedTest
  @CsvSource({"gateway-0", "booking-0 booking-1", "cache-0"})
  void drainExemptsNothing(String targets) {
    addFault(FaultType.DRAIN, targets, null, 15_000, 5000, 1, 0);
    run.addFailedRead(15_100, 1000, Outcome.TIMED_OUT);

    assertCounts(0, 1);
  }

  @Test
  void absentGatewayIsNotUntried() {
    run.addEvent(new Event.PresenceChanged(14_000 * MILLISECOND, 1, false));
    addFault(FaultType.PAUSE, "gateway-0", null, 15_000, 5000, 1, 0);
    run.addRequest(17_000)
        .addRead(17_000, 18_000, Outcome.TIMED_OUT, 0)
        .addRead(18_000, 19_000, Outcome.TIMED_OUT, 0);

    assertCounts(2, 0);
  }

  @Test
  void addsSeparateDelaysThatCoverEveryBookingNode() {
    addFault(FaultType.DELAY, "booking-0", null, 15_000, 5000, 1, 100);
    addFault(FaultType.DELAY, "booking-1", null, 14_000, 7000, 1, 120);
    run.addFailedRead(18_000, 200, Outcome.SHED);

    assertStatus(SHED_LATENCY, PromiseStatus.PASS);
  }

  /** Failures are sent every 10 ms, so one fault exempts at most 201 of them. */
  @RepeatedTest(100)
  void noSeriesOfFaultsExemptsMoreThanOneFault(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    List<FaultType> types =
        List.of(FaultType.PAUSE, FaultType.PARTITION, FaultType.DELAY, FaultType.RESTART);
    List<Fault> faults = new ArrayList<>();
    for (long startMillis = 2000; startMillis < 30_000; ) {
      long endMillis = startMillis + 10 * random.nextLong(6, 300);
      FaultType type = types.get(random.nextInt(types.size()));
      faults.add(
          new Fault(
              type,
              "x",
              findNodes("cache-0"),
              List.of(),
              startMillis * MILLISECOND,
              endMillis * MILLISECOND,
              1,
              type == FaultType.DELAY ? random.nextLong(51, 2000) * MILLISECOND : 0,
              false));
      startMillis = endMillis + (random.nextBoolean() ? 0 : 10 * random.nextLong(900));
    }
    RunDescription description = run.createDescription();
    ShedExemptions exemptions =
        new ShedExemptions(description, faults, new ClusterSamples(description));
    int exemptCount = 0;

    for (long send = 0; send < 35 * SECOND; send += 10 * MILLISECOND) {
      Attempt attempt =
          new Attempt(0, 0, true, send, send, send + SECOND, 0, 0, 0, 0, 0, 0, Outcome.TIMED_OUT);
      exemptions.observeAttempt(attempt, false);
      if (exemptions.judgeFailure(attempt, false, false) == ShedExemptions.Timeliness.EXEMPT) {
        exemptCount++;
      }
    }

    // Each fault may also exempt the attempt that is sent exactly at its start.
    assertThat(exemptCount).isBetween(1, 200 + faults.size());
  }

  @ParameterizedTest
  @CsvSource({
    "store-0-0, 600, 15000, 400, 0",
    "store-0-0, 600, 15000, 401, 1",
    "store-0-0, 600, 22999, 1000, 1",
    "store-0-0, 600, 23000, 1000, 0",
    "cache-0, 600, 15000, 1000, 0"
  })
  void sharesTheTimeForDetectionWithRecentFaultsOfTheSameLink(
      String target,
      long firstMillis,
      long startMillis,
      long secondMillis,
      long expectedLateCount) {
    run.recoveryWindowMillis = 14_000;
    addFault(FaultType.PAUSE, target, null, 11_000, 2000, 1, 0);
    run.addFailedRead(11_000 + firstMillis, 1000, Outcome.TIMED_OUT);
    addFault(FaultType.PAUSE, "store-0-0", null, startMillis, 2000, 1, 0);
    run.addFailedRead(startMillis + secondMillis, 1000, Outcome.TIMED_OUT);

    assertCounts(2 - expectedLateCount, expectedLateCount);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 3, gateway-0, 0, 1",
    "true, 3, gateway-0, 18000, 1",
    "true, 3, gateway-0, 17300, 0",
    "true, 0, gateway-0, 0, 0",
    "false, 3, gateway-0, 0, 0",
    "true, 3, gateway-0 gateway-1, 0, 0"
  })
  void exemptsNoTimeoutAtSilentGatewayThatTheRiderCouldHaveHedged(
      boolean cooperative,
      int retryCount,
      String targets,
      long retryMillis,
      long expectedLateCount) {
    run.cooperativeRiders = cooperative;
    run.addEvent(
        new Event.ScenarioDescribed(0, 0, retryCount, cooperative && retryMillis < 18_000));
    addFault(FaultType.PAUSE, targets, null, 15_000, 5000, 1, 0);
    RunBuilder.Request request =
        run.addRequest(17_000).addRead(17_000, 18_000, Outcome.TIMED_OUT, 0);
    if (retryMillis > 0) {
      request.setGateway(1).addRead(retryMillis, retryMillis + 10, Outcome.SHED, 0);
    }

    assertThat(run.checkRun().refusals().lateFailures()).isEqualTo(expectedLateCount);
  }

  /** A harmless fault is off the attempt's path, too small, or not in effect during the attempt. */
  @RepeatedTest(150)
  void harmlessFaultsNeverExemptLateFailure(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    run.readsPerSecond = 2;
    run.addFault(FaultType.SURGE, 10_000, 11_000);
    run.riderTimeoutMillis = List.of(100, 1000, 10_000).get(random.nextInt(3));
    run.cooperativeRiders = random.nextBoolean();
    long roundTripMillis =
        random.nextBoolean() ? run.riderTimeoutMillis : random.nextLong(99, run.riderTimeoutMillis);
    run.addFailedRead(
        15_000,
        roundTripMillis,
        roundTripMillis == run.riderTimeoutMillis ? Outcome.TIMED_OUT : Outcome.SHED);
    List<String> offPath = List.of("gateway-1", "cache-1", "store-1-0", "store-0-2");
    List<FaultType> transientTypes =
        List.copyOf(
            EnumSet.complementOf(
                EnumSet.of(
                    FaultType.KILL, FaultType.RESTART, FaultType.COMMAND, FaultType.EXTERNAL)));
    for (int index = 0; index < 4; index++) {
      FaultType type = transientTypes.get(random.nextInt(transientTypes.size()));
      String anyNode = RunBuilder.NODES.get(random.nextInt(RunBuilder.NODES.size())).name();
      long startMillis = random.nextLong(14_900, 15_000 + roundTripMillis);
      boolean lasting = type != FaultType.PAUSE && type != FaultType.PARTITION;
      switch (random.nextInt(3)) {
        case 0 ->
            addFault(
                random.nextInt(3) == 0 ? FaultType.RESTART : type,
                offPath.get(random.nextInt(offPath.size())),
                null,
                startMillis,
                3000,
                1000,
                2000);
        case 1 -> addFault(type, anyNode, null, startMillis, lasting ? 3000 : 1, 1.05, 1);
        default ->
            addFault(
                type,
                anyNode,
                null,
                random.nextBoolean() ? 11_000 : 15_000 + roundTripMillis,
                2900,
                1000,
                1000);
      }
    }
    assertStatus(SHED_LATENCY, PromiseStatus.FAIL);
  }

  private void assertCounts(long expectedExemptCount, long expectedLateCount) {
    RunResult.Refusals refusals = run.checkRun().refusals();
    assertThat(refusals.exemptLateFailures()).as("exempt").isEqualTo(expectedExemptCount);
    assertThat(refusals.lateFailures()).as("late").isEqualTo(expectedLateCount);
  }

  private void addSamples(String node, LongFunction<long[]> valuesAtMillis) {
    for (long time = 0; time < RunBuilder.END_MILLIS; time += 100) {
      run.addEvent(
          new Event.NodeSample(
              time * MILLISECOND, findNodes(node).get(0), 0, valuesAtMillis.apply(time)));
    }
  }

  private static Fault drawFault(Random random, long startNanos) {
    List<FaultType> types =
        List.of(FaultType.PAUSE, FaultType.DELAY, FaultType.SLOWDOWN, FaultType.SLOW_DISK);
    return new Fault(
        types.get(random.nextInt(types.size())),
        "x",
        List.of(random.nextInt(RunBuilder.NODES.size())),
        List.of(),
        startNanos,
        startNanos + random.nextLong(10 * SECOND),
        random.nextDouble(1, 200),
        random.nextLong(300 * MILLISECOND),
        false);
  }

  private void addFault(
      FaultType type,
      String targets,
      String from,
      long startMillis,
      long durationMillis,
      double factor,
      long latencyMillis) {
    run.addFault(
        new Event.FaultStarted(
            startMillis * MILLISECOND,
            run.faultCount,
            type,
            String.valueOf(targets),
            findNodes(targets),
            findNodes(from),
            factor,
            latencyMillis * MILLISECOND,
            false),
        startMillis + durationMillis);
  }

  private static List<Integer> findNodes(String names) {
    List<String> allNames = RunBuilder.NODES.stream().map(RunDescription.Node::name).toList();
    return names == null ? List.of() : Stream.of(names.split(" ")).map(allNames::indexOf).toList();
  }
}
