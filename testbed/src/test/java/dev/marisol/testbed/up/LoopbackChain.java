package dev.marisol.testbed.up;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.node.process.PortLease;
import dev.marisol.testbed.MarisolProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * The hosts of {@code marisol up} on loopback, each with its directory under one root. Host 0 has
 * the gateway, and the next ones have the booking node, the cache node and the replicas in turn.
 */
final class LoopbackChain implements AutoCloseable {
  private final Path root;
  private final int hostCount;
  private final List<String> options = new ArrayList<>();
  private final PortLease ports = new PortLease();
  private final Map<Integer, MarisolProcess> processesByHost = new TreeMap<>();

  /** A {@code hostCount} of 1 gives a chain without {@code --hosts}. */
  LoopbackChain(Path root, int hostCount, int shardCount, int replicaCount, String... settings)
      throws IOException {
    this.root = root;
    this.hostCount = hostCount;
    options.addAll(List.of("up", "--scale=0.1"));
    options.add(
        "--set=topology={gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: %d, replicas: %d}"
            .formatted(shardCount, replicaCount));
    Stream.of(settings).forEach(setting -> options.add("--set=" + setting));
    if (hostCount > 1) {
      int portCount = hostCount + 3 * (3 + 2 * shardCount * replicaCount);
      options.add("--hosts=127.0.0.2" + ",127.0.0.2".repeat(hostCount - 1));
      options.addAll(List.of("--bind=127.0.0.2", "--base-port=" + ports.acquirePorts(portCount)));
    }
  }

  LiveChain getHost(int host) {
    return new LiveChain(root.resolve(Integer.toString(host)));
  }

  MarisolProcess getProcess(int host) {
    return requireNonNull(processesByHost.get(host));
  }

  BookingClient createClient() throws IOException {
    return new BookingClient(getHost(0).directory());
  }

  /** Starts {@code hosts} without waiting for them. */
  void launchHosts(int... hosts) throws IOException {
    for (int host : hosts) {
      List<String> arguments = new ArrayList<>(options);
      arguments.add("--output=" + getHost(host).directory());
      if (hostCount > 1) {
        arguments.add("--host-index=" + host);
      }
      processesByHost.put(host, new MarisolProcess(root, arguments.toArray(String[]::new)));
    }
  }

  void startHosts(int... hosts) throws Exception {
    launchHosts(hosts);
    for (int host : hosts) {
      getProcess(host).waitForOutput("Serving");
    }
  }

  /** Returns whether a launched host serves, once it does or has exited. */
  boolean waitForStart(int host) throws Exception {
    MarisolProcess up = getProcess(host);
    MarisolProcess.waitUntil(
        "a refusal or a start of host " + host,
        () -> !up.getHandle().isAlive() || up.readOutput().contains("Serving"));
    return up.readOutput().contains("Serving");
  }

  /** Returns the output of a launched host, which must exit without having served. */
  String waitForRefusal(int host) throws Exception {
    assertThat(waitForStart(host)).as("whether host %d serves", host).isFalse();
    return getProcess(host).readOutput();
  }

  void stopHosts(int... hosts) throws Exception {
    IntStream.of(hosts).forEach(host -> getProcess(host).getHandle().destroy());
    for (int host : hosts) {
      getProcess(host).waitForExit();
    }
  }

  /**
   * Replaces the directory {@code destination} by a copy of {@code source}, both under the root.
   */
  void replaceDirectory(String source, String destination) throws IOException {
    FileUtils.deleteDirectory(root.resolve(destination).toFile());
    FileUtils.copyDirectory(root.resolve(source).toFile(), root.resolve(destination).toFile());
  }

  /** Copies the directory of each of {@code hosts} to the image {@code name}. */
  void saveImage(String name, int... hosts) throws IOException {
    for (int host : hosts) {
      replaceDirectory(Integer.toString(host), name + "/" + host);
    }
  }

  void loadImage(String name, int... hosts) throws IOException {
    for (int host : hosts) {
      replaceDirectory(name + "/" + host, Integer.toString(host));
    }
  }

  /** Moves the replicas of {@code host} to other hosts, and then offers it for repairs again. */
  void moveReplicas(int host) throws Exception {
    getHost(0).runCommand(0, "retire", "host-" + host);
    getHost(0).waitForStatus("host %d is retired, and has 0 replicas left".formatted(host));
    getHost(0).waitUntilHealthy();
    getHost(0).runCommand(0, "retire", "host-" + host, "--undo");
  }

  @Override
  public void close() throws IOException {
    processesByHost.values().forEach(MarisolProcess::close);
    ports.close();
  }
}
