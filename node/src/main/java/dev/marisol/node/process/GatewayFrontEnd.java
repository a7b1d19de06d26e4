package dev.marisol.node.process;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.http.Response;
import dev.marisol.node.http.RiderApi;
import dev.marisol.node.http.RiderPort;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The rider API of a gateway process, on each of its event loops. Called from other threads. */
final class GatewayFrontEnd {
  private record LoopApi(NodeRuntime.NetworkLoop network, RiderApi api, GatewayDrain drain) {}

  private final List<LoopApi> loops = new ArrayList<>();
  private final RiderPort port;

  /** {@code nodes} has the services of each of {@code networkLoops}. */
  GatewayFrontEnd(
      NodeLaunch launch, List<NodeRuntime.NetworkLoop> networkLoops, List<RunningNode> nodes) {
    Topology topology = launch.settings().topology();
    ShadowTrains shadowTrains = ShadowTrains.deriveFrom(launch.token());
    for (int index = 0; index < nodes.size(); index++) {
      NodeRuntime.NetworkLoop network = networkLoops.get(index);
      var api =
          new RiderApi(launch.settings().inventory(), shadowTrains, nodes.get(index), nodes.size());
      var drain = new GatewayDrain(topology.getTierIndex(launch.nodeIndex()), network.loop(), api);
      loops.add(new LoopApi(network, api, drain));
    }
    port =
        new RiderPort(
            loops.stream()
                .map(
                    each ->
                        new RiderPort.ServingLoop(
                            each.network().loop(), each.network().faults(), each.api()))
                .toList(),
            HttpServer.getMaxRiderConnections(
                readDescriptorLimit(), nodes.size() * topology.countNodes()));
    for (int index = 0; index < nodes.size(); index++) {
      int loopIndex = index;
      networkLoops
          .get(index)
          .loop()
          .runAndWait(
              () ->
                  nodes
                      .get(loopIndex)
                      .getMetrics()
                      .bind(Metric.CONNECTIONS_ACCEPTED, () -> port.getAcceptedCount(loopIndex)));
    }
  }

  void listen(InetSocketAddress address) {
    port.listen(address);
  }

  void setWarmUp(boolean isEnabled) {
    runOnEachLoop(loop -> loop.api().setWarmUp(isEnabled));
  }

  void setMembership(ChainMembership membership) {
    runOnEachLoop(loop -> loop.drain().setMembership(membership));
  }

  /** Passes the result of a health check to {@code onDone}, on the first loop. */
  void checkHealth(Consumer<Response> onDone) {
    LoopApi first = loops.get(0);
    first.network().loop().execute(() -> onDone.accept(first.api().getHealthResponse()));
  }

  private void runOnEachLoop(Consumer<LoopApi> command) {
    loops.forEach(loop -> loop.network().loop().runAndWait(() -> command.accept(loop)));
  }

  private static long readDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
