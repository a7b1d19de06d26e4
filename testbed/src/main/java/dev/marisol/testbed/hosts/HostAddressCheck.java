package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds this machine's entry of {@code --hosts}, and verifies it. A second machine with the same
 * index would run replicas that vote under the names of the first one's.
 */
public final class HostAddressCheck {
  private static final int TIMEOUT_MILLIS = 5_000;

  /** Other hosts connect to the port too, and may send less than a nonce. */
  private static final int READ_TIMEOUT_MILLIS = 100;

  private HostAddressCheck() {}

  /**
   * Returns the index of the one host with an address of this machine. If there are several, the
   * address to bind selects among them.
   *
   * @throws IllegalArgumentException if that leaves none, or more than one
   */
  public static int findLocalIndex(HostList hosts) {
    List<InetAddress> bound = resolveName(hosts.bindHost());
    boolean bindsAll = bound.stream().allMatch(InetAddress::isAnyLocalAddress);
    List<Integer> localHosts =
        IntStream.range(0, hosts.names().size())
            .parallel()
            .filter(
                host ->
                    resolveName(hosts.names().get(host)).stream()
                        .anyMatch(
                            address ->
                                isLocalAddress(address) && (bindsAll || bound.contains(address))))
            .boxed()
            .toList();
    if (localHosts.size() != 1) {
      throw new IllegalArgumentException(
          "exactly one host must have an address of this machine at --bind %s, got %s; give --host-index"
              .formatted(
                  hosts.bindHost(),
                  localHosts.isEmpty()
                      ? "none of " + hosts.names()
                      : localHosts.stream()
                          .map(hosts::describeHost)
                          .collect(Collectors.joining(", "))));
    }
    return localHosts.get(0);
  }

  /**
   * Returns the address of this host's entry, on which it listens unless {@code --bind} is given.
   *
   * @throws IllegalArgumentException if the other hosts could not reach it there
   */
  public static String findListedAddress(HostList hosts) {
    String name = hosts.names().get(hosts.localIndex());
    InetAddress address =
        resolveName(name).stream()
            .filter(HostAddressCheck::isLocalAddress)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--host-index %d must be this machine, but %s is none of its addresses; behind NAT, give --bind"
                            .formatted(hosts.localIndex(), name)));
    // Debian's /etc/hosts gives a machine's own name the address 127.0.1.1.
    if (address.isLoopbackAddress()
        && !hosts.names().parallelStream()
            .allMatch(
                other -> resolveName(other).stream().anyMatch(InetAddress::isLoopbackAddress))) {
      throw new IllegalArgumentException(
          "%s is %s on this machine, which other machines cannot reach; list its network address in --hosts, or give --bind"
              .formatted(name, address.getHostAddress()));
    }
    return address.getHostAddress();
  }

  /** The name of another host need not exist yet. */
  private static List<InetAddress> resolveName(String name) {
    try {
      return List.of(InetAddress.getAllByName(name));
    } catch (UnknownHostException unknown) {
      return List.of();
    }
  }

  private static boolean isLocalAddress(InetAddress address) {
    try {
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException failure) {
      throw new UncheckedIOException("cannot list this machine's addresses", failure);
    }
  }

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
