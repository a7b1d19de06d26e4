package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.node.http.HeaderField.Name;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The first value of each known header in the latest block of an HTTP/2 connection. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would be cleared for each request.
final class RequestHeaders {
  private static final byte[] GET = "GET".getBytes(ISO_8859_1);
  private static final byte[] HEAD = "HEAD".getBytes(ISO_8859_1);
  private static final byte[] READ_SUFFIX = RequestCodec.AVAILABILITY_SUFFIX.getBytes(ISO_8859_1);
  private static final long CODED_READ_SUFFIX = HuffmanDecoder.encodeSuffix(READ_SUFFIX);
  private static final int REQUIRED_NAMES =
      getBit(Name.METHOD) | getBit(Name.SCHEME) | getBit(Name.PATH);
  private static final int PSEUDO_HEADER_NAMES = REQUIRED_NAMES | getBit(Name.AUTHORITY);

  private static final int MAX_PLAIN_PATH_BYTES = 64;

  private final byte[] plainPath =
      new byte[HuffmanDecoder.getMaxDecodedLength(MAX_PLAIN_PATH_BYTES)];
  private final byte[][] values = new byte[Name.values().length][];
  private int presentNames;
  private int byteCount;
  private boolean isMalformed;
  private boolean isPathCoded;

  void clear() {
    presentNames = 0;
    byteCount = 0;
    isMalformed = false;
    isPathCoded = false;
  }

  /** Drops the values, which an idle connection would otherwise keep in memory. */
  void releaseValues() {
    clear();
    Arrays.fill(values, Request.NO_BODY);
  }

  void addField(HeaderField field) {
    Name name = field.name();
    boolean isRepeated = hasHeader(name);
    byteCount += field.countBytes();
    isMalformed |= !field.hasValidValue();
    if (name.isPseudoHeader) {
      isMalformed |=
          isRepeated || (presentNames & ~PSEUDO_HEADER_NAMES) != 0 || field.value().length == 0;
    } else if (name == Name.TE) {
      isMalformed |=
          !HttpHeaderValues.TRAILERS.contentEqualsIgnoreCase(new AsciiString(field.value(), false));
    }
    if (!isRepeated) {
      presentNames |= getBit(name);
      values[name.ordinal()] = field.value();
      isPathCoded |= field.isHuffmanCoded();
    }
  }

  boolean isTooLarge() {
    return byteCount > HttpLimits.MAX_HEADER_BYTES;
  }

  /** Returns whether the headers are those of a request (RFC 9113, sections 8.2 and 8.3). */
  boolean isValidRequest() {
    return !isMalformed
        && !hasHeader(Name.INVALID)
        && (presentNames & REQUIRED_NAMES) == REQUIRED_NAMES;
  }

  boolean areValidTrailers() {
    return !isMalformed && !hasHeader(Name.INVALID) && (presentNames & PSEUDO_HEADER_NAMES) == 0;
  }

  /** Returns whether this valid request is a GET whose path ends as that of an availability. */
  boolean isAvailabilityRead(int streamId) throws Http2Exception {
    if (!Arrays.equals(values[Name.METHOD.ordinal()], GET)) {
      return false;
    }
    byte[] path = values[Name.PATH.ordinal()];
    return (isPathCoded
            ? HuffmanDecoder.endsWith(path, CODED_READ_SUFFIX)
            : endsWithReadSuffix(path))
        || decodePath(streamId).contains(RequestCodec.AVAILABILITY_SUFFIX + "?");
  }

  /** Returns whether {@code Retry-Attempt} is present and does not begin with 0. */
  boolean isRetry() {
    byte[] value = values[Name.RETRY.ordinal()];
    return hasHeader(Name.RETRY) && value.length > 0 && value[0] != '0';
  }

  /** Returns the hash of {@code Client-Id}, or {@link ClientIds#ANONYMOUS}. */
  long hashClientId() {
    byte[] value = values[Name.CLIENT.ordinal()];
    return hasHeader(Name.CLIENT)
        ? ClientIds.hashBytes(value, 0, value.length)
        : ClientIds.ANONYMOUS;
  }

  @Nullable CharSequence findTicket() {
    return findValue(Name.TICKET);
  }

  boolean isHead() {
    return hasHeader(Name.METHOD) && Arrays.equals(values[Name.METHOD.ordinal()], HEAD);
  }

  boolean expectsContinue() {
    return HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(findValue(Name.EXPECT));
  }

  /** Returns the value of {@code Content-Length}, or {@code defaultLength} if there is none. */
  long parseContentLength(int streamId, long defaultLength) throws Http2Exception {
    CharSequence text = findValue(Name.CONTENT_LENGTH);
    try {
      return text == null ? defaultLength : RequestCodec.parseNumber("Content-Length", text);
    } catch (ProblemException exception) {
      throw Http2Exception.streamError(streamId, PROTOCOL_ERROR, "%s", exception);
    }
  }

  /** Returns this valid request, without its body. */
  Request createRequest(int streamId) throws Http2Exception {
    byte[] method = values[Name.METHOD.ordinal()];
    return new Request(
        Arrays.equals(method, GET) ? "GET" : new String(method, ISO_8859_1),
        decodePath(streamId),
        findValue(Name.TIMEOUT),
        findValue(Name.SENT),
        findValue(Name.RETRY),
        findValue(Name.CLIENT),
        findTicket(),
        Request.NO_BODY);
  }

  /** Returns this valid request, which has no body, if {@code handler} takes it as a read. */
  @Nullable PlainRead findPlainRead(ReadHandler handler) throws Http2Exception {
    byte[] path = values[Name.PATH.ordinal()];
    if (!Arrays.equals(values[Name.METHOD.ordinal()], GET)
        || hasHeader(Name.CONTENT_LENGTH)
        || isTooLarge()
        || path.length > MAX_PLAIN_PATH_BYTES) {
      return null;
    }
    int key =
        isPathCoded
            ? handler.findKey(
                plainPath, 0, HuffmanDecoder.decodeString(path, 0, path.length, plainPath))
            : handler.findKey(path, 0, path.length);
    long timeoutMillis = parseNumber(Name.TIMEOUT);
    long sentMillis = parseNumber(Name.SENT);
    long retryAttempt = parseNumber(Name.RETRY);
    return PlainRead.areValid(key, timeoutMillis, sentMillis, retryAttempt)
        ? new PlainRead(
            key, timeoutMillis, sentMillis, retryAttempt > 0, hashClientId(), findTicket())
        : null;
  }

  private long parseNumber(Name name) {
    byte[] value = values[name.ordinal()];
    return hasHeader(name) ? PlainRead.parseNumber(value, 0, value.length) : PlainRead.ABSENT;
  }

  private String decodePath(int streamId) throws Http2Exception {
    byte[] path = values[Name.PATH.ordinal()];
    byte[] text = isPathCoded ? new byte[HuffmanDecoder.getMaxDecodedLength(path.length)] : path;
    int length =
        isPathCoded ? HuffmanDecoder.decodeString(path, 0, path.length, text) : path.length;
    if (!HeaderField.isValidValue(text, length)) {
      throw Http2Exception.streamError(streamId, PROTOCOL_ERROR, ":path has an invalid character");
    }
    return new String(text, 0, length, ISO_8859_1);
  }

  private @Nullable CharSequence findValue(Name name) {
    return hasHeader(name) ? new AsciiString(values[name.ordinal()], false) : null;
  }

  private boolean hasHeader(Name name) {
    return (presentNames & getBit(name)) != 0;
  }

  private static boolean endsWithReadSuffix(byte[] path) {
    int start = path.length - READ_SUFFIX.length;
    return start >= 0
        && Arrays.equals(path, start, path.length, READ_SUFFIX, 0, READ_SUFFIX.length);
  }

  private static int getBit(Name name) {
    return 1 << name.ordinal();
  }
}
