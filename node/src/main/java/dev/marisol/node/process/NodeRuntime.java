package dev.marisol.node.process;

import dev.marisol.controls.NanoClock;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.MessageCodec;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.fault.PacketQueue;
import dev.marisol.runtime.file.FileStorage;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.services.protocol.ProtocolCodec;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.replication.ReplicationCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The event loops, transports and storage of one node process. */
final class NodeRuntime {
  private final List<NetworkLoop> networkLoops = new ArrayList<>();
  private final List<NetworkLoop> requestLoops;
  private final List<Environment> environments = new ArrayList<>();
  private final PacketQueue packetQueue = new PacketQueue(new SplittableRandom().nextLong());
  private @Nullable FileStorage storage;

  record NetworkLoop(
      NettyEventLoop loop, NetworkFaults faults, NettyTransport transport, AddressBook addresses) {}

  NodeRuntime(NodeLaunch launch) throws IOException {
    Tier tier = launch.settings().topology().getTier(launch.nodeIndex());
    PollSchedule schedule = PollSchedules.readEnvironment().getSchedule(tier);
    for (int index = 0; index < launch.settings().getStage(tier).eventLoopCount(); index++) {
      networkLoops.add(
          createNetworkLoop(
              launch,
              NettyEventLoop.start("requests-" + index, schedule, NanoClock.SYSTEM),
              new ProtocolCodec(),
              NodeAddress::rpcPort,
              /* isFailStop= */ false));
    }
    requestLoops = List.copyOf(networkLoops);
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
      replication =
          new Environment.Replication(raft.loop(), raft.transport(), storage, launch.generations());
    } else {
      requestLoops.forEach(each -> each.loop().runAndWait(each.loop()::enableClockCaching));
    }
    SplittableRandom random = createRandom(launch);
    for (NetworkLoop each : requestLoops) {
      SplittableRandom loopRandom = environments.isEmpty() ? random : random.split();
      environments.add(new Environment(each.loop(), each.transport(), loopRandom, replication));
    }
  }

  /** Returns the environment of each of {@link #listRequestLoops}. */
  List<Environment> listEnvironments() {
    return environments;
  }

  /** Returns the loops that serve requests. Only the first accepts calls from other nodes. */
  List<NetworkLoop> listRequestLoops() {
    return requestLoops;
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

  /** Blocks until every loop dials the new address, and has closed its connections to the old. */
  void setAddress(NodeCommand.SetAddress move) {
    for (NetworkLoop networkLoop : networkLoops) {
      if (networkLoop.addresses().applyMove(move)) {
        networkLoop
            .loop()
            .runAndWait(() -> networkLoop.transport().closeConnections(move.nodeIndex()));
      }
    }
  }

  void waitUntilListening() {
    requestLoops.get(0).transport().waitUntilListening();
    networkLoops.stream()
        .skip(requestLoops.size())
        .forEach(replication -> replication.transport().waitUntilListening());
  }

  private NetworkLoop createNetworkLoop(
      NodeLaunch launch,
      NettyEventLoop loop,
      MessageCodec codec,
      ToIntFunction<NodeAddress> port,
      boolean isFailStop) {
    AddressBook addresses = new AddressBook(launch, port);
    var settings =
        new NettyTransport.Settings(
            launch.nodeIndex(),
            launch.addresses().size(),
            addresses.getBindAddress(),
            addresses::getAddress,
            launch.token());
    NetworkFaults faults = new NetworkFaults(loop, packetQueue);
    return new NetworkLoop(
        loop, faults, new NettyTransport(loop, codec, faults, settings, isFailStop), addresses);
  }

  /** A node that joins a running chain must not repeat the incarnation that it drew before. */
  private static SplittableRandom createRandom(NodeLaunch launch) {
    long runSeed = new SplittableRandom(launch.settings().seed()).nextLong();
    return launch.selfWarmUp()
        ? new SplittableRandom()
        : new SplittableRandom(runSeed + launch.nodeIndex());
  }
}
