package dev.marisol.proxy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Headers in one array, which Netty's decoders fill in place of their hash table.
 *
 * <p>A proxy looks up about 25 names in each exchange, and nearly all are absent. A mask with one
 * bit for each name that was added answers those lookups without hashing.
 */
final class HeaderList extends HttpHeaders {
  private static final int INITIAL_FIELD_COUNT = 12;
  private static final int LOWER_CASE_BIT = 0x20;

  /** The bytes of a line beyond its name and value: a colon, a space, CR and LF. */
  private static final int LINE_OVERHEAD = 4;

  static final HttpHeadersFactory FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new HeaderList();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new HeaderList();
        }
      };

  /** Names at even indexes, each followed by its value. */
  private CharSequence[] parts = new CharSequence[2 * INITIAL_FIELD_COUNT];

  private int partCount;
  private long nameMask;

  static HeaderList of(HttpMessage message) {
    return (HeaderList) message.headers();
  }

  static HeaderList copyOf(HttpHeaders headers) {
    HeaderList list = new HeaderList();
    headers
        .iteratorCharSequence()
        .forEachRemaining(field -> list.addValid(field.getKey(), field.getValue()));
    return list;
  }

  private static long getNameBit(CharSequence name) {
    int length = name.length();
    return length == 0 ? 0 : 1L << (length + 5 * (name.charAt(length - 1) | LOWER_CASE_BIT));
  }

  private int findIndex(CharSequence name, int startIndex) {
    if ((nameMask & getNameBit(name)) != 0) {
      for (int index = startIndex; index < partCount; index += 2) {
        if (AsciiString.contentEqualsIgnoreCase(parts[index], name)) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Adds a field that is known to be valid. */
  HeaderList addValid(CharSequence name, CharSequence value) {
    if (partCount == parts.length) {
      parts = Arrays.copyOf(parts, 2 * partCount);
    }
    parts[partCount++] = name;
    parts[partCount++] = value;
    nameMask |= getNameBit(name);
    return this;
  }

  /** Replaces the fields called {@code name} with one that is known to be valid. */
  HeaderList setValid(CharSequence name, CharSequence value) {
    return remove(name).addValid(name, value);
  }

  /** Returns the lines of HTTP/1.1, each with its CRLF. */
  byte[] encodeLines() {
    byte[] lines = new byte[getEncodedLength()];
    for (int index = 0, offset = 0; index < partCount; index += 2) {
      offset = copyBytes(parts[index], lines, offset);
      lines[offset++] = ':';
      lines[offset++] = ' ';
      offset = copyBytes(parts[index + 1], lines, offset);
      lines[offset++] = '\r';
      lines[offset++] = '\n';
    }
    return lines;
  }

  /** Returns the length of the result of {@link #encodeLines}. */
  int getEncodedLength() {
    int length = partCount / 2 * LINE_OVERHEAD;
    for (int index = 0; index < partCount; index++) {
      length += parts[index].length();
    }
    return length;
  }

  @SuppressWarnings("deprecation") // Each character is one byte of ISO 8859-1.
  private static int copyBytes(CharSequence text, byte[] target, int offset) {
    if (text instanceof AsciiString ascii) {
      ascii.copy(0, target, offset, ascii.length());
    } else {
      text.toString().getBytes(0, text.length(), target, offset);
    }
    return offset + text.length();
  }

  /**
   * Returns the names, in lower case, and values for HTTP/2, without the fields {@code
   * skippedName}.
   */
  AsciiString[] toHttp2Fields(CharSequence skippedName) {
    AsciiString[] fields = new AsciiString[partCount];
    int fieldCount = 0;
    for (int index = 0; index < partCount; index += 2) {
      if (!AsciiString.contentEqualsIgnoreCase(parts[index], skippedName)) {
        fields[fieldCount++] = AsciiString.of(parts[index]).toLowerCase();
        fields[fieldCount++] = AsciiString.of(parts[index + 1]);
      }
    }
    return fieldCount == partCount ? fields : Arrays.copyOf(fields, fieldCount);
  }

  @Override
  public HttpHeaders add(CharSequence name, Object value) {
    CharSequence text = value instanceof CharSequence sequence ? sequence : value.toString();
    if (name.isEmpty()
        || HttpHeaderValidationUtil.validateToken(name) >= 0
        || HttpHeaderValidationUtil.validateValidHeaderValue(text) >= 0) {
      throw new IllegalArgumentException("a header has an empty name or a prohibited character");
    }
    // Lookups and removals scan the list, so its length must be bounded.
    if (partCount >= 2 * Limits.MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("over " + Limits.MAX_HEADER_COUNT + " headers");
    }
    return addValid(name, text);
  }

  @Override
  public @Nullable String get(CharSequence name) {
    int index = findIndex(name, 0);
    return index < 0 ? null : parts[index + 1].toString();
  }

  @Override
  public List<String> getAll(CharSequence name) {
    int index = findIndex(name, 0);
    if (index < 0) {
      return List.of();
    }
    List<String> values = new ArrayList<>(1);
    for (; index >= 0; index = findIndex(name, index + 2)) {
      values.add(parts[index + 1].toString());
    }
    return values;
  }

  @Override
  public boolean contains(CharSequence name) {
    return findIndex(name, 0) >= 0;
  }

  @Override
  public boolean contains(CharSequence name, CharSequence value, boolean ignoresCase) {
    for (int index = findIndex(name, 0); index >= 0; index = findIndex(name, index + 2)) {
      if (ignoresCase
          ? AsciiString.contentEqualsIgnoreCase(parts[index + 1], value)
          : AsciiString.contentEquals(parts[index + 1], value)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public HeaderList remove(CharSequence name) {
    for (int index = findIndex(name, 0); index >= 0; index = findIndex(name, index)) {
      partCount -= 2;
      System.arraycopy(parts, index + 2, parts, index, partCount - index);
    }
    return this;
  }

  @Override
  public HttpHeaders set(CharSequence name, Object value) {
    return remove(name).add(name, value);
  }

  @Override
  public HeaderList copy() {
    HeaderList copy = new HeaderList();
    copy.parts = parts.clone();
    copy.partCount = partCount;
    copy.nameMask = nameMask;
    return copy;
  }

  @Override
  public HttpHeaders clear() {
    partCount = 0;
    return this;
  }

  @Override
  public int size() {
    return partCount / 2;
  }

  @Override
  public boolean isEmpty() {
    return partCount == 0;
  }

  @Override
  public List<Map.Entry<String, String>> entries() {
    return IntStream.range(0, size())
        .mapToObj(index -> Map.entry(parts[2 * index].toString(), parts[2 * index + 1].toString()))
        .toList();
  }

  // The rest of Netty's interface, in terms of the methods above.

  @Override
  public Iterator<? extends CharSequence> valueCharSequenceIterator(CharSequence name) {
    return getAll(name).iterator();
  }

  @Override
  @SuppressWarnings("deprecation")
  public Iterator<Map.Entry<String, String>> iterator() {
    return entries().iterator();
  }

  @Override
  public Iterator<Map.Entry<CharSequence, CharSequence>> iteratorCharSequence() {
    return IntStream.range(0, size())
        .mapToObj(index -> Map.entry(parts[2 * index], parts[2 * index + 1]))
        .iterator();
  }

  @Override
  public Set<String> names() {
    return entries().stream().map(Map.Entry::getKey).collect(Collectors.toSet());
  }

  @Override
  public @Nullable String get(String name) {
    return get((CharSequence) name);
  }

  @Override
  public List<String> getAll(String name) {
    return getAll((CharSequence) name);
  }

  @Override
  public boolean contains(String name) {
    return contains((CharSequence) name);
  }

  @Override
  public HttpHeaders remove(String name) {
    return remove((CharSequence) name);
  }

  @Override
  public HttpHeaders add(String name, Object value) {
    return add((CharSequence) name, value);
  }

  @Override
  public HttpHeaders add(String name, Iterable<?> values) {
    values.forEach(value -> add(name, value));
    return this;
  }

  @Override
  public HttpHeaders set(String name, Object value) {
    return set((CharSequence) name, value);
  }

  @Override
  public HttpHeaders set(String name, Iterable<?> values) {
    return remove(name).add(name, values);
  }

  @Override
  public HttpHeaders addInt(CharSequence name, int value) {
    return add(name, (Object) value);
  }

  @Override
  public HttpHeaders addShort(CharSequence name, short value) {
    return addInt(name, value);
  }

  @Override
  public HttpHeaders setInt(CharSequence name, int value) {
    return remove(name).addInt(name, value);
  }

  @Override
  public HttpHeaders setShort(CharSequence name, short value) {
    return setInt(name, value);
  }

  @Override
  public @Nullable Integer getInt(CharSequence name) {
    return toDefaultHeaders().getInt(name);
  }

  @Override
  public int getInt(CharSequence name, int defaultValue) {
    return toDefaultHeaders().getInt(name, defaultValue);
  }

  @Override
  public @Nullable Short getShort(CharSequence name) {
    return toDefaultHeaders().getShort(name);
  }

  @Override
  public short getShort(CharSequence name, short defaultValue) {
    return toDefaultHeaders().getShort(name, defaultValue);
  }

  @Override
  public @Nullable Long getTimeMillis(CharSequence name) {
    return toDefaultHeaders().getTimeMillis(name);
  }

  @Override
  public long getTimeMillis(CharSequence name, long defaultValue) {
    return toDefaultHeaders().getTimeMillis(name, defaultValue);
  }

  private HttpHeaders toDefaultHeaders() {
    return new DefaultHttpHeaders().add(this);
  }
}
