package dev.marisol.checker.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.CRC32C;

/**
 * The layout of a rider history file.
 *
 * <pre>
 * file    = magic:int32 version:int32 block*
 * block   = length:int32 crc32c:int32 record*     (no record spans two blocks)
 * record  = tag:byte fields                       (every field is a varint)
 * attempt = outcome and last flag, attemptIndex, requestId delta, end delta, end - send,
 *           send - arrival, train, day, shard, cache + 1 (from version 2),
 *           homeBookingNode + 1 (from version 3), gateway, [route]
 * route   = 0 if unknown, or else count + 1 and that many booking nodes
 *           (from version 5, and only if the outcome is no answer)
 * read    = attempt [ageMillis, count, seats that differ from the key's previous bitmap]
 * booking = attempt rider, requestedSeat, bookedSeat
 * service = attempt kind, reply, [count, earlier reply*]     (from version 4; [] from version 6)
 * reply   = statusCode, defect, stage (from version 6)
 * sender  = population, journeyId + 1, step, flags     (from version 5; precedes its attempt)
 * start   = journeyId, population, start time, skippedCount     (from version 5)
 * stop    = journeyId, end time, reason                (from version 5)
 * </pre>
 */
public final class RiderHistoryFormat {
  /** The highest supported number of seats on a train. */
  public static final int MAX_SEAT_COUNT = 1 << 16;

  /** The latest supported time. A fault's start, its duration and the recovery window add up. */
  public static final long MAX_TIME_NANOS = Duration.ofDays(4).toNanos();

  /** The highest supported number of days of a train. */
  public static final int MAX_DAY_COUNT = 10_000;

  static final int MAGIC = 0x4D525248; // "MRRH"
  static final int VERSION = 7;
  static final int HEADER_BYTES = 8;
  static final int BLOCK_TARGET_BYTES = 1 << 16;
  static final int MAX_BLOCK_BYTES = BLOCK_TARGET_BYTES + 3 * MAX_SEAT_COUNT + 256;

  static final int READ_TAG = 1;
  static final int BOOKING_TAG = 2;
  static final int READ_BACK_TAG = 3;
  static final int CAPACITY_TAG = 4;
  static final int END_TAG = 5;
  static final int FINAL_READ_TAG = 6;
  static final int SERVICE_TAG = 7;
  static final int SENDER_TAG = 8;
  static final int JOURNEY_START_TAG = 9;
  static final int JOURNEY_END_TAG = 10;

  static final int AUXILIARY_FLAG = 1;
  static final int WAITLISTED_FLAG = 2;
  static final int DEPENDENT_FLAG = 4;

  private RiderHistoryFormat() {}

  /** Returns the history file of one generator. */
  public static Path resolveFile(Path runDirectory, int generatorIndex) {
    return runDirectory.resolve("riders-" + generatorIndex + ".history");
  }

  /** Returns one number that identifies (train, day). */
  public static long packKey(int train, int day) {
    return (long) train << 32 | day;
  }

  /** Returns the CRC-32C of a whole history, which ties it to the event log of its run. */
  public static long computeChecksum(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(BLOCK_TARGET_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
    }
    return checksum.getValue();
  }
}
