package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.node.assembly.ServiceControls;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.PeriodArrivals.EarlyStarts;
import dev.marisol.testbed.scenario.OfferedLoad;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The riders of one key partition, on a real or a simulated loop. A run calls {@link #warmUp} any
 * number of times, then {@link #startMeasuring}, {@link #endMeasurementAt}, {@link #stopAt} and
 * {@link #readBack}. Methods and callbacks run on the loop, and times are on its clock.
 */
public final class LoadGenerator {
  private static final long CONDITION_POLL_NANOS = MILLISECONDS.toNanos(5);
  private static final long CAPACITY_POLL_NANOS = SECONDS.toNanos(1);

  /** Often enough that the generator and the gateways compile their request paths with it. */
  private static final long WARM_UP_CAPACITY_POLL_NANOS = MILLISECONDS.toNanos(5);

  /** Shorter than the time for which a request waits for the polls of the nodes. */
  private static final long EXPIRING_TIMEOUT_NANOS = MILLISECONDS.toNanos(1);

  /**
   * Short enough for three retries within a warm-up's collapse, and long enough that the tables of
   * open attempts grow to about the size of a real one.
   */
  private static final long COLLAPSING_TIMEOUT_NANOS = MILLISECONDS.toNanos(750);

  // A bounded warm-up has this many open requests, plus the arrivals of this time.
  private static final int MIN_OPEN_REQUEST_LIMIT = 64;
  private static final double MAX_BACKLOG_SECONDS = 0.1;

  /** Warm-ups last seconds, and must run every step of a journey at its full rate. */
  private static final Duration MAX_WARM_UP_JOURNEY_DURATION = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Scenario scenario;
  private final ArrivalSources sources;
  private final LoadPeriod.Context context;
  private final RiderHistoryWriter history;
  private final JourneyScript measuredScript;

  /** Created in advance, since drawing the journeys in progress would delay the first requests. */
  private final PeriodArrivals measuredArrivals;

  private int warmUpCount;
  private long skippedCount;
  private @Nullable LoadPeriod measuredPeriod;

  /**
   * Creates a generator.
   *
   * @param gateways a client of each gateway, spares included, in tier order
   * @param history receives the measured period; {@link #readBack} closes it
   */
  public LoadGenerator(
      EventLoop loop,
      List<? extends Caller> gateways,
      Scenario scenario,
      ControlSet controls,
      KeyPartition partition,
      RiderHistoryWriter history) {
    this(loop, gateways, scenario, controls, partition, LoopShare.ALL_REQUESTS, history);
  }

  /** Creates one of the generators that share {@code history}, and write to it under its lock. */
  LoadGenerator(
      EventLoop loop,
      List<? extends Caller> gateways,
      Scenario scenario,
      ControlSet controls,
      KeyPartition partition,
      LoopShare share,
      RiderHistoryWriter history) {
    this.loop = loop;
    this.scenario = scenario;
    this.history = history;
    sources = new ArrivalSources(scenario, partition, share);
    RiderRoutes routes = new RiderRoutes(scenario.topology());
    context =
        new LoadPeriod.Context(
            loop,
            List.copyOf(gateways),
            routes,
            scenario,
            scenario.listRiders().stream()
                .map(rider -> RiderPolicy.fromRider(rider, controls))
                .toList(),
            ServiceControls.createCacheLayout(scenario.toChainSettings(controls))
                .controls()
                .hasKeyAffinity(),
            partition,
            share);
    ServiceSpec service = scenario.service();
    measuredScript =
        service == null
            ? RequestFactory.createMeasured(scenario)
            : new ServiceRequestFactory(service, partition, loop::nanoTime);
    measuredArrivals =
        PeriodArrivals.create(
            sources,
            OfferedLoad.fromScenario(scenario),
            LoadSeeds.getArrivalSeed(scenario),
            ChronoUnit.FOREVER.getDuration(),
            measuredScript.canSkipSteps() ? EarlyStarts.RESUMED : EarlyStarts.SENT);
  }

  /** Sends {@code warmUp}. {@code onFinished} runs when none of its attempts is open. */
  public void warmUp(WarmUpLoad warmUp, Runnable onFinished) {
    warmUpCount++;
    double rate = warmUp.rateFactor() * scenario.workload().rateProfile().getMaxRate();
    OfferedLoad load = OfferedLoad.fromConstantRate(rate);
    // The clients of a service keep the cookies and tokens of the warm-up.
    JourneyScript script =
        scenario.service() == null
            ? RequestFactory.createWarmUp(scenario, warmUpCount)
            : measuredScript;
    PeriodArrivals arrivals =
        PeriodArrivals.create(
            sources,
            load,
            LoadSeeds.getWarmUpSeed(scenario, warmUpCount),
            MAX_WARM_UP_JOURNEY_DURATION,
            script.canSkipSteps() ? EarlyStarts.RESUMED : EarlyStarts.OMITTED);
    long originNanos = loop.nanoTime();
    LoadPeriod period =
        new LoadPeriod(
            switch (warmUp.riders()) {
              case TIMING_OUT -> context.withTimeout(EXPIRING_TIMEOUT_NANOS);
              case COLLAPSING -> context.withTimeout(COLLAPSING_TIMEOUT_NANOS);
              case UNCHANGED, BOUNDED -> context;
            },
            arrivals,
            script,
            openNullHistory(),
            originNanos);
    if (warmUp.riders() == WarmUpLoad.Riders.BOUNDED) {
      double loopRate = rate / context.partition().generatorCount() / context.share().loopCount();
      period.limitOpenRequests(MIN_OPEN_REQUEST_LIMIT + Math.round(loopRate * MAX_BACKLOG_SECONDS));
    }
    period.start(WARM_UP_CAPACITY_POLL_NANOS);
    // The JIT must see arrivals on both sides of the end, or it would recompile at the real one.
    period.endMeasurementAt(originNanos + warmUp.durationNanos() / 2);
    period.stopAt(
        originNanos + warmUp.durationNanos(),
        () -> {
          skippedCount += period.getSkippedCount();
          period.stopRetrying();
          runWhen(period::isIdle, onFinished);
        });
  }

  /** Returns how long before time zero the generators of {@code scenario} begin to send. */
  public static Duration getLeadIn(Scenario scenario) {
    return scenario.service() == null ? Duration.ZERO : scenario.workload().getMaxJourneyDuration();
  }

  /** Starts the recorded arrivals. {@code originNanos} must be at least {@link #getLeadIn} away. */
  public void startMeasuring(long originNanos) {
    measuredPeriod =
        new LoadPeriod(context, measuredArrivals, measuredScript, history, originNanos);
    measuredPeriod.start(CAPACITY_POLL_NANOS);
  }

  /**
   * Starts an unrecorded period of a live chain's load at a constant rate, on the real trains.
   *
   * @param latencyListener gets the nanoseconds that each timely answer to a welcome rider took
   */
  LoadPeriod startLivePeriod(double requestsPerSecond, long seed, LongConsumer latencyListener) {
    PeriodArrivals arrivals =
        PeriodArrivals.create(
            sources,
            OfferedLoad.fromConstantRate(requestsPerSecond),
            seed,
            ChronoUnit.FOREVER.getDuration(),
            EarlyStarts.RESUMED);
    JourneyScript script = RequestFactory.createLive(scenario, seed);
    LoadPeriod period =
        new LoadPeriod(context, arrivals, script, openNullHistory(), loop.nanoTime());
    period.makeEndless(latencyListener);
    period.start(CAPACITY_POLL_NANOS);
    return period;
  }

  /**
   * Ends the measured period at {@code endNanos}, and keeps the load running. Stopping it would end
   * an overload, and the requests that are still open would then succeed.
   *
   * @param onDecided runs once every request and journey of the period has ended, or is too late
   */
  public void endMeasurementAt(long endNanos, Runnable onDecided) {
    LoadPeriod period = getMeasuredPeriod();
    period.endMeasurementAt(endNanos);
    long deadlineNanos = endNanos + scenario.getMaxLoadTail().toNanos();
    loop.schedule(
        Math.max(0, endNanos - loop.nanoTime()),
        () ->
            runWhen(
                () -> period.isMeasurementComplete() || loop.nanoTime() > deadlineNanos,
                onDecided));
  }

  /** Ends the arrivals at {@code endNanos}. {@code onFinished} runs when no request is open. */
  public void stopAt(long endNanos, Runnable onFinished) {
    LoadPeriod period = getMeasuredPeriod();
    Runnable onIdle =
        () -> {
          period.cutOffJourneys();
          onFinished.run();
        };
    period.stopAt(endNanos, () -> runWhen(period::isIdle, onIdle));
  }

  /** Reads every attempted booking back, closes the history, and runs {@code onFinished}. */
  public void readBack(Runnable onFinished) {
    readBookings(
        () -> {
          closeHistory(getCounts().requestCount());
          onFinished.run();
        });
  }

  /** Reads back the bookings of this loop, and leaves the history open. */
  void readBookings(Runnable onFinished) {
    ReadBackPhase readBack = getMeasuredPeriod().getReadBack();
    readBack.start();
    runWhen(readBack::isFinished, onFinished);
  }

  /** Sends later attempts to the gateways of {@code membership}. */
  public void setMembership(ChainMembership membership) {
    context.routes().setMembership(membership);
  }

  /** Returns the arrivals that all warm-ups so far have skipped. */
  long getSkippedCount() {
    return skippedCount;
  }

  public LoadCounts getCounts() {
    return measuredPeriod == null ? LoadCounts.NONE : measuredPeriod.getCounts();
  }

  private LoadPeriod getMeasuredPeriod() {
    if (measuredPeriod == null) {
      throw new IllegalStateException("startMeasuring has not been called");
    }
    return measuredPeriod;
  }

  private static RiderHistoryWriter openNullHistory() {
    try {
      return new RiderHistoryWriter(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code requestCount} is the sum over all loops that share the history. They must be idle. */
  void closeHistory(long requestCount) {
    try (history) {
      history.writeEnd(requestCount);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the rider history", e);
    }
  }

  private void runWhen(BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      loop.schedule(CONDITION_POLL_NANOS, () -> runWhen(condition, action));
    }
  }
}
