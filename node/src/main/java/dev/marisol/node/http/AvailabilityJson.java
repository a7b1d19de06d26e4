package dev.marisol.node.http;

import static dev.marisol.node.http.ProblemException.createMalformed;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.Inventory;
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
  private static final byte[] HEX_DIGITS = encodeText("0123456789abcdef");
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
    for (int index = 0; index < bitmap.length; index++) {
      int position = offset + 2 * index;
      bitmap[index] =
          (byte) (decodeHexDigit(body[position]) << 4 | decodeHexDigit(body[position + 1]));
    }
    return SeatMap.wrap(bitmap);
  }

  /** The result for any other character is arbitrary, and does not encode to that character. */
  private static int decodeHexDigit(byte digit) {
    return (digit & 0xf) + 9 * (digit >> 6);
  }

  private void writeBody(int key, SeatMap sold, long ageMillis) {
    outputLength = 0;
    writeNumber(TRAIN, inventory.getTrain(key));
    writeNumber(DAY, inventory.getDay(key));
    writeNumber(SEATS, inventory.seats());
    writeNumber(AVAILABLE, Math.max(0, inventory.seats() - sold.countSold()));
    writeText(SOLD);
    int position = outputLength;
    for (byte value : sold.getBytes()) {
      output[position++] = HEX_DIGITS[(value >> 4) & 0xf];
      output[position++] = HEX_DIGITS[value & 0xf];
    }
    outputLength = position;
    writeNumber(AGE, ageMillis);
    output[outputLength++] = '}';
  }

  private void writeNumber(byte[] prefix, long value) {
    writeText(prefix);
    int lastIndex = outputLength;
    for (long rest = value; rest >= 10; rest /= 10) {
      lastIndex++;
    }
    long rest = value;
    for (int index = lastIndex; index >= outputLength; index--, rest /= 10) {
      output[index] = (byte) ('0' + rest % 10);
    }
    outputLength = lastIndex + 1;
  }

  private void writeText(byte[] text) {
    System.arraycopy(text, 0, output, outputLength, text.length);
    outputLength += text.length;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
