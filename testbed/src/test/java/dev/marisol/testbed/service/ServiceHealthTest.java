package dev.marisol.testbed.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.ServiceReply;
import dev.marisol.testbed.load.ServiceRequest;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.LoadControl;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.phase.RunSequence;
import dev.marisol.testbed.phase.SystemUnderTest;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the steps around a service's faults on a simulated clock. */
class ServiceHealthTest {
  private static final int RATE = 100;
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          service: {url: "http://127.0.0.1:1", requests: [{path: /a}, {path: /b}, {path: /c}, {path: /d}, {path: /e}]}
          workload: {rate: 100}
          recovery_window: 5s
          faults: [{at: 10s, type: command, start: [restart-all], duration: 1s}]
          """,
          "test");
  private static final ScenarioDocument SURGE_DOCUMENT =
      DOCUMENT.withAssignment("faults=[{at: 10s, type: surge, factor: 2, duration: 1s}]");

  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final EventLoop loop = world.getLoop();
  private final RunRecorder recorder = new RunRecorder(loop, event -> {});
  private boolean isServing;

  @Test
  void probesAServiceThatShedsConcurrentRequests() {
    Caller client =
        (request, context, timeoutNanos, handler) -> {
          if (isServing) {
            handler.onReply(new ServiceReply(new ServiceResponse(503, false), false, ""));
            return;
          }
          isServing = true;
          loop.schedule(
              MILLISECONDS.toNanos(50),
              () -> {
                isServing = false;
                handler.onReply(new ServiceReply(new ServiceResponse(200, false), true, ""));
              });
        };

    CompletableFuture<Void> answered =
        new ServiceProbe(loop, DOCUMENT.resolve(), List.of(client)).checkAnswers();
    world.runFor(SECONDS.toNanos(5));

    assertThat(answered).isCompleted();
  }

  @Test
  void probesAJourneyOnAnotherKeyIfTheBusiestIsSoldOut() {
    Scenario scenario =
        DOCUMENT
            .withAssignment("service.requests=[{name: hold, path: '/{key}', critical: true}]")
            .withAssignment("journeys.buy=[{request: hold}]")
            .withAssignment("populations=[{name: people, share: 1, journey: buy}]")
            .resolve();
    Caller client =
        (request, context, timeoutNanos, handler) -> {
          boolean isSoldOut = ((ServiceRequest) request).path().equals("/0");
          handler.onReply(
              new ServiceReply(new ServiceResponse(isSoldOut ? 409 : 500, false), isSoldOut, ""));
        };

    CompletableFuture<Void> answered =
        new ServiceProbe(loop, scenario, List.of(client)).checkAnswers();
    world.runFor(SECONDS.toNanos(5));

    assertThat(answered)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("hold (GET /{key}) got status 500");
  }

  @Test
  void probesEachWelcomePopulationWithItsOwnTimeout() {
    Scenario scenario =
        DOCUMENT
            .withAssignment(
                "service.requests=[{name: fare, path: /fare}, {name: scrape, path: /scrape}]")
            .withAssignment("journeys={look: [{request: fare}], scrape: [{request: scrape}]}")
            .withAssignment(
                "populations=[{name: people, share: 0.5, journey: look, rider: {timeout: 5s}}, {name: bots, share: 0.5, journey: scrape, unwelcome: true}]")
            .resolve();
    long latencyNanos = SECONDS.toNanos(2);
    Caller client =
        (request, context, timeoutNanos, handler) -> {
          boolean isBot = ((ServiceRequest) request).path().equals("/scrape");
          ServiceReply reply =
              new ServiceReply(new ServiceResponse(isBot ? 429 : 200, false), !isBot, "");
          loop.schedule(
              Math.min(timeoutNanos, latencyNanos),
              timeoutNanos < latencyNanos
                  ? () -> handler.onFailure(CallFailure.TIMEOUT)
                  : () -> handler.onReply(reply));
        };

    CompletableFuture<Void> healthy =
        new ServiceProbe(loop, scenario, List.of(client)).waitUntilHealthy();
    world.runFor(SECONDS.toNanos(10));

    assertThat(healthy).isCompleted();
  }

  /**
   * Requests from 2 s on take {@code latencySeconds}, and are lost if that is the timeout of 10 s.
   */
  @ParameterizedTest
  @CsvSource({"0.5, true, 10", "3, true, 12.1", "10, false, 12.2"})
  void admitsTheFaultOnlyOnceEarlierRequestsAreAnswered(
      double latencySeconds, boolean expectedHealthy, double maxDecisionSeconds) {
    RunContext context =
        createContext(
            seconds -> {
              long endedCount =
                  Math.round(RATE * Math.max(Math.min(seconds, 2), seconds - latencySeconds));
              long lostCount = expectedHealthy ? 0 : Math.max(0, endedCount - 2 * RATE);
              long earlyCount = Math.round(RATE * Math.min(seconds, 9));
              return new LoadCounts(
                  Math.round(RATE * seconds),
                  endedCount - lostCount,
                  lostCount,
                  Math.max(0, earlyCount - endedCount),
                  lostCount);
            });
    CompletableFuture<Void> passed =
        HealthGate.watchUntilFault(context, DOCUMENT.resolve(), Map::of);

    recorder.startRecording(loop.nanoTime());
    world.runFor(Math.round(maxDecisionSeconds * 1e9));

    assertThat(passed).isDone();
    assertThat(passed.isCompletedExceptionally()).isNotEqualTo(expectedHealthy);
  }

  @Test
  void admitsNoFaultAfterAnOutageInTheFirstSecond() {
    RunContext context =
        createContext(
            seconds ->
                new LoadCounts(
                    Math.round(RATE * seconds), Math.round(RATE * seconds) - 70, 70, 0, 70));
    CompletableFuture<Void> passed =
        HealthGate.watchUntilFault(
            context, DOCUMENT.withAssignment("faults.0.at=16s").resolve(), Map::of);

    recorder.startRecording(loop.nanoTime());
    world.runFor(SECONDS.toNanos(16));

    assertThat(passed).isCompletedExceptionally();
  }

  /**
   * The rate rises from time zero, and every request from 3 s to {@code outageEndSeconds} is lost.
   */
  @ParameterizedTest
  @CsvSource({"15, true", "25, false", "60, false"})
  void checksTheSecondsBeforeAFaultThatFollowsARamp(int outageEndSeconds, boolean expectedHealthy) {
    Scenario scenario =
        DOCUMENT
            .withAssignment("workload={rate_profile: [{at: 0s, rate: 100}, {at: 12s, rate: 120}]}")
            .withAssignment("faults.0.at=30s")
            .resolve();
    RunContext context =
        createContext(
            seconds -> {
              long requestCount = Math.round(RATE * seconds);
              long lostCount =
                  Math.round(RATE * Math.max(0, Math.min(seconds, outageEndSeconds) - 3));
              return new LoadCounts(
                  requestCount, requestCount - lostCount, lostCount, 0, lostCount);
            });
    CompletableFuture<Void> passed = HealthGate.watchUntilFault(context, scenario, Map::of);

    recorder.startRecording(loop.nanoTime());
    world.runFor(SECONDS.toNanos(30));

    assertThat(passed).isDone();
    assertThat(passed.isCompletedExceptionally()).isNotEqualTo(expectedHealthy);
  }

  /** 30 slow requests are answered at 13 s, and a surge loses 100 requests/s from 10 s on. */
  @ParameterizedTest
  @CsvSource({"true, 13.2", "false, 10"})
  void lossesOfASurgeDoNotMakeTheServiceUnhealthy(boolean hasCommand, double maxDecisionSeconds) {
    RunContext context =
        createContext(
            seconds -> {
              long requestCount = Math.round(RATE * seconds);
              long lostCount = Math.max(0, requestCount - 10 * RATE);
              long pendingCount = seconds > 8 && seconds < 13 ? 30 : 0;
              return new LoadCounts(
                  requestCount,
                  requestCount - lostCount - pendingCount,
                  lostCount,
                  pendingCount,
                  0);
            });
    CompletableFuture<Void> passed =
        HealthGate.watchUntilFault(
            context, (hasCommand ? DOCUMENT : SURGE_DOCUMENT).resolve(), Map::of);

    recorder.startRecording(loop.nanoTime());
    world.runFor(Math.round(maxDecisionSeconds * 1e9));

    assertThat(passed).isCompleted();
  }

  @Test
  void recordsASurgeOnScheduleWhileTheHealthIsUndecided(@TempDir Path directory) throws Exception {
    Scenario scenario = SURGE_DOCUMENT.resolve();
    ServiceUnderTest.Generators generators =
        new ServiceUnderTest.Generators(Futures::getCompleted, Map::of);
    try (ProcessGroup group = new ProcessGroup(directory, List.of(), event -> {});
        ServiceUnderTest service =
            new ServiceUnderTest(
                scenario,
                createContext(seconds -> LoadCounts.NONE),
                group,
                new RunProxy(scenario, ServiceSpec.CONTROLS),
                generators,
                directory,
                false)) {
      recorder.startRecording(loop.nanoTime());
      CompletableFuture<Void> ended = service.runFault(0, scenario.faults().get(0));
      world.runFor(MILLISECONDS.toNanos(1100));

      assertThat(ended).isCompleted();
    }
  }

  @Test
  void measuresAWholeRecoveryWindowAfterACommandThatOutlastsItsDuration() {
    SystemUnderTest service =
        new SystemUnderTest() {
          @Override
          public List<Step> listPreparationSteps() {
            return List.of();
          }

          @Override
          public CompletableFuture<Void> runFault(int faultIndex, Fault fault) {
            return Futures.sleep(loop, SECONDS.toNanos(300));
          }

          @Override
          public CompletableFuture<Void> runAction(int actionIndex, Action action) {
            throw new UnsupportedOperationException();
          }

          @Override
          public List<String> listActiveFaults() {
            return List.of();
          }

          @Override
          public List<Step> listFinalSteps() {
            return List.of();
          }
        };
    RunContext context = createContext(seconds -> LoadCounts.NONE);

    CompletableFuture<Void> run =
        new RunSequence(DOCUMENT.resolve(), ServiceSpec.CONTROLS, context, ProgressListener.SILENT)
            .run(service);

    assertThat(world.runUntil(run::isDone, SECONDS.toNanos(1000))).isTrue();
    assertThat(recorder.getElapsedNanos()).isGreaterThan(SECONDS.toNanos(315));
  }

  private RunContext createContext(DoubleFunction<LoadCounts> countsAtSeconds) {
    LoadControl load =
        new LoadControl() {
          @Override
          public void setMembership(ChainMembership membership) {}

          @Override
          public void warmUp(WarmUpLoad load, Runnable onFinished) {}

          @Override
          public void startMeasuring(long originNanos) {}

          @Override
          public LoadCounts getCounts() {
            return countsAtSeconds.apply(recorder.getElapsedNanos() / 1e9);
          }

          @Override
          public void endMeasurementAt(long endNanos, Runnable onDecided) {
            onDecided.run();
          }

          @Override
          public void stopAt(long endNanos, Runnable onFinished) {
            onFinished.run();
          }

          @Override
          public void readBack(Runnable onDone) {}
        };
    return new RunContext(loop, load, HostGroup.SINGLE_HOST, recorder);
  }
}
