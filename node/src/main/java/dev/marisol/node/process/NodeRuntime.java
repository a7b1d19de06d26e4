package dev.marisol.node.process;

import dev.marisol.controls.NanoClock;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.MessageCodec;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.file.FileStorage;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.services.protocol.ProtocolCodec;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.replication.ReplicationCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The event loops, transports and storage of one node process. */
final class NodeRuntime {
  private final List<NetworkLoop> networkLoops = new ArrayList<>();
  private final NetworkLoop requests;
  private final Environment environment;
  private @Nullable FileStorage storage;

  private record NetworkLoop(NettyEventLoop loop, NetworkFaults faults, NettyTransport transport) {}

  NodeRuntime(NodeLaunch launch) throws IOException {
    Tier tier = launch.settings().topology().getTier(launch.nodeIndex());
    requests =
        createNetworkLoop(
            launch,
            NettyEventLoop.start(
                "requests", PollSchedules.readEnvironment().getSchedule(tier), NanoClock.SYSTEM),
            new ProtocolCodec(),
            NodeAddress::rpcPort,
            /* isFailStop= */ false);
    networkLoops.add(requests);
    Environment.Replication replication = null;
    if (tier == Tier.STORE) {
      try {
        storage = FileStorage.open(Path.of(launch.dataDirectory()));
      } catch (IOException failure) {
        throw DataDirectoryException.refuseStart(
            launch.settings().topology(), launch.nodeIndex(), failure);
      }
      NetworkLoop raft =
          createNetworkLoop(
              launch,
              NettyEventLoop.start("replication", PollSchedule.IMMEDIATE, NanoClock.SYSTEM),
              new ReplicationCodec(),
              NodeAddress::tierPort,
              /* isFailStop= */ true);
      networkLoops.add(raft);
      replication = new Environment.Replication(raft.loop(), raft.transport(), storage);
    }
    environment =
        new Environment(requests.loop(), requests.transport(), createRandom(launch), replication);
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns the loop that serves requests. */
  NettyEventLoop getLoop() {
    return requests.loop();
  }

  /** Returns the faults of the loop that serves requests. */
  NetworkFaults getFaults() {
    return requests.faults();
  }

  /** Blocks until the disk and every loop's links are under {@code conditions}. */
  void setConditions(NodeConditions conditions) {
    if (storage != null) {
      storage.setAddedLatency(conditions.diskLatencyNanos());
    }
    for (NetworkLoop networkLoop : networkLoops) {
      networkLoop
          .loop()
          .runAndWait(
              () ->
                  networkLoop
                      .faults()
                      .setConditions(conditions.links(), conditions.expiresAfterNanos()));
    }
  }

  void waitUntilListening() {
    networkLoops.forEach(networkLoop -> networkLoop.transport().waitUntilListening());
  }

  private static NetworkLoop createNetworkLoop(
      NodeLaunch launch,
      NettyEventLoop loop,
      MessageCodec codec,
      ToIntFunction<NodeAddress> port,
      boolean isFailStop) {
    NodeAddress local = launch.addresses().get(launch.nodeIndex());
    List<NodeAddress> addresses = launch.addresses();
    BiFunction<String, Integer, SocketAddress> resolver = createResolver(launch);
    var settings =
        new NettyTransport.Settings(
            launch.nodeIndex(),
            addresses.size(),
            resolver.apply(launch.bindHost(), port.applyAsInt(local)),
            addresses.stream()
                    .map(remote -> resolver.apply(remote.host(), port.applyAsInt(remote)))
                    .toList()
                ::get,
            launch.token());
    NetworkFaults faults = new NetworkFaults(loop);
    return new NetworkLoop(
        loop, faults, new NettyTransport(loop, codec, faults, settings, isFailStop));
  }

  /** Nodes that are all on loopback use Unix sockets, whose system calls cost less than TCP's. */
  private static BiFunction<String, Integer, SocketAddress> createResolver(NodeLaunch launch) {
    boolean isSingleHost =
        launch.addresses().stream().allMatch(address -> address.host().equals("127.0.0.1"));
    return isSingleHost && Sockets.supportsUnixSockets()
        ? (host, port) ->
            Sockets.getUnixAddress("marisol-" + launch.token().hashCode() + "-" + port)
        : InetSocketAddress::new;
  }

  /** A node that joins a running chain must not repeat the incarnation that it drew before. */
  private static SplittableRandom createRandom(NodeLaunch launch) {
    long runSeed = new SplittableRandom(launch.settings().seed()).nextLong();
    return launch.selfWarmUp()
        ? new SplittableRandom()
        : new SplittableRandom(runSeed + launch.nodeIndex());
  }
}
