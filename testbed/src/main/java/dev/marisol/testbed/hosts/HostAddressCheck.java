package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.UUID;

/**
 * Verifies that this machine is the one at its entry of {@code --hosts}. A second machine with the
 * same index would run replicas that vote under the names of the first one's.
 */
public final class HostAddressCheck {
  private static final int TIMEOUT_MILLIS = 5_000;

  /** Other hosts connect to the port too, and may send less than a nonce. */
  private static final int READ_TIMEOUT_MILLIS = 100;

  private HostAddressCheck() {}

  /**
   * Sends a nonce to this host's listed address, and expects it on the runner's port, which must be
   * free.
   *
   * @throws IllegalArgumentException if it does not arrive
   */
  public static void verifyAddress(HostList hosts) {
    int port = hosts.getRunnerPort(hosts.localIndex());
    String name = hosts.names().get(hosts.localIndex());
    byte[] nonce = UUID.randomUUID().toString().getBytes(UTF_8);
    try (ServerSocket listener = new ServerSocket();
        Socket sender = new Socket()) {
      listener.bind(new InetSocketAddress(hosts.bindHost(), port), 2 * hosts.names().size());
      listener.setSoTimeout(TIMEOUT_MILLIS);
      sender.connect(new InetSocketAddress(name, port), TIMEOUT_MILLIS);
      sender.getOutputStream().write(nonce);
      long endNanos =
          System.nanoTime()
              + MILLISECONDS.toNanos(
                  TIMEOUT_MILLIS + (long) READ_TIMEOUT_MILLIS * hosts.names().size());
      while (!receiveNonce(listener.accept(), nonce)) {
        if (System.nanoTime() > endNanos) {
          throw new SocketTimeoutException("another process accepted the connection");
        }
      }
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "--host-index %d must be this machine and have no other command, but %s port %d does not reach this one at --bind %s: %s"
              .formatted(hosts.localIndex(), name, port, hosts.bindHost(), failure),
          failure);
    }
  }

  private static boolean receiveNonce(Socket connection, byte[] nonce) {
    try (connection) {
      connection.setSoTimeout(READ_TIMEOUT_MILLIS);
      return Arrays.equals(connection.getInputStream().readNBytes(nonce.length), nonce);
    } catch (IOException otherSender) {
      return false;
    }
  }
}
