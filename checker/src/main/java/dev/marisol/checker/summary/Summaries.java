package dev.marisol.checker.summary;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The encoding of a summary. It is never stored, so it has no version.
 *
 * <pre>
 * summary = (values | texts)*        (in the order of the calls of the merger)
 * values  = count value*             (every number is a varint)
 * texts   = count (length byte*)*    (UTF-8)
 * </pre>
 */
public final class Summaries {
  private Summaries() {}

  public static byte[] writeSummary(Mergeable source) {
    Writer writer = new Writer();
    source.mergeSummary(writer);
    return Arrays.copyOf(writer.bytes, writer.length);
  }

  /**
   * Adds {@code summary} to {@code total}.
   *
   * @throws IllegalArgumentException if it is malformed; a part of it may have been added
   */
  public static void addSummary(Mergeable total, byte[] summary) {
    ByteBuffer bytes = ByteBuffer.wrap(summary);
    total.mergeSummary(new Reader(bytes));
    SummaryMerger.checkRange("bytes after the summary", bytes.remaining(), 0);
  }

  private static final class Writer extends SummaryMerger {
    private byte[] bytes = new byte[1024];
    private int length;

    @Override
    long[] exchangeValues(Supplier<long[]> own) {
      long[] values = own.get();
      writeVarint(values.length);
      for (long value : values) {
        writeVarint(value);
      }
      return new long[0];
    }

    @Override
    public List<String> exchangeTexts(List<String> own) {
      writeVarint(own.size());
      for (String text : own) {
        byte[] encoded = text.getBytes(UTF_8);
        writeVarint(encoded.length);
        for (byte value : encoded) {
          writeByte(value);
        }
      }
      return List.of();
    }

    private void writeVarint(long value) {
      long remainder = value;
      for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
        writeByte((byte) (remainder | 0x80));
      }
      writeByte((byte) remainder);
    }

    /** Unlike a {@code ByteArrayOutputStream}, takes no lock for each of millions of bytes. */
    private void writeByte(byte value) {
      if (length == bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * length);
      }
      bytes[length++] = value;
    }
  }

  private static final class Reader extends SummaryMerger {
    private final ByteBuffer bytes;

    Reader(ByteBuffer bytes) {
      this.bytes = bytes;
    }

    @Override
    long[] exchangeValues(Supplier<long[]> own) {
      long[] values = new long[readLength()];
      for (int index = 0; index < values.length; index++) {
        values[index] = readVarint();
      }
      return values;
    }

    @Override
    public List<String> exchangeTexts(List<String> own) {
      return Stream.generate(this::readText).limit(readLength()).toList();
    }

    /** The text is printed, so it must not be able to control a terminal. */
    private String readText() {
      byte[] encoded = new byte[readLength()];
      bytes.get(encoded);
      return new String(encoded, UTF_8).replaceAll("\\p{Cc}", " ");
    }

    /** Each element takes a byte or more, so the summary's size bounds every allocation. */
    private int readLength() {
      long length = readVarint();
      return (int) checkRange("length", length, bytes.remaining());
    }

    private long readVarint() {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE && bytes.hasRemaining(); shift += 7) {
        byte next = bytes.get();
        value |= (next & 0x7FL) << shift;
        if (next >= 0) {
          return value;
        }
      }
      throw new IllegalArgumentException("unterminated varint at offset " + bytes.position());
    }
  }
}
