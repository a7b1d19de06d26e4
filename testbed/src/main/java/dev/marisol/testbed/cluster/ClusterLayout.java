package dev.marisol.testbed.cluster;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.hosts.HostList;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Where each node listens, and which processes this host runs. Nodes and generators go to the hosts
 * in turn, so the replicas of a shard, which have consecutive indexes, are on different hosts.
 *
 * @param addresses by node index
 * @param token the secret of the inner ports
 */
public record ClusterLayout(
    List<NodeAddress> addresses,
    String bindHost,
    String token,
    int hostIndex,
    int hostCount,
    int generatorHostCount) {

  /** Puts every node on loopback, with ports from {@code ports}. */
  public static ClusterLayout createLocal(Topology topology, PortLease ports) throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    List<NodeAddress> addresses = new ArrayList<>();
    while (addresses.size() < topology.countNodes()) {
      addresses.add(NodeAddress.acquireOnLoopback(ports));
    }
    return new ClusterLayout(addresses, host, UUID.randomUUID().toString(), 0, 1, 1);
  }

  /** Spreads the nodes over {@code hosts}, with ports that every host computes alike. */
  public static ClusterLayout createDistributed(Topology topology, HostList hosts, String token) {
    int hostCount = hosts.names().size();
    List<NodeAddress> addresses = new ArrayList<>();
    for (int node = 0; node < topology.countNodes(); node++) {
      int port = hosts.getFirstNodePort(node);
      addresses.add(new NodeAddress(hosts.names().get(node % hostCount), port, port + 1, port + 2));
    }
    return new ClusterLayout(
        addresses,
        hosts.bindHost(),
        token,
        hosts.localIndex(),
        hostCount,
        hosts.generatorHostCount());
  }

  /** Returns the base URL of each gateway's rider API. */
  public List<String> listGatewayUrls(Topology topology) {
    return addresses.stream()
        .limit(topology.gateways())
        .map(gateway -> ClusterFile.formatUrl(gateway.host(), gateway.tierPort()))
        .toList();
  }

  List<Integer> listLocalNodes() {
    return listShare(addresses.size(), hostCount);
  }

  List<Integer> listLocalGenerators(int generatorCount) {
    return listShare(generatorCount, generatorHostCount);
  }

  private List<Integer> listShare(int count, int shareCount) {
    return IntStream.range(0, count)
        .filter(index -> index % shareCount == hostIndex)
        .boxed()
        .toList();
  }
}
