package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.marisol.services.protocol.ClientRequest;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the HEADERS frames of one connection's rider requests (RFC 7541). Each header other than
 * the path remembers its entry in the server's dynamic table, and so takes one byte and no lookup
 * until its value changes. See journal/generator-request-path.md.
 */
final class RequestFrameEncoder {
  // The first byte of each representation, from section 6, and indexes from appendix A.
  private static final int INDEXED = 0x80;
  private static final int LITERAL_WITH_INDEXING = 0x40;
  private static final int TABLE_SIZE_UPDATE = 0x20;
  private static final int GET_INDEX = 2;
  private static final int PATH_INDEX = 4;
  private static final int HTTP_SCHEME_INDEX = 6;
  private static final int STATIC_ENTRY_COUNT = 61;
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  static final int MAX_TICKET_LENGTH = 128;

  /** Holds every field as a literal, with a host name of 255 bytes and the longest valid path. */
  private static final int MAX_FRAME_BYTES = 1024;

  private final byte[] frameBytes = new byte[MAX_FRAME_BYTES];
  private final ByteBuffer frame = ByteBuffer.wrap(frameBytes);
  private final Field putMethod = new Field(":method", "PUT");
  private final Field authority;
  private final Field timeout = new Field(RequestCodec.TIMEOUT_HEADER, "");
  private final Field sent = new Field(RequestCodec.SENT_HEADER, "");
  private final Field retry = new Field(RequestCodec.RETRY_HEADER, RequestCodec.RETRY_VALUE);
  private final Field clientId = new Field(RequestCodec.CLIENT_HEADER, "");
  private final Field ticket = new Field(RequestCodec.TICKET_HEADER, "");
  private final Field contentType =
      new Field(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
  private int maxTableBytes = DEFAULT_HEADER_TABLE_SIZE;
  private boolean isSizeUpdateDue;

  // Totals over all entries that were ever added to the dynamic table.
  private long addedEntryCount;
  private long addedByteCount;

  RequestFrameEncoder(String authority) {
    this.authority = new Field(":authority", authority);
  }

  /** Applies the server's {@code SETTINGS_HEADER_TABLE_SIZE}, up to the default size. */
  void limitHeaderTable(long maxBytes) {
    maxTableBytes = (int) Math.min(maxBytes, DEFAULT_HEADER_TABLE_SIZE);
    isSizeUpdateDue = true;
  }

  /** Appends the frame of a PUT if {@code hasBody}, and otherwise that of a GET. */
  void writeFrame(
      ByteBuf output,
      int streamId,
      CharSequence path,
      long sentMillis,
      long timeoutMillis,
      boolean isRetry,
      @Nullable ClientRequest client,
      boolean hasBody) {
    frame.position(FRAME_HEADER_LENGTH);
    if (isSizeUpdateDue) {
      resetTable();
    }
    if (hasBody) {
      putMethod.write();
    } else {
      writeInteger(INDEXED, 7, GET_INDEX);
    }
    writeInteger(INDEXED, 7, HTTP_SCHEME_INDEX);
    authority.write();
    writeInteger(0, 4, PATH_INDEX);
    writeText(path);
    timeout.writeNumber(timeoutMillis);
    sent.writeNumber(sentMillis);
    if (isRetry) {
      retry.write();
    }
    if (client != null) {
      writeClient(client);
    }
    if (hasBody) {
      contentType.write();
    }
    int payloadLength = frame.position() - FRAME_HEADER_LENGTH;
    frame
        .putInt(0, payloadLength << Byte.SIZE | Http2FrameTypes.HEADERS)
        .put(Integer.BYTES, (byte) (Http2Flags.END_HEADERS | (hasBody ? 0 : Http2Flags.END_STREAM)))
        .putInt(Integer.BYTES + 1, streamId);
    output.writeBytes(frameBytes, 0, frame.position());
  }

  /** An update to 0 empties the table, whichever sizes the server has set since the last frame. */
  private void resetTable() {
    isSizeUpdateDue = false;
    writeInteger(TABLE_SIZE_UPDATE, 5, 0);
    writeInteger(TABLE_SIZE_UPDATE, 5, maxTableBytes);
    addedByteCount += DEFAULT_HEADER_TABLE_SIZE;
  }

  private void writeClient(ClientRequest client) {
    long number = RequestCodec.toClientNumber(client.clientId());
    if (clientId.tryWriteName()) {
      int digitCount = Digits.countDigits(number);
      writeInteger(0, 7, digitCount);
      Digits.writeDigits(frameBytes, frame.position(), digitCount, number);
      frame.position(frame.position() + digitCount);
    } else {
      clientId.addEntry(Long.toString(number));
    }
    if (client.ticket() == null) {
      return;
    }
    if (ticket.tryWriteName()) {
      writeText(client.ticket());
    } else {
      ticket.addEntry(client.ticket());
    }
  }

  private void writeText(CharSequence text) {
    int length = text.length();
    writeInteger(0, 7, length);
    int start = frame.position();
    for (int index = 0; index < length; index++) {
      frameBytes[start + index] = (byte) text.charAt(index);
    }
    frame.position(start + length);
  }

  private void writeString(byte[] text) {
    writeInteger(0, 7, text.length);
    frame.put(text);
  }

  private void writeInteger(int pattern, int prefixBits, int value) {
    int maxPrefix = (1 << prefixBits) - 1;
    frame.put((byte) (pattern | Math.min(value, maxPrefix)));
    if (value >= maxPrefix) {
      int rest = value - maxPrefix;
      for (; rest >= 0x80; rest >>>= 7) {
        frame.put((byte) (rest | 0x80));
      }
      frame.put((byte) rest);
    }
  }

  /** A header, with its latest value and the table entry of that value. */
  private final class Field {
    private final byte[] name;
    private byte[] value;
    private long number = -1;

    // The encoder's totals before the entry was added. Initially those of an evicted entry.
    private long entryOrdinal;
    private long entryOffset = Integer.MIN_VALUE;

    Field(CharSequence name, CharSequence value) {
      this.name = name.toString().getBytes(ISO_8859_1);
      this.value = value.toString().getBytes(ISO_8859_1);
    }

    void write() {
      int index = findIndex();
      if (index > 0) {
        writeInteger(INDEXED, 7, index);
      } else {
        addEntry();
      }
    }

    /** Writes this header with the value {@code newNumber}, which must be at least 0. */
    void writeNumber(long newNumber) {
      if (newNumber == number) {
        write();
      } else {
        number = newNumber;
        addEntry(Long.toString(newNumber));
      }
    }

    /**
     * Begins a literal that is not added to the table, whose value the caller must write. Writes
     * nothing and returns false if no entry has this name.
     */
    boolean tryWriteName() {
      int nameIndex = findIndex();
      if (nameIndex > 0) {
        writeInteger(0, 4, nameIndex);
      }
      return nameIndex > 0;
    }

    /** Writes this header with {@code newValue}, and adds it to the table. */
    void addEntry(String newValue) {
      value = newValue.getBytes(ISO_8859_1);
      addEntry();
    }

    /** Returns 0 if the entry was evicted: the table keeps the newest entries that fit in it. */
    private int findIndex() {
      return addedByteCount - entryOffset <= maxTableBytes
          ? STATIC_ENTRY_COUNT + (int) (addedEntryCount - entryOrdinal)
          : 0;
    }

    private void addEntry() {
      int nameIndex = findIndex();
      writeInteger(LITERAL_WITH_INDEXING, 6, nameIndex);
      if (nameIndex == 0) {
        writeString(name);
      }
      writeString(value);
      entryOrdinal = addedEntryCount++;
      entryOffset = addedByteCount;
      addedByteCount += ENTRY_OVERHEAD_BYTES + name.length + value.length;
    }
  }
}
