package dev.marisol.controls.admission;

import static dev.marisol.controls.admission.Incidents.END;
import static dev.marisol.controls.admission.Incidents.START;
import static dev.marisol.controls.admission.Incidents.countAnswered;
import static dev.marisol.controls.admission.Incidents.countLost;
import static dev.marisol.controls.admission.Incidents.createRate;
import static dev.marisol.controls.admission.Incidents.createRetryingApi;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.Incidents.Bottleneck;
import dev.marisol.controls.admission.SimulatedStack.Handler;
import dev.marisol.controls.admission.SimulatedStack.Traffic;
import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A default gate in front of whole stacks. */
@SlowSimulation
class IncidentsTest {
  private final SimulatedStack stack = new SimulatedStack(2);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "VERY_SLOW_POOL")
  void servesNearCapacityAtTwiceTheCapacity(Bottleneck service) {
    List<Traffic> traffic = Incidents.runOverload(stack, service, 2, 1, 1);

    assertThat(countAnswered(traffic, START, END) / (END - START))
        .isGreaterThan(0.9 * service.capacity);
  }

  /** The lock itself lasts for 4,000 requests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400, 2000})
  void recoversFromATableLockBehindAnApiThatRetries(int keyCount) {
    Traffic traffic =
        stack.addTraffic("seats", createRate(800, 800), createRetryingApi(stack, 5, keyCount));

    stack.runUntil(END);

    assertThat(traffic.countLost(0, END)).isLessThan(6500);
    assertThat(traffic.countLost(START + 10, END)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void defaultGateRecoversFromATableLock(int keyCount) {
    SimulatedStack defaults = new SimulatedStack(2, WorkerGate.builder());
    Traffic traffic =
        defaults.addTraffic(
            "seats", createRate(800, 800), createRetryingApi(defaults, 5, keyCount));

    defaults.runUntil(END);

    assertThat(traffic.countLost(START + 12, END)).isZero();
  }

  @Test
  void longQueueAnswersTheRequestsThatWaitWhenALockEnds() {
    SimulatedStack queued =
        new SimulatedStack(
            2,
            WorkerGate.builder()
                .healthyTimeoutShare(0.67)
                .maxWaitingCount(10_000)
                .longQueueDuration(Duration.ofSeconds(15)));
    Traffic waiting =
        queued.addTraffic("seats", createRate(800, 800), createRetryingApi(queued, 5, 400));
    Traffic shed =
        stack.addTraffic("seats", createRate(800, 800), createRetryingApi(stack, 5, 400));

    queued.runUntil(END);
    stack.runUntil(END);

    assertThat(waiting.countLost(0, END)).isLessThan(shed.countLost(0, END) - 800);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void endsACollapseThatBeganBeforeItStarted(int keyCount) {
    stack.gateStartSeconds = START + 8;
    Traffic traffic =
        stack.addTraffic("seats", createRate(800, 800), createRetryingApi(stack, 5, keyCount));

    stack.runUntil(50);

    assertThat(traffic.countAnswered(START + 6, START + 8)).isZero();
    assertThat(traffic.countLost(45, 50)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"60, 0", "60, 5", "800, 0", "800, 5"})
  void losesNothingWhenADependencyBecomesSlowerButStaysHealthy(int rate, double rampSeconds) {
    stack.timeoutSeconds = 2;
    Handler payments =
        stack.waitFor(
            () -> {
              double share =
                  stack.isBetween(START, END)
                      ? Math.min(1, (stack.getSeconds() - START) / rampSeconds)
                      : 0;
              return stack.addJitter(0.03 + 1.2 * share);
            });
    List<Traffic> traffic =
        List.of(
            stack.addTraffic("payments", createRate(rate, rate), payments),
            stack.addTraffic("seats", createRate(700, 700), createRetryingApi(stack, 0, 0)));

    stack.runUntil(END + 5);

    assertThat(countLost(traffic, 0, END + 5)).isZero();
  }

  @Test
  void losesNothingWhenADependencyBecomesSlowerAfterAnOverload() {
    stack.timeoutSeconds = 2;
    Handler pool = Bottleneck.POOL.createHandler(stack, () -> 1);
    Traffic traffic =
        stack.addTraffic(
            "orders",
            seconds -> seconds > 3 && seconds < 7 ? 800 : 280,
            reply ->
                stack.schedule(stack.isBetween(START, END) ? 1.2 : 0, () -> pool.handle(reply)));

    stack.runUntil(END);

    assertThat(traffic.countShed(3, 7)).isPositive();
    assertThat(traffic.countLost(9, END)).isZero();
  }

  @Test
  void losesNothingToSlowUploadsAfterAnOverload() {
    stack.threads = stack.new Pool(200);
    Handler pool = stack.new Pool(10).serveFor(() -> 0.02);
    Traffic orders =
        stack.addTraffic("orders", seconds -> seconds > 3 && seconds < 7 ? 800 : 300, pool);
    Traffic uploads = stack.addTraffic("orders", createRate(0, 10), pool);
    uploads.uploadSeconds = 3;

    stack.runUntil(END);

    assertThat(countLost(List.of(orders, uploads), 9, END)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.5, 0.01", "0.03, 1.8", "0.2, 1.8"})
  void shedsNothingForErrorsThatAreFastOrAMinority(double errorShare, double errorSeconds) {
    assertThat(runErrors(errorShare, errorSeconds).countShed(0, 60)).isZero();
  }

  private Traffic runErrors(double errorShare, double errorSeconds) {
    stack.timeoutSeconds = 2;
    Traffic traffic =
        stack.addTraffic(
            "fares",
            seconds -> 400,
            reply -> {
              boolean isError =
                  stack.getSeconds() > START && stack.random.nextDouble() < errorShare;
              stack.schedule(isError ? errorSeconds : 0.02, () -> reply.accept(!isError));
            });
    stack.runUntil(60);
    return traffic;
  }

  @Test
  void servesUndeclaredLongPollsBesideAnOverloadedRoute() {
    Traffic seats =
        stack.addTraffic(
            "seats", createRate(280, 800), Bottleneck.POOL.createHandler(stack, () -> 1));
    Traffic polls =
        stack.addTraffic(
            "polls",
            seconds -> 40,
            stack.waitFor(
                () -> stack.random.nextInt(4) == 0 ? 0.005 : 25 * stack.random.nextDouble()));
    polls.isLongPoll = true;

    stack.runUntil(END);

    assertThat(polls.countLost(0, END)).isZero();
    assertThat(seats.countAnswered(START, END) / (END - START))
        .isGreaterThan(0.95 * Bottleneck.POOL.capacity);
  }
}
