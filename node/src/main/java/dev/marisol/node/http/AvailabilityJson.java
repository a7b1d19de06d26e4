package dev.marisol.node.http;

import static dev.marisol.node.http.ProblemException.createMalformed;
import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.Inventory;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The body of an availability response, which is 99% of all bodies. It has only digits to fill in,
 * and a JSON library took a fifth of a gateway's time for it. Confined to one thread.
 */
final class AvailabilityJson {
  private static final byte[] TRAIN = encodeText("{\"train\":");
  private static final byte[] DAY = encodeText(",\"day\":");
  private static final byte[] SEATS = encodeText(",\"seats\":");
  private static final byte[] AVAILABLE = encodeText(",\"available\":");
  private static final byte[] SOLD = encodeText(",\"sold\":\"");
  private static final byte[] AGE = encodeText("\",\"age_ms\":");
  private static final VarHandle SHORTS = byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_NIBBLES = 0x0f0f0f0f0f0f0f0fL;
  private static final long EVEN_BYTES = 0x00ff00ff00ff00ffL;
  private static final long EVEN_SHORTS = 0x0000ffff0000ffffL;
  private static final int MAX_AGE_DIGITS = 12;
  private static final int MAX_BYTES_WITHOUT_BITMAP = 128;

  private final Inventory inventory;
  private final int bitmapLength;
  private final byte[] output;
  private int outputLength;

  AvailabilityJson(Inventory inventory) {
    this.inventory = inventory;
    bitmapLength = (inventory.seats() + Byte.SIZE - 1) / Byte.SIZE;
    output = new byte[MAX_BYTES_WITHOUT_BITMAP + 2 * bitmapLength];
  }

  byte[] encode(int key, Availability availability) {
    writeBody(key, availability.sold(), ResponseCodec.roundUpToMillis(availability.ageNanos()));
    return Arrays.copyOf(output, outputLength);
  }

  /** Reads the age and the bitmap from the end, and checks all else by encoding them again. */
  Availability decode(int key, byte[] body) throws ProblemException {
    int ageEnd = body.length - 1;
    int ageStart = ageEnd;
    while (ageStart > Math.max(0, ageEnd - MAX_AGE_DIGITS)
        && Character.isDigit(body[ageStart - 1] & 0xff)) {
      ageStart--;
    }
    long ageMillis = 0;
    for (int index = ageStart; index < ageEnd; index++) {
      ageMillis = 10 * ageMillis + body[index] - '0';
    }
    SeatMap sold = readBitmap(body, ageStart - AGE.length - 2 * bitmapLength);
    writeBody(key, sold, ageMillis);
    if (!Arrays.equals(body, 0, body.length, output, 0, outputLength)) {
      throw createMalformed(
          "expected %s, got %s"
              .formatted(
                  new String(output, 0, outputLength, ISO_8859_1), new String(body, ISO_8859_1)));
    }
    return new Availability(sold, MILLISECONDS.toNanos(ageMillis));
  }

  private SeatMap readBitmap(byte[] body, int offset) throws ProblemException {
    if (offset < 0) {
      throw createMalformed(
          "the body is too short for its bitmap: " + new String(body, ISO_8859_1));
    }
    byte[] bitmap = new byte[bitmapLength];
    int index = 0;
    for (; index + Integer.BYTES <= bitmap.length; index += Integer.BYTES) {
      INTS.set(bitmap, index, decodeHex((long) LONGS.get(body, offset + 2 * index)));
    }
    for (; index < bitmap.length; index++) {
      bitmap[index] = (byte) decodeHex((short) SHORTS.get(body, offset + 2 * index));
    }
    return SeatMap.wrap(bitmap);
  }

  /**
   * Converts eight hexadecimal digits to four bytes, both in little-endian order. The result for
   * any other character is arbitrary, and does not encode to that character.
   */
  private static int decodeHex(long digits) {
    // A letter has bit 6 set, and its low four bits are 9 less than its value.
    long nibbles = (digits & LOW_NIBBLES) + 9 * ((digits >>> 6) & EACH_BYTE);
    long bytes = (nibbles << 4 | nibbles >>> 8) & EVEN_BYTES;
    bytes = (bytes | bytes >>> 8) & EVEN_SHORTS;
    return (int) (bytes | bytes >>> 16);
  }

  /** Converts four bytes to eight lower-case hexadecimal digits, both in little-endian order. */
  private static long encodeHex(int fourBytes) {
    long bytes = Integer.toUnsignedLong(fourBytes);
    bytes = (bytes | bytes << 16) & EVEN_SHORTS;
    bytes = (bytes | bytes << 8) & EVEN_BYTES;
    long nibbles = (bytes >>> 4 | bytes << 8) & LOW_NIBBLES;
    // Adding 6 carries into bit 4 exactly for the values 10 to 15, which become letters.
    long letterFlags = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return nibbles + '0' * EACH_BYTE + ('a' - '0' - 10) * letterFlags;
  }

  private void writeBody(int key, SeatMap sold, long ageMillis) {
    outputLength = 0;
    writeNumber(TRAIN, inventory.getTrain(key));
    writeNumber(DAY, inventory.getDay(key));
    writeNumber(SEATS, inventory.seats());
    writeNumber(AVAILABLE, Math.max(0, inventory.seats() - sold.countSold()));
    writeText(SOLD);
    writeBitmap(sold.getBytes());
    writeNumber(AGE, ageMillis);
    output[outputLength++] = '}';
  }

  private void writeBitmap(byte[] bitmap) {
    int start = outputLength;
    int index = 0;
    for (; index + Integer.BYTES <= bitmap.length; index += Integer.BYTES) {
      LONGS.set(output, start + 2 * index, encodeHex((int) INTS.get(bitmap, index)));
    }
    for (; index < bitmap.length; index++) {
      SHORTS.set(output, start + 2 * index, (short) encodeHex(bitmap[index]));
    }
    outputLength = start + 2 * bitmap.length;
  }

  private void writeNumber(byte[] prefix, long value) {
    writeText(prefix);
    int digitCount = Digits.countDigits(value);
    Digits.writeDigits(output, outputLength, digitCount, value);
    outputLength += digitCount;
  }

  private void writeText(byte[] text) {
    System.arraycopy(text, 0, output, outputLength, text.length);
    outputLength += text.length;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
