package dev.marisol.runtime.netty;

import static dev.marisol.runtime.netty.TextMessage.createFrame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.NetworkFaults;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 connects to node 1, which listens. */
@Timeout(60)
@ParameterizedClass(name = "isFailStop={0}")
@ValueSource(booleans = {false, true})
class NettyTransportTest {
  private static final String TOKEN = "the-token-of-this-test";
  private static final String INVALID_TEXT = "invalid";
  private static final long LONG_NANOS = HOURS.toNanos(1);
  private static final long SHORT_NANOS = MILLISECONDS.toNanos(50);

  @Parameter private boolean isFailStop;

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start("test", new PollSchedule(400_000, List.of(0L)));

  private final NetworkFaults clientFaults = new NetworkFaults(loop);
  private final NetworkFaults serverFaults = new NetworkFaults(loop);
  private final Recorder client = new Recorder();
  private final Recorder server = new Recorder();
  private InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** Records "open", "failed", "closed" and the text of each frame. */
  private static final class Recorder implements ConnectionHandler {
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    volatile Connection connection;

    ConnectionHandler onOpen(Connection opened) {
      connection = opened;
      events.add("open");
      return this;
    }

    @Override
    public void onFrame(Frame frame) {
      String text = ((TextMessage) frame.message()).text();
      if (text.equals(INVALID_TEXT)) {
        throw new IllegalArgumentException("text must not be " + INVALID_TEXT);
      }
      events.add(text);
    }

    @Override
    public void onClose() {
      events.add("closed");
    }

    void expectEvents(String... expected) throws InterruptedException {
      for (String event : expected) {
        assertThat(events.take()).isEqualTo(event);
      }
    }
  }

  @BeforeEach
  void startServer() {
    NettyTransport transport = createTransport(1, TOKEN, serverFaults);
    loop.runAndWait(() -> transport.listen(server::onOpen));
    address = (InetSocketAddress) transport.waitUntilListening();
  }

  @Test
  void deliversFramesInOrderThenClosesBothEnds() throws Exception {
    openConnection();
    String largeText = "x".repeat(3 << 20);
    send(client, "first", largeText, "last");
    server.expectEvents("first", largeText, "last");
    send(server, "reply");
    loop.runAndWait(server.connection::close);
    client.expectEvents("reply", "closed");
    server.expectEvents("closed");
  }

  /** One write is read in parts that end within a frame, some of them within its length prefix. */
  @Test
  void deliversFramesThatSpanTwoReads() throws Exception {
    openConnection();
    String[] texts =
        new SplittableRandom(1).ints(300_000, 0, 20).mapToObj("x"::repeat).toArray(String[]::new);
    loop.runAndWait(
        () -> List.of(texts).forEach(text -> client.connection.send(createFrame(text))));
    server.expectEvents(texts);
  }

  @Test
  void refusesARemoteWithAnotherToken() throws Exception {
    connect("other", 1);
    client.expectEvents("failed");
    assertThat(server.events).isEmpty();
  }

  @Test
  void closesTheOldestConnectionWithoutAHandshakeForANewOne() throws Exception {
    List<Socket> strangers = new ArrayList<>();
    try {
      for (int index = 0; index < 140; index++) {
        strangers.add(new Socket(address.getAddress(), address.getPort()));
      }
      openConnection();

      strangers.get(0).setSoTimeout(1000);
      assertThat(strangers.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : strangers) {
        socket.close();
      }
    }
  }

  @Test
  void closesOnlyTheConnectionWhoseRequestThrowsUnlessFailStop() throws Exception {
    CompletableFuture<Throwable> loopFailure = new CompletableFuture<>();
    loop.runAndWait(
        () ->
            Thread.currentThread()
                .setUncaughtExceptionHandler((thread, cause) -> loopFailure.complete(cause)));
    openConnection();

    loop.runAndWait(
        () ->
            client.connection.send(
                new Frame.Request(
                    1, 0, 0, Frame.NO_TIMEOUT, 0, false, new TextMessage(INVALID_TEXT))));

    if (isFailStop) {
      assertThat(loopFailure.get(20, SECONDS))
          .hasRootCauseMessage("text must not be " + INVALID_TEXT);
    } else {
      client.expectEvents("closed");
      server.expectEvents("closed");
      openConnection();
    }
  }

  @Test
  void refusesARemoteThatDialedAnotherNode() throws Exception {
    connect(TOKEN, 2);
    client.expectEvents("failed");
    assertThat(server.events).isEmpty();
  }

  @Test
  void partitionDropsOneDirectionUntilItExpires() throws Exception {
    openConnection();
    loop.runAndWait(
        () -> {
          clientFaults.setConditions(LinkConditions.ofPartition(Set.of(1)), SHORT_NANOS);
          client.connection.send(createFrame("dropped"));
          server.connection.send(createFrame("inbound"));
          loop.schedule(SHORT_NANOS, () -> client.connection.send(createFrame("healed")));
        });
    client.expectEvents("inbound");
    server.expectEvents("healed");
  }

  @Test
  void connectFailsWhileTheRemoteCannotAnswer() throws Exception {
    loop.runAndWait(
        () -> serverFaults.setConditions(LinkConditions.ofPartition(Set.of(0)), LONG_NANOS));
    connect(TOKEN, 1);
    client.expectEvents("failed");
  }

  @Test
  void delayHoldsFramesForItsLatency() throws Exception {
    openConnection();
    long startNanos = System.nanoTime();
    loop.runAndWait(
        () -> clientFaults.setConditions(LinkConditions.ofDelay(SHORT_NANOS), LONG_NANOS));
    send(client, "delayed");
    server.expectEvents("delayed");
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(SHORT_NANOS);
  }

  @Test
  void removingADelayReleasesItsFramesInOrder() throws Exception {
    openConnection();
    loop.runAndWait(
        () -> clientFaults.setConditions(LinkConditions.ofDelay(LONG_NANOS), LONG_NANOS));
    send(client, "first", "second");
    loop.runAndWait(() -> clientFaults.setConditions(LinkConditions.HEALTHY));
    send(client, "third");
    server.expectEvents("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3, NettyConnection.MAX_FRAME_BYTES + 1})
  void closesOnlyTheConnectionThatSendsAnInvalidPacket(int length) throws Exception {
    openConnection();
    Connection healthyConnection = server.connection;
    try (Socket socket = openRawConnection()) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.write(ByteBuffer.allocate(7).putInt(length).array());
      server.expectEvents("closed");
    }
    loop.runAndWait(() -> healthyConnection.send(createFrame("still open")));
    client.expectEvents("still open");
  }

  @Test
  void closesAConnectionWhoseRemoteDoesNotRead() throws Exception {
    try (Socket socket = openRawConnection()) {
      String text = "x".repeat(8 << 20);
      for (int index = 0; index < 12; index++) {
        send(server, text);
      }
      server.expectEvents("closed");
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(64 << 20);
    }
  }

  @Test
  void impostorOnAPeersPortGetsNeitherTheTokenNorAConnection() throws Exception {
    try (ServerSocket impostor = listenAsImpostor()) {
      connect(TOKEN, 1);
      try (Socket socket = impostor.accept()) {
        byte[] hello = readPacket(socket);
        assertThat(new String(hello, ISO_8859_1)).doesNotContain(TOKEN);

        // The client's own nonce and proof have the length of a challenge.
        writePacket(socket, Arrays.copyOfRange(hello, 3 * Integer.BYTES, hello.length));
        client.expectEvents("failed");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void clientRefusesTheChallengeOfAnEarlierConnection() throws Exception {
    List<byte[]> packets = recordHandshake();
    try (ServerSocket impostor = listenAsImpostor()) {
      connect(TOKEN, 1);
      try (Socket socket = impostor.accept()) {
        readPacket(socket);
        writePacket(socket, packets.get(1));
        client.expectEvents("failed");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverRefusesAReplayedOrReflectedResponse(boolean isReflected) throws Exception {
    List<byte[]> packets = recordHandshake();
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      writePacket(socket, packets.get(0));
      byte[] challenge = readPacket(socket);
      byte[] response = packets.get(2);
      writePacket(
          socket,
          isReflected
              ? Arrays.copyOfRange(challenge, challenge.length - response.length, challenge.length)
              : response);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(server.events).isEmpty();
    }
  }

  @Test
  void serverSendsNothingToAClientWithAnotherToken() throws Exception {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      writePacket(socket, new Handshake(0, 3, "other").createExchange().createHello(1));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** Makes later connections reach the returned socket, and not the server. */
  private ServerSocket listenAsImpostor() throws IOException {
    ServerSocket impostor = new ServerSocket(0, 1, address.getAddress());
    address = (InetSocketAddress) impostor.getLocalSocketAddress();
    return impostor;
  }

  /** Returns the three packets of a connection that has opened and closed. */
  private List<byte[]> recordHandshake() throws IOException, InterruptedException {
    List<byte[]> packets;
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      packets = completeHandshake(socket);
    }
    server.expectEvents("closed");
    assertThat(packets).noneMatch(packet -> new String(packet, ISO_8859_1).contains(TOKEN));
    return packets;
  }

  private Socket openRawConnection() throws IOException, InterruptedException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    completeHandshake(socket);
    return socket;
  }

  private List<byte[]> completeHandshake(Socket socket) throws IOException, InterruptedException {
    Handshake.Exchange exchange = new Handshake(0, 3, TOKEN).createExchange();
    byte[] hello = exchange.createHello(1);
    writePacket(socket, hello);
    byte[] challenge = readPacket(socket);
    exchange.readChallenge(Unpooled.wrappedBuffer(challenge));
    byte[] response = exchange.createResponse();
    writePacket(socket, response);
    server.expectEvents("open");
    return List.of(hello, challenge, response);
  }

  private static byte[] readPacket(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  private static void writePacket(Socket socket, byte[] packet) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + packet.length)
                .putInt(packet.length)
                .put(packet)
                .array());
  }

  private void openConnection() throws InterruptedException {
    connect(TOKEN, 1);
    client.expectEvents("open");
    server.expectEvents("open");
  }

  private void connect(String token, int nodeIndex) {
    loop.runAndWait(
        () ->
            createTransport(0, token, clientFaults)
                .connect(nodeIndex, client::onOpen, () -> client.events.add("failed")));
  }

  private void send(Recorder sender, String... texts) {
    for (String text : texts) {
      loop.runAndWait(() -> sender.connection.send(createFrame(text)));
    }
  }

  private NettyTransport createTransport(int nodeIndex, String token, NetworkFaults faults) {
    var settings = new NettyTransport.Settings(nodeIndex, 3, address, remote -> address, token);
    return new NettyTransport(loop, TextMessage.CODEC, faults, settings, isFailStop);
  }
}
