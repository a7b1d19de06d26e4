package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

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
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.CostModel;
import dev.marisol.services.settings.Operation;
import dev.marisol.services.settings.ServiceTimeDistribution;
import dev.marisol.services.settings.Tier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WorkerStageTest {
  private static final long SECOND = SECONDS.toNanos(1);
  private static final Message READ = new ReadAvailability(0);

  private static final Message BOOKING = new BookSeat(0, "id", 0, 0);

  private final SimulatedWorld world = new SimulatedWorld(1, 1);
  private final Environment environment = world.getNode(0).start();
  private final EventLoop loop = environment.loop();
  private final WorkerClock clock = new WorkerClock(loop);
  private final Metrics metrics = new Metrics();
  private final Map<Priority, Integer> refusedCounts = new HashMap<>();

  /** Of the requests that were served after their timeout, or refused after a wait. */
  private final List<Long> lateArrivalTimes = new ArrayList<>();

  private long queueTimeoutNanos = 10 * SECOND;
  private CostModel costs = CostModel.DEFAULT;
  private long timeoutNanos = SECOND;
  private long maxLatencyNanos;
  private long maxRefusalNanos;

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 750, 1500, 5000, 45000})
  void servesItsCapacityExactlyUnderOverload(double capacity) {
    queueTimeoutNanos = Long.MAX_VALUE;
    WorkerStage stage = createStage(capacity, 5, AdmissionPolicy.UNLIMITED);
    long durationNanos = (long) (20_000 / capacity * SECOND);
    offerLoad(stage, 2 * capacity, durationNanos, Priority.NORMAL);

    world.runFor(durationNanos);

    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(20_000, withinPercentage(1));
  }

  @Test
  void keepsItsCapacityWhenTheLoopPollsLessOftenThanServicesEnd() {
    WorkerStage stage = createStage(5000, 1, createAdmission());
    // The start of an overload cannot be told from a burst, whose queue takes 3.2 s to drain.
    pollUnderOverload(stage, 550);
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(650));
    maxLatencyNanos = 0;
    pollUnderOverload(stage, 250);
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(420));
    long burstServedCount = metrics.getValue(Metric.SERVED);
    assertThat(burstServedCount).isCloseTo(16_000, withinPercentage(1));
    maxLatencyNanos = 0;

    pollUnderOverload(stage, 1000);

    assertThat(metrics.getValue(Metric.SERVED) - burstServedCount)
        .isCloseTo(20_000, withinPercentage(1));
    assertThat(maxLatencyNanos).isLessThan(SECOND / 7);
    assertThat(maxRefusalNanos).isZero();
  }

  /** The limit of 0.2.0. The longer queue for bursts, which loses fewer requests, takes 620 ms. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void answersWithinHalfOfTheTimeoutAtTheStartOfAnOverload() {
    pollUnderOverload(createStage(5000, 1, createAdmission()), 350);

    assertThat(maxLatencyNanos).isLessThan(SECOND / 2);
  }

  @Test
  void answersEverythingAdmittedWhenCostlyBookingsSurge() {
    costs = new CostModel(ServiceTimeDistribution.UNIFORM, 5, 0, 0);
    timeoutNanos = SECOND / 4;
    WorkerStage stage = createStage(250, 4, createAdmission());
    offerLoad(stage, 120, 60 * SECOND, Priority.NORMAL);
    offerLoad(stage, 5, 60 * SECOND, Priority.CRITICAL);
    for (int surge = 0; surge < 12; surge++) {
      world.runFor(5 * SECOND);
      offerLoad(stage, 150, SECOND / 2, Priority.CRITICAL);
    }

    assertThat(refusedCounts).containsKey(Priority.CRITICAL);
    assertThat(maxLatencyNanos).isLessThan(timeoutNanos);
    assertThat(maxRefusalNanos).isLessThan(MILLISECONDS.toNanos(50));
  }

  @Test
  void servesNoBackgroundWorkWhileItShedsBookings() {
    timeoutNanos = SECOND / 5;
    WorkerStage stage = createStage(100, 80, createAdmission());
    offerLoad(stage, 150, 12 * SECOND, Priority.CRITICAL);
    world.runFor(2 * SECOND);
    for (int count = 0; count < 1000; count++) {
      submitRequest(stage, Priority.BACKGROUND);
      world.runFor(MILLISECONDS.toNanos(10));
    }

    assertThat(refusedCounts).containsEntry(Priority.BACKGROUND, 1000);
  }

  @Test
  void reportsFullQueueWhenStalenessBoundsItBeforeTheTimeout() {
    timeoutNanos = 30 * SECOND;
    QueueDelayLimit limit =
        new QueueDelayLimit(Duration.ofNanos(timeoutNanos), 7, Duration.ofMillis(20));
    MeasuredAdmission admission =
        new MeasuredAdmission(
            clock, limit, Mode.ENFORCE, Tier.STORE, 2 * SECOND, queueTimeoutNanos);
    offerLoad(createStage(1000, 5, admission), 3000, 6 * SECOND, Priority.NORMAL);
    world.runFor(5 * SECOND);

    assertThat((double) admission.getBacklogNanos())
        .isCloseTo(limit.getLimitNanos(Priority.NORMAL, Deadline.NONE, 0), withinPercentage(10));
  }

  @Test
  void staysBusyOnAbandonedWorkWithoutControls() {
    WorkerStage stage = createStage(1000, 5, AdmissionPolicy.UNLIMITED);
    offerLoad(stage, 2000, 30 * SECOND, Priority.NORMAL);

    world.runFor(30 * SECOND);

    assertThat(metrics.getValue(Metric.WASTED))
        .isGreaterThan(metrics.getValue(Metric.SERVED) * 9 / 10);
    assertThat(maxLatencyNanos).isBetween(10 * SECOND, 11 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "1000, 5", "1000, 100", "200, 5", "50000, 5"})
  void shedsAlmostNothingAtEightyPercentLoad(double capacity, int serviceMillis) {
    long durationNanos = (long) (100_000 / capacity * SECOND);
    offerLoad(
        createStage(capacity, serviceMillis, createAdmission()),
        0.8 * capacity,
        durationNanos,
        Priority.NORMAL);

    world.runFor(durationNanos);

    assertThat(metrics.getValue(Metric.SHED)).isLessThan(80);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 5, 20, 40})
  void answersEverythingAdmittedThroughSuddenSlowdown(double factor) {
    WorkerStage stage = createStage(1000, 5, createAdmission());
    offerLoad(stage, 800, 10 * SECOND, Priority.NORMAL);
    world.runFor(2 * SECOND);
    stage.setSlowdown(factor);
    world.runFor(4 * SECOND);
    stage.setSlowdown(1);
    world.runFor(SECOND);
    long shedCount = metrics.getValue(Metric.SHED);
    world.runFor(4 * SECOND);

    assertThat(shedCount).isPositive().isEqualTo(metrics.getValue(Metric.SHED));
    assertThat(maxLatencyNanos).isLessThan(SECOND);
    assertThat(maxRefusalNanos).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probesWithSyntheticWorkWhileServiceTimeExceedsDeadline(boolean isChained) {
    WorkerStage stage = createStage(1000, 5, createAdmission(isChained));
    offerLoad(stage, 500, 20 * SECOND, Priority.NORMAL);
    world.runFor(SECOND);
    stage.setSlowdown(400);
    world.runFor(8 * SECOND);
    maxLatencyNanos = 0;
    stage.setSlowdown(1);
    world.runFor(4 * SECOND);
    long shedCount = metrics.getValue(Metric.SHED);
    world.runFor(4 * SECOND);

    assertThat(maxLatencyNanos).isPositive().isLessThan(SECOND);
    assertThat(metrics.getValue(Metric.SHED)).isEqualTo(shedCount);
  }

  /**
   * No admission on arrival can foresee a slowdown. What was queued before it may time out, at most
   * 0.55 s of work, and nothing that arrives once it has shown does.
   */
  @ParameterizedTest
  @CsvSource({"1.2, 0", "2, 100", "5, 420", "20, 550"})
  void slowdownDuringABurstFailsOnlyWhatWasAlreadyQueued(double factor, int maxLateCount) {
    WorkerStage stage = createStage(1000, 5, createAdmission());
    offerLoad(stage, 500, 10 * SECOND, Priority.NORMAL);
    world.runFor(2 * SECOND);
    offerLoad(stage, 1500, 8 * SECOND, Priority.NORMAL);
    world.runFor(MILLISECONDS.toNanos(500));
    assertThat(refusedCounts).isEmpty();

    long slowdownNanos = loop.nanoTime();
    stage.setSlowdown(factor);
    world.runFor(9 * SECOND);

    assertThat(lateArrivalTimes).hasSizeLessThanOrEqualTo(maxLateCount);
    assertThat(lateArrivalTimes)
        .allMatch(nanos -> nanos < slowdownNanos + MILLISECONDS.toNanos(100));
  }

  @Test
  void shedsHedgesBeforeFirstAttempts() {
    AdmissionPolicy admission = createAdmission();
    offerLoad(createStage(1000, 5, admission), 1500, SECOND, Priority.NORMAL);
    world.runFor(MILLISECONDS.toNanos(700));
    RequestContext original =
        RequestContext.DEFAULT.withDeadline(Deadline.of(loop, loop.nanoTime(), SECOND));

    assertThat(admission.tryAdmit(READ, original.asRetry())).isNull();
    assertThat(admission.tryAdmit(READ, original)).isNotNull();
  }

  @Test
  void shedsLowestPriorityFirst() {
    WorkerStage stage = createStage(1000, 5, createAdmission());
    offerLoad(stage, 300, 20 * SECOND, Priority.CRITICAL);
    offerLoad(stage, 300, 20 * SECOND, Priority.ofRank(1));
    offerLoad(stage, 2000, 20 * SECOND, Priority.ofRank(0));

    world.runFor(20 * SECOND);

    assertThat(refusedCounts).doesNotContainKey(Priority.CRITICAL);
    assertThat(refusedCounts.getOrDefault(Priority.ofRank(1), 0)).isLessThan(120);
    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(20_000, withinPercentage(1));
  }

  @ParameterizedTest
  @EnumSource(ServiceTimeDistribution.Type.class)
  void keepsItsMeanAndShedsAlmostNothingAtSeventyPercentLoad(ServiceTimeDistribution.Type type) {
    costs = new CostModel(new ServiceTimeDistribution(type, 1.5, 0.05, 20), 1, 0, 0);
    offerLoad(createStage(1000, 5, createAdmission()), 700, 200 * SECOND, Priority.NORMAL);
    world.runFor(200 * SECOND);
    assertThat(metrics.getValue(Metric.BUSY_NANOS)).isCloseTo(140 * SECOND, withinPercentage(3));
    assertThat(metrics.getValue(Metric.SHED)).isLessThan(20);
  }

  @Test
  void chargesBookingsAndRefusalsTheirCosts() {
    costs = new CostModel(ServiceTimeDistribution.UNIFORM, 5, 0.1, 0);
    offerLoad(createStage(1000, 5, createAdmission()), 5100, 20 * SECOND, Priority.CRITICAL);
    world.runFor(20 * SECOND);
    // Each second, 100 bookings and 5,000 refusals cost 500 queries each.
    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(2000, withinPercentage(5));
  }

  @Test
  void servesPollsBeforeTheQueueAndChargesThem() {
    costs = new CostModel(ServiceTimeDistribution.UNIFORM, 1, 0, 2);
    WorkerStage stage = createStage(1000, 5, createAdmission());
    offerLoad(stage, 2000, 10 * SECOND, Priority.NORMAL);
    List<Boolean> pollResults = new ArrayList<>();
    for (int poll = 1; poll <= 500; poll++) {
      stage.submitOverhead(
          Operation.POLL,
          RequestContext.DEFAULT,
          new ServiceStage.Work() {
            @Override
            public void onServed() {
              pollResults.add(true);
            }

            @Override
            public void onRefused(Refusal refusal) {
              pollResults.add(false);
            }
          });
      world.runFor(MILLISECONDS.toNanos(20));
      assertThat(pollResults.size()).isBetween(poll - 1, poll);
    }
    assertThat(pollResults).containsOnly(true);
    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(9000, withinPercentage(2));
  }

  @Test
  void absorbsBurstThatFitsTheDeadline() {
    WorkerStage stage = createStage(1000, 5, createAdmission());
    offerLoad(stage, 500, 10 * SECOND, Priority.NORMAL);
    world.runFor(2 * SECOND);
    offerLoad(stage, 3000, SECOND / 10, Priority.NORMAL);
    world.runFor(8 * SECOND);
    assertThat(refusedCounts).isEmpty();
    assertThat(maxLatencyNanos).isBetween(SECOND / 5, SECOND / 2);
  }

  @Test
  void leavesRoomForBookingsWhenTheDeadlineBoundsTheQueue() {
    timeoutNanos = SECOND / 10;
    WorkerStage stage = createStage(200, 25, createAdmission());
    offerLoad(stage, 90, 21 * SECOND, Priority.CRITICAL);
    world.runFor(SECOND);
    offerLoad(stage, 700, 20 * SECOND, Priority.NORMAL);
    world.runFor(20 * SECOND);
    assertThat(refusedCounts.getOrDefault(Priority.CRITICAL, 0)).isLessThan(36);
    assertThat(maxLatencyNanos).isLessThan(timeoutNanos);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 350, 450, 500, 600})
  void answersEverythingAdmittedByAServiceThatStaysVerySlow(int serviceMillis) {
    offerLoad(
        createStage(5000.0 / serviceMillis, serviceMillis, createAdmission()),
        90,
        65 * SECOND,
        Priority.CRITICAL);
    world.runFor(5 * SECOND);
    maxLatencyNanos = 0;
    maxRefusalNanos = 0;
    world.runFor(60 * SECOND);
    assertThat(maxLatencyNanos).isLessThan(SECOND);
    assertThat(maxRefusalNanos).isZero();
  }

  @Test
  void admitsNoReadThatItsWaitWouldMakeStale() {
    timeoutNanos = 30 * SECOND;
    offerLoad(createStage(1000, 5, createAdmission()), 3000, 20 * SECOND, Priority.ofRank(1));
    world.runFor(20 * SECOND);
    assertThat(maxLatencyNanos).isLessThan(SECOND);
  }

  /** The burst queues for 1 s, which is half of {@code max_staleness}. */
  @ParameterizedTest
  @CsvSource({"GATEWAY, false", "BOOKING, false", "STORE, true"})
  void onlyTiersAboveTheCacheQueueReadsForOverAThirdOfMaxStaleness(
      Tier tier, boolean expectsSheds) {
    timeoutNanos = 10 * SECOND;
    QueueDelayLimit limit =
        new QueueDelayLimit(Duration.ofNanos(timeoutNanos), 7, Duration.ofMillis(20));
    WorkerStage stage =
        createStage(
            1000,
            1,
            new MeasuredAdmission(clock, limit, Mode.ENFORCE, tier, 2 * SECOND, queueTimeoutNanos));
    offerLoad(stage, 500, 2 * SECOND, Priority.NORMAL);
    world.runFor(2 * SECOND);

    offerLoad(stage, 2000, SECOND, Priority.NORMAL);
    world.runFor(3 * SECOND);

    assertThat(refusedCounts.containsKey(Priority.NORMAL)).isEqualTo(expectsSheds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuesOnlyBrieflyWhileTheNextTierSheds(boolean isChained) {
    WorkerStage stage = createStage(10_000, 1, createAdmission(isChained));
    offerLoad(stage, 20_000, 5 * SECOND, Priority.NORMAL);
    for (int step = 0; step < 500; step++) {
      stage.trackDownstream(RequestContext.DEFAULT, reply -> {}).reply(Refusal.SHED);
      world.runFor(MILLISECONDS.toNanos(10));
    }
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(20));
    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(50_000, withinPercentage(1));
  }

  @Test
  void queuesBookingsOnlyBrieflyWhileTheNextTierShedsThem() {
    WorkerStage stage = createStage(10_000, 1, createAdmission());
    offerLoad(stage, 20_000, 5 * SECOND, Priority.CRITICAL);
    RequestContext booking = RequestContext.DEFAULT.withPriority(Priority.CRITICAL);
    for (int step = 0; step < 500; step++) {
      stage.trackDownstream(booking, reply -> {}).reply(Refusal.SHED);
      world.runFor(MILLISECONDS.toNanos(10));
    }
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(25));
    assertThat(metrics.getValue(Metric.SERVED)).isCloseTo(50_000, withinPercentage(1));
  }

  private AdmissionPolicy createAdmission(boolean isChained) {
    return isChained
        ? new ChainedAdmission(AdmissionPolicy.UNLIMITED, createAdmission())
        : createAdmission();
  }

  private AdmissionPolicy createAdmission() {
    return createAdmission(Tier.STORE);
  }

  private AdmissionPolicy createAdmission(Tier tier) {
    return new MeasuredAdmission(
        clock, QueueDelayLimit.DEFAULT, Mode.ENFORCE, tier, 2 * SECOND, queueTimeoutNanos);
  }

  private WorkerStage createStage(double capacity, int serviceMillis, AdmissionPolicy admission) {
    ChainSettings.Stage settings =
        new ChainSettings.Stage(
            capacity,
            MILLISECONDS.toNanos(serviceMillis),
            Integer.MAX_VALUE,
            queueTimeoutNanos,
            costs,
            0,
            1);
    DeadlinePolicy deadlines =
        admission.equals(AdmissionPolicy.UNLIMITED)
            ? DeadlinePolicy.PER_ATTEMPT
            : DeadlinePolicy.END_TO_END;
    return new WorkerStage(
        settings, loop, clock, environment.random(), admission, deadlines, metrics);
  }

  /** Offers 10,000 requests/s to a stage whose loop runs every 4 ms. */
  private void pollUnderOverload(WorkerStage stage, int pollCount) {
    for (int poll = 0; poll < pollCount; poll++) {
      for (int request = 0; request < 40; request++) {
        submitRequest(stage, Priority.NORMAL);
      }
      world.getNode(0).pause();
      world.runFor(MILLISECONDS.toNanos(4));
      world.getNode(0).resume();
      world.runFor(0);
    }
  }

  private void offerLoad(WorkerStage stage, double rate, long durationNanos, Priority priority) {
    long gapNanos = (long) (environment.random().nextExponential() / rate * SECOND);
    if (gapNanos < durationNanos) {
      loop.schedule(
          gapNanos,
          () -> {
            submitRequest(stage, priority);
            offerLoad(stage, rate, durationNanos - gapNanos, priority);
          });
    }
  }

  private void submitRequest(WorkerStage stage, Priority priority) {
    long startNanos = loop.nanoTime();
    stage.submit(
        priority.isCritical() ? BOOKING : READ,
        new RequestContext(Deadline.of(loop, startNanos, timeoutNanos), priority, false),
        new ServiceStage.Work() {
          @Override
          public void onServed() {
            maxLatencyNanos = Math.max(maxLatencyNanos, loop.nanoTime() - startNanos);
            if (loop.nanoTime() - startNanos > timeoutNanos) {
              lateArrivalTimes.add(startNanos);
            }
          }

          @Override
          public void onRefused(Refusal refusal) {
            maxRefusalNanos = Math.max(maxRefusalNanos, loop.nanoTime() - startNanos);
            if (loop.nanoTime() > startNanos) {
              lateArrivalTimes.add(startNanos);
            }
            refusedCounts.merge(priority, 1, Integer::sum);
          }
        });
  }
}
