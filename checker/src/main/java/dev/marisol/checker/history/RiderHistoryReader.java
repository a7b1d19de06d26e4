package dev.marisol.checker.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams one rider history to a visitor, in constant memory. It decodes a batch of records ahead,
 * so that the visitor can load their state into the CPU cache all at once.
 */
public final class RiderHistoryReader {
  private interface DecodedRecord {
    void visit(RiderHistoryVisitor target) throws HistoryFormatException;
  }

  private static final int BATCH_SIZE = 128;

  private static final Outcome[] OUTCOMES = Outcome.values();
  private static final JourneyEnd[] JOURNEY_ENDS = JourneyEnd.values();
  private static final ServiceResponse.Defect[] DEFECTS = ServiceResponse.Defect.values();
  private static final ServiceResponse.Stage[] STAGES = ServiceResponse.Stage.values();

  private final int shardCount;
  private final int cacheCount;
  private final int bookingNodeCount;
  private final int gatewayCount;
  private final RiderHistoryVisitor visitor;
  private DecodedRecord[] batch = {};
  private int recordCount;

  // The journeys that the records of the batch name.
  private final long[] journeyIds = new long[BATCH_SIZE];
  private int journeyIdCount;

  private long requestId;
  private long endNanos;

  /** Creates a reader for one file, which refuses indexes beyond the given counts. */
  public RiderHistoryReader(
      int shardCount,
      int cacheCount,
      int bookingNodeCount,
      int gatewayCount,
      RiderHistoryVisitor visitor) {
    this.shardCount = shardCount;
    this.cacheCount = cacheCount;
    this.bookingNodeCount = bookingNodeCount;
    this.gatewayCount = gatewayCount;
    this.visitor = visitor;
  }

  /**
   * Visits each record of {@code file}, and returns the request count in its end marker.
   *
   * @throws HistoryFormatException if the file is damaged; the intact records have been visited
   */
  public long readFile(Path file) throws IOException {
    try (InputStream stream = Files.newInputStream(file)) {
      BlockInput input = new BlockInput(stream);
      for (boolean hasMore = true; hasMore; ) {
        try {
          hasMore = readBatch(input);
        } finally {
          visitBatch();
        }
      }
      return input.readUnsigned();
    } catch (EOFException e) {
      throw new HistoryFormatException(file + " is truncated: it has no end marker", e);
    } catch (HistoryFormatException e) {
      throw new HistoryFormatException(file + ": " + e.getMessage(), e);
    }
  }

  /** Decodes the next records, and returns false if it reaches the end marker. */
  private boolean readBatch(BlockInput input) throws IOException {
    // A new array is in the young generation, where storing a reference is cheap.
    batch = new DecodedRecord[BATCH_SIZE];
    recordCount = 0;
    journeyIdCount = 0;
    while (recordCount < BATCH_SIZE) {
      int tag = input.readTag();
      if (tag == RiderHistoryFormat.END_TAG) {
        return false;
      }
      DecodedRecord decoded = readRecord(tag, input);
      batch[recordCount++] = decoded;
    }
    return true;
  }

  private void visitBatch() throws HistoryFormatException {
    visitor.prefetchJourneys(journeyIds, journeyIdCount);
    for (int index = 0; index < recordCount; index++) {
      batch[index].visit(visitor);
    }
  }

  private DecodedRecord readRecord(int tag, BlockInput input) throws HistoryFormatException {
    return switch (tag) {
      case RiderHistoryFormat.READ_TAG -> {
        Attempt attempt = readAttempt(input);
        if (!attempt.outcome().hasBitmap()) {
          yield target -> target.onFailedRead(attempt);
        }
        long ageMillis = input.readSigned();
        IntList changedSeats = readChangedSeats(input);
        yield target -> target.onRead(attempt, ageMillis, changedSeats);
      }
      case RiderHistoryFormat.SENDER_TAG -> {
        Sender sender = readSender(input);
        journeyIds[journeyIdCount++] = sender.journeyId();
        yield target -> target.onSender(sender);
      }
      case RiderHistoryFormat.JOURNEY_START_TAG -> {
        long journeyId = input.readAtMost("journeyId", Long.MAX_VALUE);
        int population = input.readIndex("population", Integer.MAX_VALUE);
        long startNanos = input.readAtMost("journey start", RiderHistoryFormat.MAX_TIME_NANOS);
        int skippedCount = input.readIndex("skippedCount", Integer.MAX_VALUE);
        journeyIds[journeyIdCount++] = journeyId;
        yield target -> target.onJourneyStart(journeyId, population, startNanos, skippedCount);
      }
      case RiderHistoryFormat.JOURNEY_END_TAG -> {
        long journeyId = input.readAtMost("journeyId", Long.MAX_VALUE);
        long timeNanos = input.readAtMost("journey end", RiderHistoryFormat.MAX_TIME_NANOS);
        JourneyEnd reason = JOURNEY_ENDS[input.readIndex("reason", JOURNEY_ENDS.length)];
        journeyIds[journeyIdCount++] = journeyId;
        yield target -> target.onJourneyEnd(journeyId, timeNanos, reason);
      }
      default -> readRareRecord(tag, input);
    };
  }

  /** Keeps {@link #readRecord} small, since it is compiled again at each new kind of record. */
  private DecodedRecord readRareRecord(int tag, BlockInput input) throws HistoryFormatException {
    return switch (tag) {
      case RiderHistoryFormat.FINAL_READ_TAG -> {
        Attempt attempt = readAttempt(input);
        long ageMillis = input.readSigned();
        IntList changedSeats = readChangedSeats(input);
        yield target -> target.onFinalRead(attempt, ageMillis, changedSeats);
      }
      case RiderHistoryFormat.BOOKING_TAG -> {
        Attempt attempt = readAttempt(input);
        long rider = input.readSigned();
        int requestedSeat = (int) input.readSigned();
        int bookedSeat = (int) input.readSigned();
        yield target -> target.onBooking(attempt, rider, requestedSeat, bookedSeat);
      }
      case RiderHistoryFormat.SERVICE_TAG -> {
        Attempt attempt = readAttempt(input);
        int kindIndex = input.readIndex("kind", Integer.MAX_VALUE);
        ServiceResponse response = readServiceResponse(input);
        yield target -> target.onServiceAttempt(attempt, kindIndex, response);
      }
      case RiderHistoryFormat.READ_BACK_TAG -> {
        ReadBack readBack =
            new ReadBack(input.readSigned(), (int) input.readSigned(), input.readSigned());
        yield target -> target.onReadBack(readBack);
      }
      case RiderHistoryFormat.CAPACITY_TAG -> {
        long timeNanos = input.readSigned();
        long requestsPerSecond = input.readSigned();
        yield target -> target.onAdvertisedCapacity(timeNanos, requestsPerSecond);
      }
      default -> throw new HistoryFormatException("unknown record tag " + tag);
    };
  }

  private static ServiceResponse readServiceResponse(BlockInput input)
      throws HistoryFormatException {
    ServiceResponse last = readResponse(input);
    int earlierCount =
        input.getVersion() < 6 ? 0 : input.readIndex("earlier response count", Integer.MAX_VALUE);
    List<ServiceResponse> earlier = new ArrayList<>();
    while (earlier.size() < earlierCount) {
      earlier.add(readResponse(input));
    }
    return last.withEarlierResponses(earlier);
  }

  private static ServiceResponse readResponse(BlockInput input) throws HistoryFormatException {
    return new ServiceResponse(
        (int) input.readSigned(),
        DEFECTS[input.readIndex("defect", DEFECTS.length)],
        input.getVersion() < 6
            ? ServiceResponse.Stage.REQUEST
            : STAGES[input.readIndex("stage", STAGES.length)]);
  }

  private static Sender readSender(BlockInput input) throws HistoryFormatException {
    int population = input.readIndex("population", Integer.MAX_VALUE);
    long journeyId = input.readAtMost("journeyId + 1", Long.MAX_VALUE) - 1;
    int step = input.readIndex("step", Integer.MAX_VALUE);
    long flags =
        input.readAtMost(
            "flags",
            RiderHistoryFormat.AUXILIARY_FLAG
                | RiderHistoryFormat.WAITLISTED_FLAG
                | RiderHistoryFormat.DEPENDENT_FLAG);
    return new Sender(
        population,
        journeyId,
        step,
        (flags & RiderHistoryFormat.AUXILIARY_FLAG) != 0,
        (flags & RiderHistoryFormat.WAITLISTED_FLAG) != 0,
        (flags & RiderHistoryFormat.DEPENDENT_FLAG) != 0);
  }

  private Attempt readAttempt(BlockInput input) throws HistoryFormatException {
    int outcomeAndLast = input.readIndex("outcome", 2 * OUTCOMES.length);
    int attemptIndex = input.readIndex("attemptIndex", Integer.MAX_VALUE);
    requestId += input.readSigned();
    endNanos += input.readAtMost("end delta", RiderHistoryFormat.MAX_TIME_NANOS - endNanos);
    long sendNanos = endNanos - input.readAtMost("round trip", endNanos);
    long arrivalNanos = sendNanos - input.readAtMost("send delay", sendNanos);
    Outcome outcome = OUTCOMES[outcomeAndLast >> 1];
    return new Attempt(
        requestId,
        attemptIndex,
        (outcomeAndLast & 1) == 1,
        arrivalNanos,
        sendNanos,
        endNanos,
        input.readIndex("train", Integer.MAX_VALUE),
        input.readIndex("day", RiderHistoryFormat.MAX_DAY_COUNT),
        input.readIndex("shard", shardCount),
        readOptionalNode(input, "cache + 1", cacheCount, 2),
        readOptionalNode(input, "homeBookingNode + 1", bookingNodeCount, 3),
        input.readIndex("gateway", gatewayCount),
        outcome,
        outcome.isAnswer() || input.getVersion() < 5 ? null : readRoute(input));
  }

  private @Nullable List<Integer> readRoute(BlockInput input) throws HistoryFormatException {
    int nodeCount = input.readIndex("route length + 1", Integer.MAX_VALUE) - 1;
    if (nodeCount < 0) {
      return null;
    }
    List<Integer> route = new ArrayList<>();
    while (route.size() < nodeCount) {
      route.add(input.readIndex("booking node", bookingNodeCount));
    }
    return route;
  }

  private static int readOptionalNode(BlockInput input, String name, int nodeCount, int minVersion)
      throws HistoryFormatException {
    return input.getVersion() < minVersion
        ? Attempt.UNKNOWN_NODE
        : input.readIndex(name, nodeCount + 1) - 1;
  }

  private static IntList readChangedSeats(BlockInput input) throws HistoryFormatException {
    int count = input.readIndex("changed seat count", RiderHistoryFormat.MAX_SEAT_COUNT + 1);
    if (count == 0) {
      return IntList.of();
    }
    IntList changedSeats = new IntArrayList(count);
    for (int index = 0; index < count; index++) {
      changedSeats.add(input.readIndex("seat", RiderHistoryFormat.MAX_SEAT_COUNT));
    }
    return changedSeats;
  }
}
