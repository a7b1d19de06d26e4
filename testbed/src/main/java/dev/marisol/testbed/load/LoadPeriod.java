package dev.marisol.testbed.load;

import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.testbed.scenario.Scenario;
import java.util.List;
import java.util.function.Function;

/**
 * One arrival stream with its riders and history: a warm-up step or the measured period. Both run
 * exactly this code, or the JIT would discard what it compiled in the warm-up at time zero.
 */
final class LoadPeriod {
  /** What all periods of one event loop share. */
  record Context(
      EventLoop loop,
      List<Caller> gateways,
      RiderRoutes routes,
      Scenario scenario,
      RiderPolicy policy,
      boolean hasKeyAffinity,
      KeyPartition partition,
      LoopShare share) {
    Context withTimeout(long timeoutNanos) {
      RiderPolicy changed =
          new RiderPolicy(
              timeoutNanos,
              policy.retries(),
              policy.backoff(),
              policy.cooperative(),
              policy.failover());
      return new Context(
          loop, gateways, routes, scenario, changed, hasKeyAffinity, partition, share);
    }
  }

  private final long originNanos;
  private final Function<Arrival, Message> requests;
  private final RiderClient riders;
  private final ReadBackPhase readBack;
  private final OpenLoopSender sender;
  private final CapacityPoller poller;
  private final boolean isChain;
  private final boolean pollsCapacity;
  private long maxOpenRequestCount = Long.MAX_VALUE;
  private long skippedCount;

  LoadPeriod(
      Context context,
      ArrivalStream stream,
      Function<Arrival, Message> requests,
      RiderHistoryWriter history,
      long originNanos) {
    this.originNanos = originNanos;
    this.requests = requests;
    riders = new RiderClient(context, history, originNanos);
    readBack = new ReadBackPhase(context, history, originNanos);
    sender = new OpenLoopSender(context.loop(), stream, originNanos, this::sendRequest);
    poller =
        new CapacityPoller(
            context.loop(),
            context.routes().redirectClients(context.gateways()),
            history,
            originNanos);
    isChain = context.scenario().service() == null;
    pollsCapacity =
        isChain && context.partition().generatorIndex() == 0 && context.share().loopIndex() == 0;
  }

  void start(long capacityPollIntervalNanos) {
    sender.start();
    if (pollsCapacity) {
      poller.start(capacityPollIntervalNanos);
    }
  }

  /** Ends the arrivals at {@code endNanos} on the loop's clock, and then runs {@code onEnded}. */
  void stopAt(long endNanos, Runnable onEnded) {
    riders.setPeriodEnd(endNanos);
    sender.stopAfter(
        endNanos - originNanos,
        () -> {
          poller.stop();
          onEnded.run();
        });
  }

  /** Skips each arrival that finds {@code maxCount} requests open. Only for a warm-up. */
  void limitOpenRequests(long maxCount) {
    maxOpenRequestCount = maxCount;
  }

  long getSkippedCount() {
    return skippedCount;
  }

  RiderClient getRiders() {
    return riders;
  }

  ReadBackPhase getReadBack() {
    return readBack;
  }

  private void sendRequest(Arrival arrival) {
    if (riders.getOpenRequestCount() >= maxOpenRequestCount) {
      skippedCount++;
      return;
    }
    riders.sendRequest(arrival, requests.apply(arrival));
    if (isChain) {
      readBack.onArrival(arrival);
    }
  }
}
