package dev.marisol.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RiderHistoryTest {
  private static final int RECORD_COUNT = 5000;
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  @Property(tries = 10, seed = "1")
  void readsBackEveryRecordAcrossBlocks(@ForAll long seed) throws IOException {
    Path directory = Files.createTempDirectory("history");
    Path file = RiderHistoryFormat.resolveFile(directory, 0);
    try {
      List<List<Object>> expected = writeRandomRecords(directory, new Random(seed));
      RecordCollector collector = new RecordCollector();
      assertThat(new RiderHistoryReader(5, 3, 7, 4, collector).readFile(file))
          .isEqualTo(RECORD_COUNT);
      assertThat(collector.records).isEqualTo(expected);
      assertThat(Files.size(file)).isGreaterThan(2L * RiderHistoryFormat.BLOCK_TARGET_BYTES);
    } finally {
      Files.delete(file);
      Files.delete(directory);
    }
  }

  @Test
  void refusesAttemptThatEndsBeforeThePreviousOne(@TempDir Path directory) throws IOException {
    try (RiderHistoryWriter writer = new RiderHistoryWriter(directory, 0)) {
      writer.writeFailedRead(new Attempt(0, 0, true, 0, 0, 9, 0, 0, 0, 0, 0, 0, Outcome.SHED));
      Attempt earlier = new Attempt(1, 0, true, 0, 0, 8, 0, 0, 0, 0, 0, 0, Outcome.SHED);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> writer.writeFailedRead(earlier))
          .withMessageContaining("endNanos >= 9");
    }
  }

  private static ServiceResponse drawResponse(Random random) {
    return new ServiceResponse(
        random.nextInt(600),
        List.of(ServiceResponse.Defect.values())
            .get(random.nextInt(ServiceResponse.Defect.values().length)),
        List.of(ServiceResponse.Stage.values())
            .get(random.nextInt(ServiceResponse.Stage.values().length)));
  }

  private static List<List<Object>> writeRandomRecords(Path directory, Random random)
      throws IOException {
    List<List<Object>> records = new ArrayList<>();
    try (RiderHistoryWriter writer = new RiderHistoryWriter(directory, 0)) {
      long endNanos = Nanos.SECOND;
      for (int index = 0; index < RECORD_COUNT; index++) {
        endNanos += random.nextInt(1_000_000);
        Attempt attempt = createAttempt(random, endNanos);
        long number = random.nextLong();
        int seat = random.nextInt(-1, 600);
        if (attempt.outcome().hasBitmap()) {
          byte[] bitmap = new byte[random.nextInt(4)];
          random.nextBytes(bitmap);
          writer.writeRead(attempt, number, bitmap);
          records.add(List.of(attempt, number, BitSet.valueOf(bitmap)));
        } else if (attempt.outcome().isAnswer() || random.nextBoolean()) {
          writer.writeBooking(attempt, number, seat, seat + 1);
          writer.writeReadBack(new ReadBack(attempt.requestId(), seat, number));
          records.add(List.of(attempt, number, seat, seat + 1));
          records.add(List.of(new ReadBack(attempt.requestId(), seat, number)));
        } else if (random.nextBoolean()) {
          ServiceResponse response =
              drawResponse(random)
                  .withEarlierResponses(
                      Stream.generate(() -> drawResponse(random))
                          .limit(random.nextInt(3))
                          .toList());
          writer.writeServiceAttempt(attempt, index, response);
          records.add(List.of(attempt, index, response));
        } else {
          writer.writeFailedRead(attempt);
          writer.writeAdvertisedCapacity(endNanos, number);
          records.add(List.of(attempt));
          records.add(List.of(endNanos, number));
        }
      }
      writer.writeEnd(RECORD_COUNT);
    }
    return records;
  }

  private static Attempt createAttempt(Random random, long endNanos) {
    long sendNanos = random.nextLong(endNanos + 1);
    return new Attempt(
        random.nextLong(),
        random.nextInt(200),
        random.nextBoolean(),
        random.nextLong(sendNanos + 1),
        sendNanos,
        endNanos,
        random.nextInt(3) * 100_000,
        random.nextInt(3),
        random.nextInt(5),
        random.nextInt(-1, 3),
        random.nextInt(-1, 7),
        random.nextInt(4),
        OUTCOMES.get(random.nextInt(OUTCOMES.size())));
  }

  /** Rebuilds each record, with whole bitmaps. */
  private static final class RecordCollector implements RiderHistoryVisitor {
    final List<List<Object>> records = new ArrayList<>();
    private final Map<List<Integer>, BitSet> bitmaps = new HashMap<>();

    @Override
    public void onRead(Attempt attempt, long ageMillis, IntList changedSeats) {
      BitSet bitmap =
          bitmaps.computeIfAbsent(List.of(attempt.train(), attempt.day()), key -> new BitSet());
      changedSeats.intStream().forEach(bitmap::flip);
      records.add(List.of(attempt, ageMillis, bitmap.clone()));
    }

    @Override
    public void onFinalRead(Attempt attempt, long ageMillis, IntList changedSeats) {
      throw new AssertionError("no final read was written, got " + attempt);
    }

    @Override
    public void onFailedRead(Attempt attempt) {
      records.add(List.of(attempt));
    }

    @Override
    public void onBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
      records.add(List.of(attempt, rider, requestedSeat, bookedSeat));
    }

    @Override
    public void onServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response) {
      records.add(List.of(attempt, kindIndex, response));
    }

    @Override
    public void onReadBack(ReadBack readBack) {
      records.add(List.of(readBack));
    }

    @Override
    public void onAdvertisedCapacity(long timeNanos, long requestsPerSecond) {
      records.add(List.of(timeNanos, requestsPerSecond));
    }
  }
}
