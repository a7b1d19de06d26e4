package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.marisol.controls.fairness.ClientIds;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses the usual HTTP/1.1 read without building a header map: a short, complete GET in printable
 * ASCII, with no header that affects its framing or its connection. It rejects nothing, and leaves
 * all other input to Netty's decoder. Confined to one thread.
 */
final class PlainGetParser {
  private static final byte[] LINE_PREFIX = "GET /".getBytes(ISO_8859_1);
  private static final byte[] LINE_SUFFIX = " HTTP/1.1\r\n".getBytes(ISO_8859_1);
  private static final byte[] SEPARATOR = ": ".getBytes(ISO_8859_1);
  private static final byte[] LINE_END = "\r\n".getBytes(ISO_8859_1);
  private static final int TARGET_START = LINE_PREFIX.length - 1;
  private static final int LOWER_CASE_BIT = 0x20;

  /** Within every limit on a request's size. */
  private static final int MAX_REQUEST_BYTES = 1024;

  /** The input, followed by a zero that ends every scan. */
  private final byte[] text = new byte[MAX_REQUEST_BYTES + 1];

  private int length;
  private int position;
  private int targetEnd;
  private final Value timeoutMillis = new Value();
  private final Value sentMillis = new Value();
  private final Value retryAttempt = new Value();
  private final Value clientId = new Value();
  private final Value ticket = new Value();

  /** The range of a header's first value in {@link #text}. */
  private final class Value {
    /** 0 if the header is absent. */
    int start;

    int end;

    void setIfAbsent(int newStart, int newEnd) {
      if (start == 0) {
        start = newStart;
        end = newEnd;
      }
    }

    @Nullable String copyValue() {
      return start == 0 ? null : copyText(start, end);
    }

    long parseNumber() {
      return start == 0 ? PlainRead.ABSENT : PlainRead.parseNumber(text, start, end);
    }
  }

  /** Consumes the request at the start of {@code input}, or returns null and consumes nothing. */
  @Nullable Request tryParseRequest(ByteBuf input) {
    if (!tryScanRequest(input)) {
      return null;
    }
    input.skipBytes(position);
    return new Request(
        "GET",
        copyText(TARGET_START, targetEnd),
        timeoutMillis.copyValue(),
        sentMillis.copyValue(),
        retryAttempt.copyValue(),
        clientId.copyValue(),
        ticket.copyValue(),
        Request.NO_BODY);
  }

  /** Returns the read that is all of {@code input}, if {@code handler} takes it as one. */
  @Nullable PlainRead findPlainRead(ByteBuf input, ReadHandler handler) {
    if (!tryScanRequest(input) || position != input.readableBytes()) {
      return null;
    }
    int key = handler.findKey(text, TARGET_START, targetEnd);
    long timeout = timeoutMillis.parseNumber();
    long sent = sentMillis.parseNumber();
    long retry = retryAttempt.parseNumber();
    return PlainRead.areValid(key, timeout, sent, retry)
        ? new PlainRead(key, timeout, sent, retry > 0, hashClientId(), ticket.copyValue())
        : null;
  }

  private long hashClientId() {
    return clientId.start == 0
        ? ClientIds.ANONYMOUS
        : ClientIds.hashBytes(text, clientId.start, clientId.end);
  }

  private boolean tryScanRequest(ByteBuf input) {
    length = Math.min(input.readableBytes(), MAX_REQUEST_BYTES);
    input.getBytes(input.readerIndex(), text, 0, length);
    text[length] = 0;
    position = 0;
    timeoutMillis.start = 0;
    sentMillis.start = 0;
    retryAttempt.start = 0;
    clientId.start = 0;
    ticket.start = 0;
    if (!trySkipText(LINE_PREFIX)) {
      return false;
    }
    targetEnd = skipPrintable('!');
    if (!trySkipText(LINE_SUFFIX)) {
      return false;
    }
    while (!trySkipText(LINE_END)) {
      if (!tryParseHeader()) {
        return false;
      }
    }
    return true;
  }

  private boolean tryParseHeader() {
    int nameStart = position;
    int nameEnd = nameStart;
    while (isNameCharacter(text[nameEnd])) {
      nameEnd++;
    }
    position = nameEnd;
    if (nameEnd == nameStart || !trySkipText(SEPARATOR)) {
      return false;
    }
    int valueStart = position;
    int valueEnd = skipPrintable(' ');
    if (text[valueStart] == ' ' || text[valueEnd - 1] == ' ' || !trySkipText(LINE_END)) {
      return false;
    }
    if (matchesToken(nameStart, nameEnd, RequestCodec.TIMEOUT_HEADER)) {
      timeoutMillis.setIfAbsent(valueStart, valueEnd);
    } else if (matchesToken(nameStart, nameEnd, RequestCodec.SENT_HEADER)) {
      sentMillis.setIfAbsent(valueStart, valueEnd);
    } else if (matchesToken(nameStart, nameEnd, RequestCodec.RETRY_HEADER)) {
      retryAttempt.setIfAbsent(valueStart, valueEnd);
    } else if (matchesToken(nameStart, nameEnd, RequestCodec.CLIENT_HEADER)) {
      clientId.setIfAbsent(valueStart, valueEnd);
    } else if (matchesToken(nameStart, nameEnd, RequestCodec.TICKET_HEADER)) {
      ticket.setIfAbsent(valueStart, valueEnd);
    } else if (matchesToken(nameStart, nameEnd, HttpHeaderNames.CONNECTION)) {
      return matchesToken(valueStart, valueEnd, HttpHeaderValues.KEEP_ALIVE);
    }
    return !matchesToken(nameStart, nameEnd, HttpHeaderNames.CONTENT_LENGTH)
        && !matchesToken(nameStart, nameEnd, HttpHeaderNames.TRANSFER_ENCODING)
        && !matchesToken(nameStart, nameEnd, HttpHeaderNames.EXPECT);
  }

  private boolean trySkipText(byte[] expected) {
    int end = position + expected.length;
    if (end > length || !Arrays.equals(text, position, end, expected, 0, expected.length)) {
      return false;
    }
    position = end;
    return true;
  }

  /** Skips the characters from {@code minCharacter} to the tilde, and returns the new position. */
  private int skipPrintable(char minCharacter) {
    int end = position;
    while (text[end] >= minCharacter && text[end] <= '~') {
      end++;
    }
    position = end;
    return end;
  }

  /** The range must be printable, and {@code token} only lower-case letters and hyphens. */
  private boolean matchesToken(int start, int end, AsciiString token) {
    if (end - start != token.length()) {
      return false;
    }
    for (int index = start; index < end; index++) {
      if ((text[index] | LOWER_CASE_BIT) != token.byteAt(index - start)) {
        return false;
      }
    }
    return true;
  }

  private String copyText(int start, int end) {
    return new String(text, start, end - start, ISO_8859_1);
  }

  private static boolean isNameCharacter(byte value) {
    int letter = value | LOWER_CASE_BIT;
    return (letter >= 'a' && letter <= 'z') || value == '-' || (value >= '0' && value <= '9');
  }
}
