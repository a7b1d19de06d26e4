package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Mode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Lets the user who started a proxy switch its mode. The channel is a Unix domain socket in a
 * temporary directory that only that user can enter, so no client of the proxy can reach it.
 */
public final class ControlSocket implements AutoCloseable {
  private static final String SOCKET_NAME = "control";
  private static final int CONFIRMATION = 1;

  private final Path file;
  private final ServerSocketChannel channel;

  private ControlSocket(Path file, ServerSocketChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /**
   * Opens the socket of the proxy on {@code port}, and passes each requested mode to {@code
   * target}.
   */
  public static ControlSocket open(int port, Consumer<Mode> target) throws IOException {
    Path file = Files.createTempDirectory(getDirectoryPrefix(port)).resolve(SOCKET_NAME);
    ServerSocketChannel channel =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(file));
    ControlSocket socket = new ControlSocket(file, channel);
    Thread thread = new Thread(() -> socket.serveRequests(target), "proxy-control");
    thread.setDaemon(true);
    thread.start();
    return socket;
  }

  /** Switches each proxy on {@code port} that this user can reach, and returns their number. */
  public static int switchMode(int port, Mode mode) throws IOException {
    int switchedCount = 0;
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(
            Path.of(System.getProperty("java.io.tmpdir")), getDirectoryPrefix(port) + "*")) {
      for (Path directory : directories) {
        switchedCount += trySendMode(directory.resolve(SOCKET_NAME), mode) ? 1 : 0;
      }
    }
    return switchedCount;
  }

  /** Returns false for the socket of another user, or of a proxy that was killed. */
  private static boolean trySendMode(Path socketFile, Mode mode) {
    try (SocketChannel connection = SocketChannel.open(UnixDomainSocketAddress.of(socketFile))) {
      new DataOutputStream(Channels.newOutputStream(connection)).writeUTF(mode.name());
      return Channels.newInputStream(connection).read() == CONFIRMATION;
    } catch (IOException unreachable) {
      return false;
    }
  }

  private static String getDirectoryPrefix(int port) {
    return "marisol-proxy-" + port + "-";
  }

  /** A request is the name of a mode, and is confirmed once that is in effect. */
  private void serveRequests(Consumer<Mode> target) {
    while (channel.isOpen()) {
      try (SocketChannel connection = channel.accept()) {
        target.accept(
            Mode.valueOf(new DataInputStream(Channels.newInputStream(connection)).readUTF()));
        Channels.newOutputStream(connection).write(CONFIRMATION);
      } catch (IOException | IllegalArgumentException failure) {
        // The requester gets no confirmation and reports that. The pause bounds a repeating
        // failure.
        LockSupport.parkNanos(MILLISECONDS.toNanos(100));
      }
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(file);
    Files.deleteIfExists(file.getParent());
  }
}
