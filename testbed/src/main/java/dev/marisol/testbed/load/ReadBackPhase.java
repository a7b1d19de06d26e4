package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Placement;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads back every booking that the measured period attempted, and then the availability of the
 * most booked keys. Each shard has its own pace, so a dead one does not hold up the others.
 */
final class ReadBackPhase {
  // The range of the base windows of all generators together.
  private static final int MIN_OPEN_READS = 512;
  private static final int MAX_OPEN_READS = 4096;

  /** Between hosts a read takes about 20 ms, so each generator then reads back 6,000 a second. */
  private static final int MIN_OPEN_READS_PER_GENERATOR = 128;

  /** The time of a read outside the store's service time, which is mostly waiting for polls. */
  private static final Duration TRANSIT_TIME = Duration.ofMillis(4);

  private static final int MIN_SHARD_WINDOW = 2;

  /** One generator has at most this fraction of all open reads on one shard. */
  private static final int MIN_WINDOW_COUNT = 8;

  /** A read should take at most this fraction of any timeout on its path, or it is repeated. */
  private static final int LATENCIES_PER_TIMEOUT = 5;

  private static final int FINAL_READ_KEY_COUNT = 100;

  private final LoadPeriod.Context context;
  private final EventLoop loop;
  private final Scenario scenario;

  /** Locked for each record, since the loops of a generator share it. */
  private final RiderHistoryWriter history;

  private final long originNanos;

  /** The event loops of all generators, and the reads that they may have open together. */
  private final int loopCount;

  private final int openReadCount;

  private final List<PacedReader> readersByShard = new ArrayList<>();
  private final Int2IntOpenHashMap bookingCountsByKey = new Int2IntOpenHashMap();

  ReadBackPhase(LoadPeriod.Context context, RiderHistoryWriter history, long originNanos) {
    this.context = context;
    loop = context.loop();
    scenario = context.scenario();
    this.history = history;
    this.originNanos = originNanos;
    List<Caller> gateways = context.routes().redirectClients(context.gateways());
    KeyPartition partition = context.partition();
    loopCount = partition.generatorCount() * context.share().loopCount();
    openReadCount =
        Math.max(
            countOpenReads(scenario.store()),
            MIN_OPEN_READS_PER_GENERATOR * partition.generatorCount());
    for (int shard = 0; shard < scenario.topology().storeShards(); shard++) {
      readersByShard.add(new PacedReader(loop, gateways, getTargetLatency(scenario).toNanos()));
    }
  }

  /** Returns the number of open reads that keeps {@code store} busy, by Little's law. */
  private static int countOpenReads(Scenario.Store store) {
    double readSeconds = store.serviceTime().plus(TRANSIT_TIME).toNanos() / 1e9;
    return (int) Math.max(MIN_OPEN_READS, Math.min(store.capacity() * readSeconds, MAX_OPEN_READS));
  }

  private static Duration getTargetLatency(Scenario scenario) {
    return Collections.min(
            List.of(
                Duration.ofNanos(PacedReader.TIMEOUT_NANOS),
                scenario.rider().calls().timeout(),
                scenario.gateway().calls().timeout(),
                scenario.booking().calls().timeout()))
        .dividedBy(LATENCIES_PER_TIMEOUT);
  }

  /** Remembers {@code arrival} if it is a booking. */
  void onArrival(Arrival arrival) {
    if (arrival.booking()) {
      getReader(arrival.key()).addRead(new BookingRead(arrival.requestId(), arrival.key()));
      bookingCountsByKey.addTo(arrival.key(), 1);
    }
  }

  void start() {
    bookingCountsByKey.int2IntEntrySet().stream()
        .sorted(Comparator.comparingInt(Int2IntMap.Entry::getIntValue).reversed())
        .limit(FINAL_READ_KEY_COUNT)
        .mapToInt(Int2IntMap.Entry::getIntKey)
        .forEach(key -> getReader(key).addRead(new AvailabilityRead(key)));
    // In a chain with cells, a generator has the keys of only a few shards.
    int shardCount = (int) readersByShard.stream().filter(reader -> !reader.isFinished()).count();
    int windowCount = Math.max(shardCount * loopCount, MIN_WINDOW_COUNT);
    for (int shard = 0; shard < readersByShard.size(); shard++) {
      readersByShard
          .get(shard)
          .start(Math.max(openReadCount / windowCount, MIN_SHARD_WINDOW), listGateways(shard));
    }
  }

  /** The gateways of the shard's cell come first, since other cells may not know its leader. */
  private int[] listGateways(int shard) {
    int offset = shard + context.partition().generatorIndex();
    int gatewayCount = context.gateways().size();
    return IntStream.concat(
            IntStream.range(offset, offset + gatewayCount)
                .map(index -> context.routes().selectGatewayOfShard(shard, index)),
            IntStream.range(offset, offset + gatewayCount).map(index -> index % gatewayCount))
        .distinct()
        .toArray();
  }

  boolean isFinished() {
    return readersByShard.stream().allMatch(PacedReader::isFinished);
  }

  private PacedReader getReader(int key) {
    return readersByShard.get(Placement.getShard(key, scenario.topology()));
  }

  private final class BookingRead implements PacedReader.Read {
    private final long requestId;
    private final int key;

    BookingRead(long requestId, int key) {
      this.requestId = requestId;
      this.key = key;
    }

    @Override
    public Message createRequest() {
      return new RiderRequest.ReadBooking(
          key, RequestFactory.createMeasured(scenario).getBookingId(requestId));
    }

    @Override
    public boolean tryRecord(Message reply, int gateway, long sendNanos) {
      if (!(reply instanceof BookingResult result)) {
        return false;
      }
      synchronized (history) {
        switch (result.status()) {
          case EXISTING ->
              history.writeReadBack(new ReadBack(requestId, result.seat(), result.rider()));
          case NOT_FOUND -> history.writeReadBack(ReadBack.createAbsent(requestId));
          default -> {
            return false;
          }
        }
      }
      return true;
    }
  }

  private final class AvailabilityRead implements PacedReader.Read {
    private final int key;

    AvailabilityRead(int key) {
      this.key = key;
    }

    @Override
    public Message createRequest() {
      return new RiderRequest.ReadAvailability(key);
    }

    @Override
    public boolean tryRecord(Message reply, int gateway, long sendNanos) {
      synchronized (history) {
        return reply instanceof Availability availability
            && tryRecord(availability, gateway, sendNanos, loop.nanoTime());
      }
    }

    private boolean tryRecord(
        Availability availability, int gateway, long sendNanos, long endNanos) {
      Outcome outcome =
          ReplyClassifier.fromScenario(scenario)
              .classifyAvailability(availability, endNanos - sendNanos);
      if (outcome != Outcome.AVAILABILITY) {
        return false;
      }
      Attempt attempt =
          new Attempt(
              0,
              0,
              true,
              sendNanos - originNanos,
              sendNanos - originNanos,
              endNanos - originNanos,
              scenario.inventory().getTrain(key),
              scenario.inventory().getDay(key),
              Placement.getShard(key, scenario.topology()),
              Placement.getCacheNode(key, scenario.topology()),
              Attempt.UNKNOWN_NODE,
              gateway,
              outcome);
      history.writeFinalRead(
          attempt, ReplyClassifier.getAgeMillis(availability), availability.sold().getBytes());
      return true;
    }
  }
}
