package dev.marisol.checker.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the history of one generator. Not thread-safe.
 *
 * <p>Write each attempt once, when it ends, so that {@code endNanos} never decreases. All attempts
 * on a key belong in one file. Warm-up traffic is not written. After the last attempt, write a
 * {@link ReadBack} for each booking, call {@link #writeEnd}, and close. The checker derives
 * generator lag from {@code sendNanos - arrivalNanos} of first attempts.
 */
public final class RiderHistoryWriter implements Closeable {
  private final BlockOutput output;
  private final Long2ObjectOpenHashMap<byte[]> previousBitmaps = new Long2ObjectOpenHashMap<>();
  private final IntArrayList changedSeats = new IntArrayList();
  private byte[] emptyBitmap = {};
  private long previousRequestId;
  private long previousEndNanos;

  /** Creates the history file of generator {@code generatorIndex} in {@code runDirectory}. */
  public RiderHistoryWriter(Path runDirectory, int generatorIndex) throws IOException {
    this(Files.newOutputStream(RiderHistoryFormat.resolveFile(runDirectory, generatorIndex)));
  }

  /** Writes a history to {@code stream}, in blocks, and takes ownership of it. */
  public RiderHistoryWriter(OutputStream stream) throws IOException {
    output = new BlockOutput(stream);
  }

  /**
   * Writes a read that got a 200, whether the rider client accepted it or not.
   *
   * @param soldBitmap seat n is bit {@code n % 8} of byte {@code n / 8}; not retained
   */
  public void writeRead(Attempt attempt, long ageMillis, byte[] soldBitmap) {
    writeBitmapReply(RiderHistoryFormat.READ_TAG, attempt, ageMillis, soldBitmap);
  }

  /**
   * Writes a read that was sent after the run and got a 200. It is checked for safety, and counts
   * neither as a request nor as an attempt.
   */
  public void writeFinalRead(Attempt attempt, long ageMillis, byte[] soldBitmap) {
    writeBitmapReply(RiderHistoryFormat.FINAL_READ_TAG, attempt, ageMillis, soldBitmap);
  }

  private void writeBitmapReply(int tag, Attempt attempt, long ageMillis, byte[] soldBitmap) {
    if (!attempt.outcome().hasBitmap()) {
      throw new IllegalArgumentException("outcome must have a bitmap, got " + attempt);
    }
    if (soldBitmap.length > RiderHistoryFormat.MAX_SEAT_COUNT / Byte.SIZE) {
      throw new IllegalArgumentException("soldBitmap is too long: " + soldBitmap.length + " bytes");
    }
    writeAttempt(tag, attempt);
    output.writeSigned(ageMillis);
    writeChangedSeats(RiderHistoryFormat.packKey(attempt.train(), attempt.day()), soldBitmap);
    output.endRecord();
  }

  /** Writes a read that got no bitmap. */
  public void writeFailedRead(Attempt attempt) {
    if (attempt.outcome().hasBitmap() || attempt.outcome().isAnswer()) {
      throw new IllegalArgumentException("outcome must be a failure, got " + attempt);
    }
    writeAttempt(RiderHistoryFormat.READ_TAG, attempt);
    output.endRecord();
  }

  /**
   * Writes a booking attempt with any outcome.
   *
   * @param requestedSeat the seat in the request, or {@link Attempt#NO_SEAT}
   * @param bookedSeat the seat in a 200 or 201 reply, otherwise {@link Attempt#NO_SEAT}
   */
  public void writeBooking(Attempt attempt, long rider, int requestedSeat, int bookedSeat) {
    if (attempt.outcome().hasBitmap()) {
      throw new IllegalArgumentException("outcome must apply to a booking, got " + attempt);
    }
    writeAttempt(RiderHistoryFormat.BOOKING_TAG, attempt);
    output.writeSigned(rider);
    output.writeSigned(requestedSeat);
    output.writeSigned(bookedSeat);
    output.endRecord();
  }

  /** Writes an attempt on a user's service; {@code kindIndex} is into the run's request kinds. */
  public void writeServiceAttempt(Attempt attempt, int kindIndex, ServiceResponse response) {
    writeAttempt(RiderHistoryFormat.SERVICE_TAG, attempt);
    output.writeUnsigned(kindIndex);
    writeResponse(response);
    output.writeUnsigned(response.earlierResponses().size());
    response.earlierResponses().forEach(this::writeResponse);
    output.endRecord();
  }

  @SuppressWarnings("EnumOrdinal") // The enums say that their ordinals are stored.
  private void writeResponse(ServiceResponse response) {
    output.writeSigned(response.statusCode());
    output.writeUnsigned(response.defect().ordinal());
    output.writeUnsigned(response.stage().ordinal());
  }

  /**
   * Names the sender of the attempt that is written next. A run with populations calls this before
   * each attempt other than a final read, and a run without them never does.
   */
  public void writeSender(Sender sender) {
    output.writeUnsigned(RiderHistoryFormat.SENDER_TAG);
    output.writeUnsigned(sender.population());
    output.writeUnsigned(sender.journeyId() + 1);
    output.writeUnsigned(sender.step());
    output.writeUnsigned(
        (sender.auxiliary() ? RiderHistoryFormat.AUXILIARY_FLAG : 0)
            | (sender.waitlisted() ? RiderHistoryFormat.WAITLISTED_FLAG : 0)
            | (sender.dependent() ? RiderHistoryFormat.DEPENDENT_FLAG : 0));
    output.endRecord();
  }

  /**
   * Writes the start of a journey, before any of its attempts.
   *
   * @param journeyId at least 0, and unique in this history
   * @param startNanos the scheduled start, at least 0
   */
  public void writeJourneyStart(long journeyId, int population, long startNanos) {
    writeJourneyStart(journeyId, population, startNanos, 0);
  }

  /**
   * Writes the start of a journey that was in progress at time zero.
   *
   * @param startNanos the arrival of its first recorded request
   * @param skippedCount the requests that it is taken to have had answered before, at least 1
   */
  public void writeJourneyStart(long journeyId, int population, long startNanos, int skippedCount) {
    output.writeUnsigned(RiderHistoryFormat.JOURNEY_START_TAG);
    output.writeUnsigned(journeyId);
    output.writeUnsigned(population);
    output.writeUnsigned(startNanos);
    output.writeUnsigned(skippedCount);
    output.endRecord();
  }

  /**
   * Writes the end of a journey, after the attempt that decided it. Each started journey needs one.
   * Attempts that were still open, such as hedges, may follow.
   */
  @SuppressWarnings("EnumOrdinal") // The ordinal is part of the versioned format.
  public void writeJourneyEnd(long journeyId, long endNanos, JourneyEnd reason) {
    output.writeUnsigned(RiderHistoryFormat.JOURNEY_END_TAG);
    output.writeUnsigned(journeyId);
    output.writeUnsigned(endNanos);
    output.writeUnsigned(reason.ordinal());
    output.endRecord();
  }

  /**
   * Writes the result of reading a booking back. A booking that got no 409 and has no read-back
   * makes the durability promise unknown.
   */
  public void writeReadBack(ReadBack readBack) {
    output.writeUnsigned(RiderHistoryFormat.READ_BACK_TAG);
    output.writeSigned(readBack.requestId());
    output.writeSigned(readBack.seat());
    output.writeSigned(readBack.rider());
    output.endRecord();
  }

  /** Writes one reply of {@code GET /v1/capacity}. */
  public void writeAdvertisedCapacity(long timeNanos, long requestsPerSecond) {
    output.writeUnsigned(RiderHistoryFormat.CAPACITY_TAG);
    output.writeSigned(timeNanos);
    output.writeSigned(requestsPerSecond);
    output.endRecord();
  }

  /**
   * Marks the history as complete. Without this marker the run is invalid.
   *
   * @param requestCount the requests that this generator scheduled; each needs a last attempt
   */
  public void writeEnd(long requestCount) {
    output.writeUnsigned(RiderHistoryFormat.END_TAG);
    output.writeUnsigned(requestCount);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is part of the versioned format.
  private void writeAttempt(int tag, Attempt attempt) {
    if (attempt.arrivalNanos() < 0
        || attempt.sendNanos() < attempt.arrivalNanos()
        || attempt.endNanos() < Math.max(attempt.sendNanos(), previousEndNanos)) {
      throw new IllegalArgumentException(
          "expected 0 <= arrivalNanos <= sendNanos <= endNanos and endNanos >= "
              + previousEndNanos
              + ", got "
              + attempt);
    }
    output.writeUnsigned(tag);
    output.writeUnsigned(attempt.outcome().ordinal() * 2L + (attempt.last() ? 1 : 0));
    output.writeUnsigned(attempt.attemptIndex());
    output.writeSigned(attempt.requestId() - previousRequestId);
    output.writeUnsigned(attempt.endNanos() - previousEndNanos);
    output.writeUnsigned(attempt.getRoundTripNanos());
    output.writeUnsigned(attempt.sendNanos() - attempt.arrivalNanos());
    output.writeUnsigned(attempt.train());
    output.writeUnsigned(attempt.day());
    output.writeUnsigned(attempt.shard());
    output.writeUnsigned(attempt.cache() + 1L);
    output.writeUnsigned(attempt.homeBookingNode() + 1L);
    output.writeUnsigned(attempt.gateway());
    if (!attempt.outcome().isAnswer()) {
      writeRoute(attempt.route());
    }
    previousRequestId = attempt.requestId();
    previousEndNanos = attempt.endNanos();
  }

  private void writeRoute(@Nullable List<Integer> route) {
    output.writeUnsigned(route == null ? 0 : route.size() + 1L);
    if (route != null) {
      route.forEach(output::writeUnsigned);
    }
  }

  private void writeChangedSeats(long key, byte[] bitmap) {
    if (emptyBitmap.length != bitmap.length) {
      emptyBitmap = new byte[bitmap.length];
    }
    byte[] previous = previousBitmaps.getOrDefault(key, emptyBitmap);
    if (Arrays.equals(previous, bitmap)) {
      output.writeUnsigned(0);
      return;
    }
    changedSeats.clear();
    for (int index = 0; index < Math.max(previous.length, bitmap.length); index++) {
      int difference = getByte(previous, index) ^ getByte(bitmap, index);
      for (; difference != 0; difference &= difference - 1) {
        changedSeats.add(index * Byte.SIZE + Integer.numberOfTrailingZeros(difference));
      }
    }
    output.writeUnsigned(changedSeats.size());
    for (int index = 0; index < changedSeats.size(); index++) {
      output.writeUnsigned(changedSeats.getInt(index));
    }
    // A key with no sold seat takes no memory, and most keys have none.
    if (!changedSeats.isEmpty()) {
      previousBitmaps.put(key, bitmap.clone());
    }
  }

  private static int getByte(byte[] bitmap, int index) {
    return index < bitmap.length ? Byte.toUnsignedInt(bitmap[index]) : 0;
  }
}
