import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;

/**
 * Uncooperative riders for gateway-load.sh, cheap enough to overload a whole core. Reads arrive on
 * a schedule, whatever the server does. An attempt that fails, or has no response after 1 s, is
 * retried at once. Over HTTP/1.1, an attempt that finds no idle connection opens one, and a timeout
 * closes it.
 *
 * <p>Usage: {@code OpenLoopRiders PORT h2c|http1 RETRY_COUNT START_EPOCH_MS RATE:SECONDS...}
 *
 * <p>Prints a line for each 100 ms of arrivals: its index, the requests, those answered within 1 s,
 * refusals, refusals after over 50 ms, attempts without a free socket, and this process's longest
 * lag in milliseconds.
 */
public final class OpenLoopRiders {
  private static final long TIMEOUT_NANOS = 1_000_000_000;
  private static final long MAX_REFUSAL_NANOS = 50_000_000;
  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long POLL_PERIOD_NANOS = 500_000;
  private static final int KEY_COUNT = 500;

  private enum Column {
    REQUESTS,
    ANSWERS,
    REFUSALS,
    LATE_REFUSALS,
    UNSENT_ATTEMPTS,
    MAX_LAG_MILLIS
  }

  private final InetSocketAddress server;
  private final int retryCount;
  private final long originNanos;
  private final long[][] counts = new long[10_000][Column.values().length];
  private final Deque<Attempt> attemptsBySendTime = new ArrayDeque<>();
  private final Transport transport;
  private long nowNanos;
  private int nextKey;

  private interface Transport {
    void sendAttempt(Attempt attempt, int key) throws IOException;

    void cancelAttempt(Attempt attempt) throws IOException;

    void pollSockets() throws IOException;
  }

  private final class Attempt {
    final long arrivalNanos;
    final int attemptIndex;
    final long sendNanos = nowNanos;
    boolean hasEnded;
    int streamId;
    SelectionKey connection;

    Attempt(long arrivalNanos, int attemptIndex) {
      this.arrivalNanos = arrivalNanos;
      this.attemptIndex = attemptIndex;
    }

    void incrementCount(Column column) {
      counts[(int) (arrivalNanos / INTERVAL_NANOS)][column.ordinal()]++;
    }

    void recordResponse(boolean isAnswer) throws IOException {
      if (hasEnded) {
        return;
      } else if (isAnswer) {
        hasEnded = true;
        if (nowNanos - arrivalNanos <= TIMEOUT_NANOS) {
          incrementCount(Column.ANSWERS);
        }
        return;
      }
      incrementCount(Column.REFUSALS);
      if (nowNanos - sendNanos > MAX_REFUSAL_NANOS) {
        incrementCount(Column.LATE_REFUSALS);
      }
      recordFailure();
    }

    void recordFailure() throws IOException {
      hasEnded = true;
      if (attemptIndex < retryCount) {
        startAttempt(new Attempt(arrivalNanos, attemptIndex + 1));
      }
    }
  }

  private OpenLoopRiders(String[] arguments) throws IOException {
    server = new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0]));
    transport = arguments[1].equals("h2c") ? new Http2Transport() : new Http1Transport();
    retryCount = Integer.parseInt(arguments[2]);
    long delayMillis = Long.parseLong(arguments[3]) - System.currentTimeMillis();
    originNanos = System.nanoTime() + delayMillis * 1_000_000;
  }

  public static void main(String[] arguments) throws IOException {
    new OpenLoopRiders(arguments).runSchedule(Arrays.copyOfRange(arguments, 4, arguments.length));
  }

  private void runSchedule(String[] phases) throws IOException {
    double arrivalNanos = 0;
    long endNanos = 0;
    for (String phase : phases) {
      String[] fields = phase.split(":");
      double gapNanos = 1e9 / Double.parseDouble(fields[0]);
      endNanos += (long) (1e9 * Double.parseDouble(fields[1]));
      while (arrivalNanos < endNanos) {
        for (; arrivalNanos < Math.min(nowNanos, endNanos); arrivalNanos += gapNanos) {
          Attempt attempt = new Attempt((long) arrivalNanos, 0);
          attempt.incrementCount(Column.REQUESTS);
          long[] row = counts[(int) (arrivalNanos / INTERVAL_NANOS)];
          int lagIndex = Column.MAX_LAG_MILLIS.ordinal();
          row[lagIndex] = Math.max(row[lagIndex], (nowNanos - attempt.arrivalNanos) / 1_000_000);
          startAttempt(attempt);
        }
        runIteration();
      }
    }
    while (!attemptsBySendTime.isEmpty() && nowNanos < endNanos + TIMEOUT_NANOS) {
      runIteration();
    }
    for (int index = 0; index < endNanos / INTERVAL_NANOS; index++) {
      System.out.println(index + " " + Arrays.toString(counts[index]).replaceAll("[\\[\\],]", ""));
    }
  }

  private void runIteration() throws IOException {
    transport.pollSockets();
    while (!attemptsBySendTime.isEmpty()) {
      Attempt oldest = attemptsBySendTime.element();
      if (!oldest.hasEnded) {
        if (nowNanos - oldest.sendNanos < TIMEOUT_NANOS) {
          break;
        }
        transport.cancelAttempt(oldest);
        oldest.recordFailure();
      }
      attemptsBySendTime.remove();
    }
    LockSupport.parkNanos(originNanos + nowNanos + POLL_PERIOD_NANOS - System.nanoTime());
    nowNanos = System.nanoTime() - originNanos;
  }

  private void startAttempt(Attempt attempt) throws IOException {
    attemptsBySendTime.add(attempt);
    nextKey = (nextKey + 1) % KEY_COUNT;
    transport.sendAttempt(attempt, nextKey);
  }

  /** Returns {@code format} for each key, with the key's path as its argument. */
  private static byte[][] formatRequests(String format) {
    byte[][] requests = new byte[KEY_COUNT][];
    for (int key = 0; key < KEY_COUNT; key++) {
      String path = "/v1/trains/%d/days/%d/availability".formatted(key % 50, key / 50);
      requests[key] = format.formatted(path).getBytes(US_ASCII);
    }
    return requests;
  }

  /** One connection. Only its first response header is decoded, from the static table. */
  private final class Http2Transport implements Transport {
    private static final int FRAME_HEADER_BYTES = 9;
    private static final int HEADERS = 1;
    private static final int RST_STREAM = 3;
    private static final int SETTINGS = 4;
    private static final int WINDOW_UPDATE = 8;
    private static final int END_STREAM_AND_HEADERS = 5;
    private static final int ACK = 1;
    private static final int CANCEL = 8;
    private static final int STATUS_200 = 0x88;
    private static final int WINDOW_INCREMENT = 1 << 28;
    private static final int MAX_OPEN_STREAMS = 1 << 21;

    /** GET, http, an authority of "a", and the name of the path. */
    private static final byte[] BLOCK_PREFIX = {(byte) 0x82, (byte) 0x86, 0x01, 1, 'a', 0x04};

    private final SocketChannel channel = SocketChannel.open(server);
    private final ByteBuffer input = ByteBuffer.allocateDirect(4 << 20);
    private final ByteBuffer output = ByteBuffer.allocateDirect(64 << 20);
    private final Attempt[] streams = new Attempt[MAX_OPEN_STREAMS];
    private final byte[][] paths = formatRequests("%s");
    private int nextStreamId = 1;
    private int writtenByteCount;
    private long consumedByteCount;

    Http2Transport() throws IOException {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      output.put("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
      beginFrame(0, SETTINGS, 0, 0);
      beginFrame(Integer.BYTES, WINDOW_UPDATE, 0, 0).putInt(2 * WINDOW_INCREMENT);
    }

    @Override
    public void sendAttempt(Attempt attempt, int key) {
      attempt.streamId = nextStreamId;
      nextStreamId += 2;
      streams[attempt.streamId / 2 % MAX_OPEN_STREAMS] = attempt;
      int length = BLOCK_PREFIX.length + 1 + paths[key].length;
      beginFrame(length, HEADERS, END_STREAM_AND_HEADERS, attempt.streamId)
          .put(BLOCK_PREFIX)
          .put((byte) paths[key].length)
          .put(paths[key]);
    }

    @Override
    public void cancelAttempt(Attempt attempt) {
      beginFrame(Integer.BYTES, RST_STREAM, 0, attempt.streamId).putInt(CANCEL);
    }

    @Override
    public void pollSockets() throws IOException {
      if (channel.read(input) < 0) {
        throw new IOException(server + " closed the connection");
      }
      input.flip();
      while (input.remaining() >= FRAME_HEADER_BYTES) {
        int start = input.position();
        int length = input.getInt(start) >>> Byte.SIZE;
        if (input.remaining() < FRAME_HEADER_BYTES + length) {
          break;
        }
        input.position(start + FRAME_HEADER_BYTES + length);
        consumedByteCount += length;
        readFrame(start);
      }
      input.compact();
      if (consumedByteCount > WINDOW_INCREMENT) {
        consumedByteCount = 0;
        beginFrame(Integer.BYTES, WINDOW_UPDATE, 0, 0).putInt(WINDOW_INCREMENT);
      }
      int byteCount = Math.min(output.position() - writtenByteCount, 1 << 20);
      writtenByteCount += channel.write(output.slice(writtenByteCount, byteCount));
      if (writtenByteCount > output.position() / 2) {
        output.flip().position(writtenByteCount).compact();
        writtenByteCount = 0;
      }
    }

    private void readFrame(int start) throws IOException {
      int type = input.get(start + 3);
      if (type == HEADERS || type == RST_STREAM) {
        Attempt attempt = streams[input.getInt(start + 5) / 2 % MAX_OPEN_STREAMS];
        attempt.recordResponse(
            type == HEADERS && input.get(start + FRAME_HEADER_BYTES) == (byte) STATUS_200);
      } else if (type == SETTINGS && input.get(start + 4) != ACK) {
        beginFrame(0, SETTINGS, ACK, 0);
      }
    }

    private ByteBuffer beginFrame(int length, int type, int flags, int streamId) {
      return output.putInt(length << Byte.SIZE | type).put((byte) flags).putInt(streamId);
    }
  }

  /** Takes one read to be one whole response, which holds on loopback. */
  private final class Http1Transport implements Transport {
    /** Below the usual limit of file descriptors. */
    private static final int MAX_CONNECTIONS = 19_000;

    private static final int STATUS_OFFSET = "HTTP/1.1 ".length();

    private final Selector selector = Selector.open();
    private final Deque<SelectionKey> idleConnections = new ArrayDeque<>();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
    private final byte[][] requests = formatRequests("GET %s HTTP/1.1\r\nhost: a\r\n\r\n");
    private int openedCount;

    Http1Transport() throws IOException {}

    @Override
    public void sendAttempt(Attempt attempt, int key) throws IOException {
      do {
        attempt.connection = idleConnections.poll();
      } while (attempt.connection != null && !attempt.connection.isValid());
      if (attempt.connection != null) {
        attempt.connection.attach(attempt);
        writeRequest(attempt.connection);
      } else if (selector.keys().size() < MAX_CONNECTIONS) {
        // Linux scans the ports in use at each bind, so they are spread over many addresses.
        SocketChannel channel = SocketChannel.open();
        channel.bind(new InetSocketAddress("127.0.0." + (1 + openedCount++ % 254), 0));
        channel.configureBlocking(false);
        channel.connect(server);
        attempt.connection = channel.register(selector, SelectionKey.OP_CONNECT, attempt);
      } else {
        attempt.incrementCount(Column.UNSENT_ATTEMPTS);
        attempt.hasEnded = true;
      }
    }

    @Override
    public void cancelAttempt(Attempt attempt) throws IOException {
      attempt.connection.channel().close();
    }

    @Override
    public void pollSockets() throws IOException {
      selector.selectNow();
      for (SelectionKey connection : selector.selectedKeys()) {
        if (connection.isValid()) {
          handleEvent(connection);
        }
      }
      selector.selectedKeys().clear();
    }

    private void handleEvent(SelectionKey connection) throws IOException {
      SocketChannel channel = (SocketChannel) connection.channel();
      Attempt attempt = (Attempt) connection.attachment();
      int byteCount;
      try {
        if (connection.isConnectable()) {
          channel.finishConnect();
          writeRequest(connection.interestOps(SelectionKey.OP_READ));
          return;
        }
        byteCount = channel.read(buffer.clear());
      } catch (IOException lostConnection) {
        byteCount = -1;
      }
      if (byteCount > 0) {
        boolean isAnswer = buffer.get(STATUS_OFFSET) == '2';
        idleConnections.push(connection);
        attempt.recordResponse(isAnswer);
      } else if (byteCount < 0) {
        channel.close();
        if (!attempt.hasEnded) {
          attempt.recordFailure();
        }
      }
    }

    private void writeRequest(SelectionKey connection) {
      try {
        ((SocketChannel) connection.channel()).write(buffer.clear().put(requests[nextKey]).flip());
      } catch (IOException lostConnection) {
        // The next poll reports the end of the input.
      }
    }
  }
}
