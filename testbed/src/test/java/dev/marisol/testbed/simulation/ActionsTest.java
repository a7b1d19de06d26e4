package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts from a chain without controls that a slowdown collapses at 5 s. */
@SlowSimulation
class ActionsTest {
  private static final String SLOWDOWN =
      "{at: 5s, type: slowdown, target: store, factor: 20, duration: 3s}";
  private static final String SWITCH_ON = "{at: 14s, type: set_controls, controls: on}";

  @TempDir private Path directory;

  @Test
  void rescueEndsACollapseTwentySecondsAfterTheTrigger() throws Exception {
    RunResult result = simulate("rescue", "", "");

    assertThat(result.timeline().get(25).get(Figure.GOODPUT)).isLessThan(0.05);
    assertThat(result.actions())
        .singleElement()
        .satisfies(action -> assertThat(action.startNanos() / 1e9).isCloseTo(28, within(0.01)));
    assertThat(result.actionRecoverySeconds()).isLessThan(3);
    assertThat(result.chain().elections()).isZero();
    assertThat(result.promises().values())
        .allSatisfy(promise -> assertThat(promise.status()).isEqualTo(PromiseStatus.PASS));
  }

  @Test
  void actionBeforeTheTriggerIsNoPartOfARescue() throws Exception {
    RunResult result = simulate("rescue", "", "{at: 2s, type: scale, target: gateway, count: 3}");

    assertThat(result.actionRecoverySeconds()).isLessThan(3);
    assertThat(result.promises().values())
        .allSatisfy(promise -> assertThat(promise.status()).isEqualTo(PromiseStatus.PASS));
  }

  @Test
  void rescueWaivesNoPromiseForALaterIncident() throws Exception {
    String fault = "{at: 25s, type: packet_loss, target: gateway, share: 0.5, duration: 3s}";

    RunResult result = simulate("off", fault, SWITCH_ON);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.getPromise(Promise.SHED_LATENCY).status()).isEqualTo(PromiseStatus.FAIL);
  }

  @Test
  void switchReachesNodesThatAreDownPausedOrRestartedLater() throws Exception {
    String faults =
        """
        {at: 13s, type: restart, target: booking-0, duration: 2s},
        {at: 13s, type: pause, target: gateway-0, duration: 2s},
        {at: 18s, type: restart, target: [gateway-1, booking-1, store], duration: 1s},
        {at: 24s, type: slowdown, target: store, factor: 20, duration: 3s}
        """;

    RunResult result = simulate("off", faults, SWITCH_ON);

    assertThat(result.timeline().get(26).get(Figure.STORE_ATTEMPTS_PER_FIRST_ATTEMPT))
        .isLessThan(1.5);
    assertThat(result.timeline().get(26).get(Figure.GOODPUT)).isGreaterThan(0.8);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(result.getPromise(Promise.DURABILITY).status()).isEqualTo(PromiseStatus.PASS);
  }

  /** A switch that emptied the queues would end the collapse whatever it switched to. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: set, key: booking.timeout, value: 251ms",
        "type: set_controls, controls: off-with-priority"
      })
  void irrelevantChangeLeavesTheChainCollapsed(String keys) throws Exception {
    RunResult result = simulate("off", "", "{at: 14s, " + keys + "}");

    assertThat(result.timeline().subList(13, 25))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isLessThan(0.05));
  }

  @Test
  void changesOfKeysAccumulate() throws Exception {
    String actions =
        """
        {at: 2s, type: set, key: gateway.retries, value: 0},
        {at: 2s, type: set, key: booking.retries, value: 0}
        """;

    RunResult result = simulate("off", "", actions);

    assertThat(result.amplification().perFirstAttempt()).isEqualTo(1);
  }

  @Test
  void throttleShedsAttemptsForItsDuration() throws Exception {
    RunResult result = simulate("off", "", "{at: 1s, type: throttle, admit: 0.2, duration: 2s}");

    // A rider makes four attempts.
    assertThat(result.timeline().get(2).get(Figure.GOODPUT))
        .isCloseTo(1 - Math.pow(0.8, 4), within(0.04));
    assertThat(result.timeline().get(4).get(Figure.GOODPUT)).isGreaterThan(0.99);
  }

  @Test
  void restartIsNoPartOfTheTriggerAndExtendsTheRun() throws Exception {
    RunResult result =
        simulate("on", "", "{at: 20s, type: restart, target: booking, duration: 1s}");

    assertThat(result.faults()).hasSize(1);
    assertThat(result.timeline().get(20).get(Figure.BOOKING_GOODPUT)).isZero();
    // After an action, the run covers the TTL of 30 s and the final period.
    assertThat(result.timeline()).hasSize(22 + 30 + 10);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void replacedServicesStopPolling() throws Exception {
    String actions =
        "{at: 10s, type: set, key: cache.ttl, value: 31s}, {at: 11s, type: set, key: cache.ttl, value: 30s}";

    RunResult result = simulate("on", "", actions);

    assertThat(result.periods().last().get(Figure.FEED_POLL_RATE))
        .isLessThan(1.2 * result.periods().preTrigger().get(Figure.FEED_POLL_RATE));
    assertThat(result.timeline().subList(10, 20))
        .allSatisfy(second -> assertThat(second.get(Figure.BOOKING_GOODPUT)).isEqualTo(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type: set, key: rider.retries, value: 0 | actions.0.key must be one of gateway.timeout",
        "type: set, key: booking.retries, value: many | booking.retries must be an integer",
        "type: set_controls, controls: rescue | actions.0.controls: 'rescue' describes a whole run",
        "type: set_controls, controls: onn | actions.0.controls: unknown controls 'onn'",
        "type: throttle, admit: 2, duration: 1s | actions.0.admit must be a number from 0 to 1",
        "type: restart, target: cache, disk: empty | unknown key actions.0.disk"
      })
  void refusesABadAction(String keys, String expectedMessage) {
    assertThatThrownBy(
            () -> ScenarioDocument.parse("actions: [{at: 9s, " + keys + "}]", "test").resolve())
        .hasMessageContaining("test:1: " + expectedMessage);
  }

  private RunResult simulate(String controls, String otherFaults, String actions) throws Exception {
    String yaml = "{faults: [%s, %s], actions: [%s]}".formatted(SLOWDOWN, otherFaults, actions);
    return SmallScenarios.simulateAndCheck(
        SmallScenarios.shrink(ScenarioDocument.parse(yaml, "test")),
        controls,
        directory,
        SimulationHooks.NONE);
  }
}
