package dev.marisol.testbed.phase;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** This host sends 1,000 requests/s, another has only nodes, and the trigger starts at 20 s. */
class RunWatchdogTest {
  private static final double RATE = 1000;
  private static final double TRIGGER_SECONDS = 20;

  private final SimulatedWorld world = new SimulatedWorld(1, 0);
  private final RunRecorder recorder = new RunRecorder(world.getLoop(), event -> {});
  private final List<Double> endSeconds = new ArrayList<>();
  private double silenceStartSeconds = Double.POSITIVE_INFINITY;
  private double silenceEndSeconds = Double.POSITIVE_INFINITY;

  @ParameterizedTest
  @CsvSource({"0, 100, 1, 1, 15", "0, 100, 1, 10, 25", "15, 100, 0.2, 1, 20"})
  void endsRunThatLosesMuchInThePreTriggerPeriod(
      double fromSeconds, double toSeconds, double share, int timeoutSeconds, double maxSeconds) {
    startWatchdog(fromSeconds, toSeconds, share, timeoutSeconds);

    world.runFor(SECONDS.toNanos(100));

    assertThat(endSeconds).singleElement().matches(seconds -> seconds <= maxSeconds);
  }

  @ParameterizedTest
  @CsvSource({"0, 10, 1, 1", "0, 10, 1, 10", "20, 100, 1, 1", "0, 20, 0.04, 1"})
  void keepsRunThatLosesLittleInThePreTriggerPeriod(
      double fromSeconds, double toSeconds, double share, int timeoutSeconds) {
    startWatchdog(fromSeconds, toSeconds, share, timeoutSeconds);

    world.runFor(SECONDS.toNanos(100));

    assertThat(endSeconds).isEmpty();
  }

  @Test
  void keepsRunWhoseLossesFollowTheLossOfAHost() {
    silenceStartSeconds = 14;
    silenceEndSeconds = 50;
    startWatchdog(14, 100, 1, 1);

    world.runFor(SECONDS.toNanos(44));
    recorder.recordEvent(time -> new Event.HostLost(SECONDS.toNanos(14), 1, List.of()));
    world.runFor(SECONDS.toNanos(50));

    assertThat(endSeconds).isEmpty();
  }

  @Test
  void endsRunOnceASilentHostReportsAgain() {
    silenceStartSeconds = 14;
    silenceEndSeconds = 25;
    startWatchdog(14, 100, 1, 1);

    world.runFor(SECONDS.toNanos(100));

    assertThat(endSeconds).containsExactly(25.0);
  }

  @Test
  void endsRunWhoseFinalStepsDoNotFinish() {
    startWatchdog(0, 0, 0, 1).limitFinalSteps(world.getLoop().nanoTime() + SECONDS.toNanos(40));

    world.runFor(SECONDS.toNanos(1000));

    assertThat(endSeconds).containsExactly(40.0 + 60 + 1 + 40);
  }

  /** The {@code share} of the requests from {@code fromSeconds} to {@code toSeconds} times out. */
  private RunWatchdog startWatchdog(
      double fromSeconds, double toSeconds, double share, int timeoutSeconds) {
    String yaml =
        """
        workload: {rate: 1000, booking_share: 0}
        rider: {timeout: %ds}
        faults: [{at: 20s, type: flush, target: cache}]
        """
            .formatted(timeoutSeconds);
    Losses losses = new Losses(fromSeconds, toSeconds, share, timeoutSeconds);
    LoadControl load =
        (LoadControl)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LoadControl.class},
                (proxy, getCounts, arguments) -> losses.getCounts(getSeconds()));
    recorder.startRecording(world.getLoop().nanoTime());
    RunWatchdog watchdog =
        new RunWatchdog(
            ScenarioDocument.parse(yaml, "watched").resolve(),
            new RunContext(world.getLoop(), load, new OtherHost(), recorder),
            reason -> endSeconds.add(getSeconds()));
    watchdog.watchPreTriggerPeriod();
    return watchdog;
  }

  private double getSeconds() {
    return recorder.getElapsedNanos() / 1e9;
  }

  private record Losses(double fromSeconds, double toSeconds, double share, int timeoutSeconds) {
    LoadCounts getCounts(double seconds) {
      long requestCount = Math.round(RATE * seconds);
      double expiredSeconds = seconds - timeoutSeconds;
      return new LoadCounts(
          requestCount,
          requestCount - countUntil(seconds),
          countUntil(expiredSeconds),
          0,
          countUntil(Math.min(expiredSeconds, TRIGGER_SECONDS - 1)));
    }

    private long countUntil(double seconds) {
      return Math.round(share * RATE * Math.max(0, Math.min(seconds, toSeconds) - fromSeconds));
    }
  }

  private final class OtherHost implements HostGroup {
    @Override
    public CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
      throw new UnsupportedOperationException("the watchdog must need no agreement");
    }

    @Override
    public List<HostProgress> listOtherProgress() {
      double seconds = getSeconds();
      long second =
          (long) (seconds < silenceEndSeconds ? Math.min(seconds, silenceStartSeconds) : seconds);
      return List.of(new HostProgress(second, LoadCounts.NONE, LoadCounts.NONE, 0, 0, 0));
    }
  }
}
