package dev.marisol.testbed.load;

import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The arrivals of one period with their riders and history: a warm-up step or the measured period.
 * Both run exactly this code, or the JIT would discard what it compiled in the warm-up at time
 * zero.
 */
final class LoadPeriod {
  /** What all periods of one event loop share. {@code policies} are by population. */
  record Context(
      EventLoop loop,
      List<Caller> gateways,
      RiderRoutes routes,
      Scenario scenario,
      List<RiderPolicy> policies,
      boolean hasKeyAffinity,
      KeyPartition partition,
      LoopShare share) {
    Context withTimeout(long timeoutNanos) {
      List<RiderPolicy> changed =
          policies.stream().map(policy -> policy.withTimeout(timeoutNanos)).toList();
      return new Context(
          loop, gateways, routes, scenario, changed, hasKeyAffinity, partition, share);
    }
  }

  private final EventLoop loop;
  private final Scenario scenario;
  private final long originNanos;
  private final JourneyScript script;
  private final List<Population> populations;

  /** By population. A scenario without populations has one, and does not use the engine. */
  private final RiderClient[] clients;

  private final List<ArrivalStream> streams;
  private final JourneyEngine engine;
  private final ReadBackPhase readBack;
  private final List<OpenLoopSender> senders = new ArrayList<>();
  private final CapacityPoller poller;
  private final boolean pollsCapacity;
  private long maxOpenRequestCount = Long.MAX_VALUE;
  private long skippedCount;
  private boolean keepsBookings = true;
  private long measuredDurationNanos = Long.MAX_VALUE;
  private boolean acceptsJourneySample;

  LoadPeriod(
      Context context,
      PeriodArrivals arrivals,
      JourneyScript script,
      RiderHistoryWriter history,
      long originNanos) {
    this.originNanos = originNanos;
    this.script = script;
    loop = context.loop();
    scenario = context.scenario();
    populations = context.scenario().workload().populations();
    clients =
        context.policies().stream()
            .map(policy -> new RiderClient(context, policy, history, originNanos))
            .toArray(RiderClient[]::new);
    engine =
        new JourneyEngine(
            context.loop(), arrivals, script, this::sendRequest, history, originNanos);
    readBack = new ReadBackPhase(context, history, originNanos);
    streams = arrivals.streams();
    for (ArrivalStream stream : streams) {
      int population = senders.size();
      senders.add(
          new OpenLoopSender(
              context.loop(), stream, originNanos, arrival -> onArrival(population, arrival)));
    }
    poller =
        new CapacityPoller(
            context.loop(),
            context.routes().redirectClients(context.gateways()),
            history,
            originNanos);
    boolean isChain = context.scenario().service() == null;
    pollsCapacity =
        isChain && context.partition().generatorIndex() == 0 && context.share().loopIndex() == 0;
  }

  void start(long capacityPollIntervalNanos) {
    senders.forEach(OpenLoopSender::start);
    engine.start();
    if (pollsCapacity) {
      poller.start(capacityPollIntervalNanos);
    }
  }

  /**
   * Ends the measured period at {@code endNanos} on the loop's clock. The arrivals go on at the
   * rate of that time, since a later peak or dip of the profile would decide its last requests.
   */
  void endMeasurementAt(long endNanos) {
    measuredDurationNanos = endNanos - originNanos;
    acceptsJourneySample = acceptsJourneySample(Duration.ofNanos(measuredDurationNanos));
    Arrays.stream(clients).forEach(client -> client.endMeasurementAfter(measuredDurationNanos));
    engine.endMeasurementAfter(measuredDurationNanos);
    streams.forEach(stream -> stream.holdLevelFrom(measuredDurationNanos));
  }

  /**
   * The counts of journeys stay exact where that costs little, where a limit needs them, and for a
   * user's service, whose sessions may fail in any way. A sample must be of journeys that started
   * after the trigger, and at the rate of the last ones.
   */
  private boolean acceptsJourneySample(Duration measuredDuration) {
    Duration journeyDuration = scenario.workload().getMaxJourneyDuration();
    Duration earliestStart = measuredDuration.minus(Scenario.FINAL_PERIOD).minus(journeyDuration);
    return scenario.service() == null
        && journeyDuration.compareTo(Scenario.FINAL_PERIOD) > 0
        && earliestStart.compareTo(scenario.getRecoveryWindowStart(scenario.getTriggerEnd())) >= 0
        && scenario.workload().rateProfile().isConstantBetween(earliestStart, measuredDuration)
        && scenario.expectations().values().stream()
            .allMatch(expectation -> expectation.limits().maxLostJourneys() == null);
  }

  /**
   * Returns whether every request of the measured period has been sent and ended, and every journey
   * has ended or can be judged from a sample.
   */
  boolean isMeasurementComplete() {
    return senders.stream().allMatch(sender -> sender.hasSentAllBefore(measuredDurationNanos))
        && Arrays.stream(clients).noneMatch(RiderClient::hasOpenMeasuredRequests)
        && !engine.hasUndecidedJourneys(acceptsJourneySample);
  }

  /** Ends the arrivals at {@code endNanos} on the loop's clock, and then runs {@code onEnded}. */
  void stopAt(long endNanos, Runnable onEnded) {
    Arrays.stream(clients).forEach(client -> client.setPeriodEnd(endNanos));
    engine.stopAfter(endNanos - originNanos);
    AtomicInteger runningCount = new AtomicInteger(senders.size());
    for (OpenLoopSender sender : senders) {
      sender.stopAfter(
          endNanos - originNanos,
          () -> {
            if (runningCount.decrementAndGet() == 0) {
              poller.stop();
              onEnded.run();
            }
          });
    }
  }

  /** Sends no further retry or hedge. */
  void stopRetrying() {
    Arrays.stream(clients).forEach(RiderClient::stopRetrying);
  }

  /** Returns whether the period, whose arrivals have ended, will send and receive nothing more. */
  boolean isIdle() {
    return !engine.hasUnsentRequests() && Arrays.stream(clients).allMatch(RiderClient::isIdle);
  }

  /** Records the end of every unfinished journey. The period must be idle. */
  void cutOffJourneys() {
    boolean isEarly =
        loop.nanoTime() - originNanos - measuredDurationNanos < scenario.getMaxLoadTail().toNanos();
    engine.cutOffJourneys(
        acceptsJourneySample && isEarly ? JourneyEnd.CENSORED : JourneyEnd.CUT_OFF);
  }

  /** Skips each arrival that finds {@code maxCount} requests open. Only for a warm-up. */
  void limitOpenRequests(long maxCount) {
    maxOpenRequestCount = maxCount;
  }

  /**
   * Prepares the period of a live chain, which may last for days. It keeps no booking for a
   * read-back, and passes the latency of each timely answer to a welcome rider on instead.
   */
  void makeEndless(LongConsumer latencyListener) {
    keepsBookings = false;
    for (int index = 0; index < clients.length; index++) {
      if (!isUnwelcome(index)) {
        clients[index].setLatencyListener(latencyListener);
      }
    }
  }

  private boolean isUnwelcome(int population) {
    return !populations.isEmpty() && populations.get(population).unwelcome();
  }

  long getSkippedCount() {
    return skippedCount;
  }

  LoadCounts getCounts() {
    LoadCounts sum = LoadCounts.NONE;
    for (int index = 0; index < clients.length; index++) {
      LoadCounts counts = clients[index].getCounts();
      sum = sum.add(isUnwelcome(index) ? counts.removeOutcomes() : counts);
    }
    return sum;
  }

  ReadBackPhase getReadBack() {
    return readBack;
  }

  private void onArrival(int population, Arrival arrival) {
    if (countOpenRequests() >= maxOpenRequestCount) {
      skippedCount++;
    } else if (populations.isEmpty()) {
      sendRequest(population, arrival, script.createRequest(arrival), null);
    } else {
      engine.startJourney(population, arrival);
    }
  }

  private void sendRequest(
      int population, Arrival request, Message message, @Nullable RequestObserver observer) {
    clients[population].sendRequest(request, message, observer);
    if (keepsBookings && !(script instanceof ServiceRequestFactory)) {
      readBack.onArrival(request);
    }
  }

  private int countOpenRequests() {
    int count = 0;
    for (RiderClient client : clients) {
      count += client.getOpenRequestCount();
    }
    return count;
  }
}
