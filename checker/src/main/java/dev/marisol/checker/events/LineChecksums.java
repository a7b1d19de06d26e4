package dev.marisol.checker.events;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The checksums of one event log's lines, in order. Each line is a JSON object whose last field,
 * {@code crc}, is the CRC-32C of what precedes that field in this line and all earlier ones. So a
 * missing or reordered line is detected, and any prefix of a log can be verified.
 */
final class LineChecksums {
  private static final int SUFFIX_LENGTH = formatSuffix(0).length;

  private final CRC32C checksum = new CRC32C();
  private long lineNumber;

  /** Writes {@code json}, an object with at least one field, as the next line. */
  void writeLine(byte[] json, OutputStream output) throws IOException {
    if (lineNumber++ > 0) {
      output.write('\n');
    }
    checksum.update(json, 0, json.length - 1);
    output.write(json, 0, json.length - 1);
    output.write(formatSuffix(checksum.getValue()));
  }

  /**
   * Returns the object in the next {@code line} without its checksum.
   *
   * @throws IllegalArgumentException if the checksum is missing or wrong
   */
  byte[] verifyLine(byte[] line) {
    lineNumber++;
    int length = Math.max(0, line.length - SUFFIX_LENGTH);
    checksum.update(line, 0, length);
    if (!Arrays.equals(
        line, length, line.length, formatSuffix(checksum.getValue()), 0, SUFFIX_LENGTH)) {
      throw new IllegalArgumentException("checksum mismatch in line " + lineNumber);
    }
    byte[] json = Arrays.copyOf(line, length + 1);
    json[length] = '}';
    return json;
  }

  private static byte[] formatSuffix(long value) {
    return (",\"crc\":\"" + HexFormat.of().toHexDigits((int) value) + "\"}").getBytes(US_ASCII);
  }
}
