package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Closed-loop clients on a stage of 600 bookings/s, after 20 s of 10 bookings/s. */
class QueuedBookingLimitTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final Environment environment = world.getNode(0).start();
  private final EventLoop loop = environment.loop();
  private final Metrics metrics = new Metrics();
  private final WorkerStage stage = createStage();
  private int servedCount;
  private int shedCount;
  private long maxLatencyNanos;

  @BeforeEach
  void runQuietPeriod() {
    for (int count = 0; count < 200; count++) {
      submitBooking(/* isRepeated= */ false);
      world.runFor(MILLISECONDS.toNanos(100));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Its queue would break the bound on store attempts if the load ended",
      withExceptions = AssertionError.class)
  void servesBulkLoadAfterAQuietPeriod() {
    runClients(64, 20 * SECOND);

    assertThat(shedCount).isZero();
    assertThat(servedCount).isGreaterThan(11_000);
  }

  @Test
  @ExpectedToFail(
      value = "A tier may queue only 4% of a window's requests",
      withExceptions = AssertionError.class)
  void servesOneBatchPerSecondBelowTheCapacity() {
    for (int second = 0; second < 130; second++) {
      shedCount = 0;
      for (int count = 0; count < 100; count++) {
        submitBooking(/* isRepeated= */ false);
      }
      world.runFor(SECOND);
    }

    assertThat(shedCount).isZero();
  }

  @Test
  void keepsQueueShortFromTheStartOfASurge() {
    for (int count = 0; count < 200; count++) {
      submitBooking(/* isRepeated= */ true);
      world.runFor(MICROSECONDS.toNanos(300));
    }
    world.runFor(5 * SECOND);

    assertThat(shedCount).isPositive();
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(60));
  }

  @Test
  void shedsReadsOfBookingsAndNoBookingInAnOverloadOfThoseReads() {
    Message read = new ReadBooking(0, "id");
    for (int millis = 0; millis < 5000; millis++) {
      stage.submit(read, createContext(Priority.NORMAL), new IgnoredWork());
      if (millis % 50 == 0) {
        submitBooking(/* isRepeated= */ false);
      }
      world.runFor(MILLISECONDS.toNanos(1));
    }

    assertThat(metrics.getValue(Metric.SHED)).isGreaterThan(1000);
    assertThat(shedCount).isZero();
  }

  private static final class IgnoredWork implements ServiceStage.Work {
    @Override
    public void onServed() {}

    @Override
    public void onRefused(Refusal refusal) {}
  }

  private RequestContext createContext(Priority priority) {
    return new RequestContext(Deadline.of(loop, loop.nanoTime(), SECOND), priority, false);
  }

  private void runClients(int clientCount, long durationNanos) {
    for (int client = 0; client < clientCount; client++) {
      submitBooking(/* isRepeated= */ true);
    }
    world.runFor(durationNanos);
  }

  private void submitBooking(boolean isRepeated) {
    long startNanos = loop.nanoTime();
    stage.submit(
        new BookSeat(0, "id", 0, 0),
        createContext(Priority.CRITICAL),
        new ServiceStage.Work() {
          @Override
          public void onServed() {
            servedCount++;
            maxLatencyNanos = Math.max(maxLatencyNanos, loop.nanoTime() - startNanos);
            repeatAfter(MILLISECONDS.toNanos(1));
          }

          @Override
          public void onRefused(Refusal refusal) {
            shedCount++;
            repeatAfter(SECOND);
          }

          private void repeatAfter(long delayNanos) {
            if (isRepeated) {
              loop.schedule(delayNanos, () -> submitBooking(isRepeated));
            }
          }
        });
  }

  private WorkerStage createStage() {
    WorkerClock clock = new WorkerClock(loop);
    MeasuredAdmission measured =
        new MeasuredAdmission(
            clock, QueueDelayLimit.DEFAULT, Mode.ENFORCE, Tier.BOOKING, 2 * SECOND, 10 * SECOND);
    return new WorkerStage(
        new ChainSettings.Stage(600, MILLISECONDS.toNanos(5), Integer.MAX_VALUE, 10 * SECOND),
        loop,
        clock,
        environment.random(),
        new ChainedAdmission(new QueuedBookingLimit(clock, measured), measured),
        DeadlinePolicy.END_TO_END,
        metrics);
  }
}
