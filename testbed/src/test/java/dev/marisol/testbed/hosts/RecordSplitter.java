package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.ReadBack;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RiderHistoryReader;
import dev.marisol.checker.history.RiderHistoryVisitor;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.history.ServiceResponse;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Rewrites the record of one host with one generator as that of several of each. */
final class RecordSplitter implements RiderHistoryVisitor {
  /** The generator of a journey is known only after its start has been read. */
  private record Write(IntSupplier generator, Consumer<RiderHistoryWriter> action) {}

  private final int generatorCount;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, BitSet> seatsByKey = new HashMap<>();
  private final Map<Long, Integer> generatorsByBooking = new HashMap<>();
  private final Map<Long, Integer> generatorsByJourney = new HashMap<>();
  private final long[] requestCounts;
  private Sender nextSender;

  private RecordSplitter(int generatorCount) {
    this.generatorCount = generatorCount;
    requestCounts = new long[generatorCount];
  }

  /** Writes the run in {@code source} to {@code shares}, the run directories of {@code hosts}. */
  static void splitRecord(Path source, HostList hosts, int generatorCount, List<Path> shares)
      throws IOException {
    EventLog log = EventLog.findLogs(source).get(0);
    RunDescription run = log.run();
    RecordSplitter splitter = new RecordSplitter(generatorCount);
    new RiderHistoryReader(
            run.countGroups(Tier.STORE),
            run.findNodes(Tier.CACHE).size(),
            run.findNodes(Tier.BOOKING).size(),
            run.findNodes(Tier.GATEWAY).size(),
            splitter)
        .readFile(RiderHistoryFormat.resolveFile(source, 0));
    for (int generator = 0; generator < generatorCount; generator++) {
      int host = hosts.getHostOfRank(generator % hosts.generatorHostCount());
      splitter.writeHistory(shares.get(host), generator);
    }
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode fields = mapper.valueToTree(run);
    fields.put("hostCount", shares.size()).put("generatorCount", generatorCount);
    for (int index = 0; index < shares.size(); index++) {
      int host = index;
      try (EventLogWriter writer =
          new EventLogWriter(
              shares.get(host), 7, host, 0, mapper.treeToValue(fields, RunDescription.class))) {
        log.readEvents(
            event -> {
              if (isRecordedBy(event, hosts, host)) {
                writer.writeEvent(event);
              }
            });
      }
    }
  }

  private static boolean isRecordedBy(Event event, HostList hosts, int host) {
    if (event instanceof Event.NodeSample sample) {
      return sample.node() % hosts.countNodeHosts() == host;
    }
    if (event instanceof Event.ProcessSample sample) {
      return sample.node() % hosts.countNodeHosts() == host;
    }
    return event instanceof Event.ChainDescribed
        ? hosts.getRank(host) == 0
        : !(event instanceof Event.HistoryClosed);
  }

  private void writeHistory(Path directory, int generator) throws IOException {
    try (RiderHistoryWriter writer = new RiderHistoryWriter(directory, generator)) {
      writes.stream()
          .filter(write -> write.generator().getAsInt() == generator)
          .forEach(write -> write.action().accept(writer));
      writer.writeEnd(requestCounts[generator]);
    }
  }

  private int getGenerator(Attempt attempt) {
    return (attempt.train() + attempt.day()) % generatorCount;
  }

  private void addAttempt(Attempt attempt, Consumer<RiderHistoryWriter> action) {
    int generator = getGenerator(attempt);
    requestCounts[generator] += attempt.attemptIndex() == 0 ? 1 : 0;
    Sender sender = nextSender;
    if (sender != null) {
      generatorsByJourney.put(sender.journeyId(), generator);
      writes.add(new Write(() -> generator, writer -> writer.writeSender(sender)));
    }
    writes.add(new Write(() -> generator, action));
  }

  private byte[] updateBitmap(Attempt attempt, IntList changedSeats) {
    BitSet seats =
        seatsByKey.computeIfAbsent(
            RiderHistoryFormat.packKey(attempt.train(), attempt.day()), key -> new BitSet());
    changedSeats.forEach(seats::flip);
    return seats.toByteArray();
  }

  @Override
  public void onRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    byte[] bitmap = updateBitmap(attempt, changedSeats);
    addAttempt(attempt, writer -> writer.writeRead(attempt, ageMillis, bitmap));
  }

  @Override
  public void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats) {
    byte[] bitmap = updateBitmap(attempt, changedSeats);
    writes.add(
        new Write(
            () -> getGenerator(attempt),
            writer -> writer.writeFinalRead(attempt, ageMillis, bitmap)));
  }

  @Override
  public void onFailedRead(Attempt attempt) {
    addAttempt(attempt, writer -> writer.writeFailedRead(attempt));
  }

  @Override
  public void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
    generatorsByBooking.put(attempt.requestId(), getGenerator(attempt));
    addAttempt(attempt, writer -> writer.writeBooking(attempt, rider, requestedSeat, bookedSeat));
  }

  @Override
  public void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response) {
    addAttempt(attempt, writer -> writer.writeServiceAttempt(attempt, kindIndex, response));
  }

  @Override
  public void onReadBack(ReadBack readBack) {
    int generator = requireNonNull(generatorsByBooking.get(readBack.requestId()));
    writes.add(new Write(() -> generator, writer -> writer.writeReadBack(readBack)));
  }

  @Override
  public void onAdvertisedCapacity(long timeNanos, long requestsPerSecond) {
    writes.add(
        new Write(
            () -> generatorCount - 1,
            writer -> writer.writeAdvertisedCapacity(timeNanos, requestsPerSecond)));
  }

  @Override
  public void onSender(Sender sender) {
    nextSender = sender;
  }

  @Override
  public void onJourneyStart(long journeyId, int population, long startNanos, int skippedCount) {
    writes.add(
        new Write(
            () -> generatorsByJourney.getOrDefault(journeyId, 0),
            writer -> writer.writeJourneyStart(journeyId, population, startNanos, skippedCount)));
  }

  @Override
  public void onJourneyEnd(long journeyId, long endNanos, JourneyEnd reason) {
    writes.add(
        new Write(
            () -> generatorsByJourney.getOrDefault(journeyId, 0),
            writer -> writer.writeJourneyEnd(journeyId, endNanos, reason)));
  }
}
