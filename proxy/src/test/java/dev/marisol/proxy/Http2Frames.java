package dev.marisol.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** HTTP/2 frames without any validation, as text in ISO 8859-1. */
final class Http2Frames {
  static final int END_STREAM = 1;
  static final int ACK = 1;
  static final int END_HEADERS = 4;
  private static final int HEADER_LENGTH = 9;

  record Frame(int type, int flags, int streamId, String payload) {
    /** Returns the payload of a WINDOW_UPDATE or RST_STREAM. */
    int getValue() {
      return ByteBuffer.wrap(payload.getBytes(ISO_8859_1)).getInt();
    }
  }

  private Http2Frames() {}

  static String createFrame(byte type, int flags, int streamId, String payload) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_LENGTH)
            .putInt(payload.length() << 8 | type)
            .put((byte) flags)
            .putInt(streamId);
    return new String(header.array(), ISO_8859_1) + payload;
  }

  /** {@code fields} is a list such as {@code a=1,b=2}. A tilde stands for CRLF. */
  static String createHeaders(int streamId, String fields, boolean isLast) {
    StringBuilder block = new StringBuilder();
    for (String field : fields.replace("~", "\r\n").split(",", -1)) {
      block.append('\0');
      for (String part : field.split("=", 2)) {
        block.append((char) part.length()).append(part);
      }
    }
    return createFrame(
        Http2FrameTypes.HEADERS,
        END_HEADERS | (isLast ? END_STREAM : 0),
        streamId,
        block.toString());
  }

  static String createRequest(int streamId, String fields, @Nullable String body) {
    return createHeaders(streamId, ":scheme=http,:authority=a," + fields, body == null)
        + (body == null
            ? ""
            : createFrame(Http2FrameTypes.DATA, END_STREAM, streamId, body.replace("~", "\r\n")));
  }

  /** Returns a frame whose payload is one integer, as WINDOW_UPDATE and RST_STREAM are. */
  static String createFrame(byte type, int streamId, long value) {
    return createFrame(
        type,
        0,
        streamId,
        new String(ByteBuffer.allocate(4).putInt((int) value).array(), ISO_8859_1));
  }

  /** Sends the preface of a client. */
  static RawConnection startClient(RawConnection connection) throws IOException {
    return connection
        .writeLines("PRI * HTTP/2.0\n\nSM\n\n")
        .writeText(createFrame(Http2FrameTypes.SETTINGS, 0, 0, ""));
  }

  /** Reads the preface of a client, and sends that of a server. */
  static RawConnection startServer(RawConnection connection) throws IOException {
    connection.readText(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
    return connection.writeText(createFrame(Http2FrameTypes.SETTINGS, 0, 0, ""));
  }

  /** Acts as a server that answers the head of each request with {@code status}. */
  static void serveRequests(RawConnection connection, int status) throws IOException {
    answerRequests(startServer(connection), status);
  }

  /** As {@link #serveRequests}, after the prefaces. It ends only by an exception. */
  static Void answerRequests(RawConnection connection, int status) throws IOException {
    while (true) {
      int streamId = readFrame(connection, Http2FrameTypes.HEADERS).streamId();
      connection.writeText(createHeaders(streamId, ":status=" + status, true));
    }
  }

  /** Reads the peer's settings, and returns the initial window of a stream. */
  static int readInitialWindow(RawConnection connection) throws IOException {
    ByteBuffer settings =
        ByteBuffer.wrap(
            readFrame(connection, Http2FrameTypes.SETTINGS).payload().getBytes(ISO_8859_1));
    while (settings.getChar() != Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE) {
      settings.getInt();
    }
    return settings.getInt();
  }

  private static Frame readNextFrame(RawConnection connection) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(connection.readText(HEADER_LENGTH).getBytes(ISO_8859_1));
    int lengthAndType = header.getInt();
    return new Frame(
        lengthAndType & 0xff,
        header.get(),
        header.getInt(),
        connection.readText(lengthAndType >>> 8));
  }

  /** Returns the payloads of the next DATA frames, once they have at least {@code length} bytes. */
  static String readData(RawConnection connection, int length) throws IOException {
    StringBuilder data = new StringBuilder();
    while (data.length() < length) {
      data.append(readFrame(connection, Http2FrameTypes.DATA).payload());
    }
    return data.toString();
  }

  /** Skips to the next frame that has one of {@code types}. */
  static Frame readFrame(RawConnection connection, int... types) throws IOException {
    Frame frame = readNextFrame(connection);
    return Arrays.stream(types).anyMatch(type -> type == frame.type)
        ? frame
        : readFrame(connection, types);
  }
}
