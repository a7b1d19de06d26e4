package dev.marisol.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Either end of an HTTP/1.1 connection, on which a test controls every byte. */
final class RawConnection implements AutoCloseable {
  static final int TIMEOUT_MILLIS = 10_000;

  final Socket socket;
  private final InputStream input;

  /** The first line of a message, and its header lines with names in lower case. */
  record Head(String line, List<String> headers) {
    List<String> listValues(String name) {
      return headers.stream()
          .filter(header -> header.startsWith(name + ": "))
          .map(header -> header.substring(name.length() + 2))
          .toList();
    }

    int getStatus() {
      return Integer.parseInt(line.split(" ", -1)[1]);
    }
  }

  RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Writes {@code text} with CRLF for each line feed. */
  RawConnection writeLines(String text) throws IOException {
    return writeText(text.replace("\n", "\r\n"));
  }

  RawConnection writeText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return this;
  }

  RawConnection writeGet(String target, String... headers) throws IOException {
    return writeLines(
        "GET %s HTTP/1.1\nHost: shop\n%s\n"
            .formatted(
                target,
                Arrays.stream(headers).map(header -> header + "\n").collect(Collectors.joining())));
  }

  RawConnection writeOk(String body) throws IOException {
    return writeText("HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
  }

  /** Returns a framing header, the empty line and {@code body}, with a length or in chunks. */
  static String frameBody(String body, SplittableRandom random) {
    if (random.nextBoolean()) {
      return "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }
    StringBuilder text = new StringBuilder("Transfer-Encoding: chunked\r\n\r\n");
    for (int start = 0, end; start < body.length(); start = end) {
      end = Math.min(body.length(), start + 1 + random.nextInt(body.length()));
      text.append(Integer.toHexString(end - start))
          .append("\r\n")
          .append(body, start, end)
          .append("\r\n");
    }
    return text + "0\r\n\r\n";
  }

  Head readHead() throws IOException {
    return new Head(readLine(), readHeaders());
  }

  List<String> readHeaders() throws IOException {
    List<String> headers = new ArrayList<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      int colonIndex = line.indexOf(':');
      headers.add(
          line.substring(0, colonIndex).toLowerCase(Locale.ROOT) + line.substring(colonIndex));
    }
    return headers;
  }

  /** Reads the body that {@code head} declares, and then any trailers. */
  String readBody(Head head) throws IOException {
    if (head.listValues("transfer-encoding").isEmpty()) {
      return readText(head.listValues("content-length").stream().mapToInt(Integer::parseInt).sum());
    }
    StringBuilder body = new StringBuilder();
    for (int size; (size = Integer.parseInt(readLine(), 16)) > 0; readLine()) {
      body.append(readText(size));
    }
    return body + String.join("", readHeaders());
  }

  String readMessageBody() throws IOException {
    return readBody(readHead());
  }

  /** Reads a whole response, and returns its status. */
  int readStatus() throws IOException {
    Head head = readHead();
    readBody(head);
    return head.getStatus();
  }

  String readText(int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("got " + bytes.length + " of " + length + " bytes");
    }
    return new String(bytes, ISO_8859_1);
  }

  /** Returns whether the peer has closed its output. It must have sent nothing that is unread. */
  boolean isInputClosed() throws IOException {
    socket.setSoTimeout(1);
    try {
      return input.read() < 0;
    } catch (SocketTimeoutException open) {
      return false;
    } finally {
      socket.setSoTimeout(TIMEOUT_MILLIS);
    }
  }

  String readUntilClosed() throws IOException {
    return new String(input.readAllBytes(), ISO_8859_1);
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the connection closed after \"" + line + "\"");
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
