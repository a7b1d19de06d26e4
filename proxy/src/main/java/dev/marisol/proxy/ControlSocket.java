package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Mode;
import io.netty.util.NetUtil;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the user who started a proxy switch its mode. The channel is a Unix domain socket in a
 * temporary directory that only that user can enter, so no client of the proxy can reach it.
 */
public final class ControlSocket implements AutoCloseable {
  private static final String SOCKET_NAME = "control";
  private static final int CONFIRMATION = 1;

  /** Separates the host from the random part of a directory's name. */
  private static final char HOST_END = '@';

  private final Path file;
  private final ServerSocketChannel channel;

  private ControlSocket(Path file, ServerSocketChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /**
   * Opens the socket of the proxy that listens on {@code address}, and passes each requested mode
   * to {@code target}.
   */
  public static ControlSocket open(InetSocketAddress address, Consumer<Mode> target)
      throws IOException {
    String prefix =
        getDirectoryPrefix(address.getPort()) + formatHost(address.getAddress()) + HOST_END;
    Path file = Files.createTempDirectory(prefix).resolve(SOCKET_NAME);
    ServerSocketChannel channel =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(file));
    ControlSocket socket = new ControlSocket(file, channel);
    Thread thread = new Thread(() -> socket.serveRequests(target), "proxy-control");
    thread.setDaemon(true);
    thread.start();
    return socket;
  }

  /**
   * Switches the proxies on {@code host} and {@code port} that this user can reach, and returns
   * their number. One that drains shares its address with its successor.
   *
   * @param host null for the only host on which proxies use that port
   * @throws IllegalArgumentException if {@code host} is null, and there are several such hosts
   */
  public static int switchMode(@Nullable InetAddress host, int port, Mode mode) throws IOException {
    Map<String, List<Path>> filesByHost = findSocketFiles(port);
    if (host != null) {
      filesByHost.keySet().retainAll(List.of(formatHost(host)));
    } else if (filesByHost.size() > 1) {
      throw new IllegalArgumentException(
          "proxies listen on port %d of %s; name one as HOST:PORT"
              .formatted(port, String.join(" and ", filesByHost.keySet())));
    }
    int switchedCount = 0;
    for (Path file : filesByHost.values().stream().flatMap(List::stream).toList()) {
      switchedCount += trySendMode(file, mode) ? 1 : 0;
    }
    return switchedCount;
  }

  /** Returns the sockets of the running proxies on {@code port}, by their host. */
  private static Map<String, List<Path>> findSocketFiles(int port) throws IOException {
    Map<String, List<Path>> filesByHost = new TreeMap<>();
    String prefix = getDirectoryPrefix(port);
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(Path.of(System.getProperty("java.io.tmpdir")), prefix + "*")) {
      for (Path directory : directories) {
        Path file = directory.resolve(SOCKET_NAME);
        String name = directory.getFileName().toString().substring(prefix.length());
        if (isReachable(file)) {
          filesByHost
              .computeIfAbsent(
                  name.substring(0, Math.max(0, name.indexOf(HOST_END))),
                  unused -> new ArrayList<>())
              .add(file);
        }
      }
    }
    return filesByHost;
  }

  /** Returns false for the socket of another user, or of a proxy that was killed. */
  private static boolean isReachable(Path socketFile) {
    try {
      SocketChannel.open(UnixDomainSocketAddress.of(socketFile)).close();
      return true;
    } catch (IOException unreachable) {
      return false;
    }
  }

  /** Returns false if the proxy has just exited. */
  private static boolean trySendMode(Path socketFile, Mode mode) {
    try (SocketChannel connection = SocketChannel.open(UnixDomainSocketAddress.of(socketFile))) {
      new DataOutputStream(Channels.newOutputStream(connection)).writeUTF(mode.name());
      return Channels.newInputStream(connection).read() == CONFIRMATION;
    } catch (IOException unreachable) {
      return false;
    }
  }

  /** A socket that is bound to 0.0.0.0 can report the address ::. */
  private static String formatHost(InetAddress host) {
    return host.isAnyLocalAddress() ? "0.0.0.0" : NetUtil.toAddressString(host);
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
