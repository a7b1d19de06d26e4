package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A header of an HTTP/2 request. Of its name, only the length and the meaning are kept.
 *
 * @param isHuffmanCoded whether {@code value} has yet to be decoded, which only a path may be
 * @param hasValidValue false if {@code value} fails {@link #isValidValue}. A path may be unchecked
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record HeaderField(
    Name name, int nameLength, byte[] value, boolean isHuffmanCoded, boolean hasValidValue) {
  HeaderField(Name name, int nameLength, byte[] value) {
    this(name, nameLength, value, false, isValidValue(value, value.length));
  }

  /** The names that the server tells apart. */
  enum Name {
    METHOD(true),
    SCHEME(true),
    AUTHORITY(true),
    PATH(true),
    TIMEOUT(false),
    SENT(false),
    RETRY(false),
    CLIENT(false),
    TICKET(false),
    CONTENT_LENGTH(false),
    EXPECT(false),
    TE(false),
    OTHER(false),
    /** A name that makes an HTTP/2 request malformed. */
    INVALID(false);

    final boolean isPseudoHeader;

    Name(boolean isPseudoHeader) {
      this.isPseudoHeader = isPseudoHeader;
    }
  }

  private static final Map<String, Name> NAMES =
      Map.ofEntries(
          Map.entry(":method", Name.METHOD),
          Map.entry(":scheme", Name.SCHEME),
          Map.entry(":authority", Name.AUTHORITY),
          Map.entry(":path", Name.PATH),
          Map.entry(RequestCodec.TIMEOUT_HEADER.toString(), Name.TIMEOUT),
          Map.entry(RequestCodec.SENT_HEADER.toString(), Name.SENT),
          Map.entry(RequestCodec.RETRY_HEADER.toString(), Name.RETRY),
          Map.entry(RequestCodec.CLIENT_HEADER.toString(), Name.CLIENT),
          Map.entry(RequestCodec.TICKET_HEADER.toString(), Name.TICKET),
          Map.entry("content-length", Name.CONTENT_LENGTH),
          Map.entry("expect", Name.EXPECT),
          Map.entry("te", Name.TE));

  /** RFC 7541, appendix A. Its first entry has index 1. */
  static final List<HeaderField> STATIC_TABLE =
      parseTable(
          """
          :authority|:method=GET|:method=POST|:path=/|:path=/index.html|:scheme=http|:scheme=https|\
          :status=200|:status=204|:status=206|:status=304|:status=400|:status=404|:status=500|\
          accept-charset|accept-encoding=gzip, deflate|accept-language|accept-ranges|accept|\
          access-control-allow-origin|age|allow|authorization|cache-control|content-disposition|\
          content-encoding|content-language|content-length|content-location|content-range|\
          content-type|cookie|date|etag|expect|expires|from|host|if-match|if-modified-since|\
          if-none-match|if-range|if-unmodified-since|last-modified|link|location|max-forwards|\
          proxy-authenticate|proxy-authorization|range|referer|refresh|retry-after|server|\
          set-cookie|strict-transport-security|transfer-encoding|user-agent|vary|via|\
          www-authenticate\
          """);

  private static final int OVERHEAD_BYTES = 32;

  static Name classifyName(byte[] name) {
    Name known = NAMES.get(new String(name, ISO_8859_1));
    if (known != null) {
      return known;
    }
    AsciiString text = new AsciiString(name, false);
    boolean isValid =
        !text.isEmpty()
            && HttpHeaderValidationUtil.validateToken(text) == -1
            && text.toLowerCase().equals(text)
            && !HttpHeaderValidationUtil.isConnectionHeader(text, true);
    return isValid ? Name.OTHER : Name.INVALID;
  }

  /**
   * Returns whether the first {@code length} bytes of {@code value} have no NUL, CR or LF, and no
   * space or tab at either end (RFC 9113, section 8.2.1).
   */
  static boolean isValidValue(byte[] value, int length) {
    for (int index = 0; index < length; index++) {
      if (value[index] == 0 || value[index] == '\r' || value[index] == '\n') {
        return false;
      }
    }
    return length == 0 || !(isWhitespace(value[0]) || isWhitespace(value[length - 1]));
  }

  private static boolean isWhitespace(byte character) {
    return character == ' ' || character == '\t';
  }

  /** Returns the size that the field has in a table or a header list. */
  int countBytes() {
    return OVERHEAD_BYTES + nameLength + value.length;
  }

  private static List<HeaderField> parseTable(String text) {
    List<HeaderField> fields = new ArrayList<>();
    for (String entry : text.split("\\|", -1)) {
      String[] parts = (entry + "=").split("=", -1);
      byte[] name = parts[0].getBytes(ISO_8859_1);
      fields.add(new HeaderField(classifyName(name), name.length, parts[1].getBytes(ISO_8859_1)));
    }
    return List.copyOf(fields);
  }
}
