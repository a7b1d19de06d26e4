package dev.marisol.testbed.cluster;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.repair.ReplicaLocations;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Where each node listens, and which processes this host runs. Generators go to their hosts in
 * turn. A repair changes the lists in place, and any thread may read them.
 *
 * @param addresses by node index, spares included
 * @param hostsByNode the index of each node's host
 * @param generationsByNode 0 unless a repair has built the node
 * @param initialNodeCount the node index of the first spare
 * @param token the secret of the inner ports
 * @param hostCount without the hosts that have been added
 */
public record ClusterLayout(
    List<NodeAddress> addresses,
    List<Integer> hostsByNode,
    List<Integer> generationsByNode,
    int initialNodeCount,
    String bindHost,
    String token,
    int hostIndex,
    int hostCount,
    int firstGeneratorHost,
    int generatorHostCount) {

  public ClusterLayout {
    addresses = new CopyOnWriteArrayList<>(addresses);
    hostsByNode = new CopyOnWriteArrayList<>(hostsByNode);
    generationsByNode = new CopyOnWriteArrayList<>(generationsByNode);
  }

  /** Puts every node on loopback, with ports from {@code ports}. */
  public static ClusterLayout createLocal(Topology topology, PortLease ports) throws IOException {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    List<NodeAddress> addresses = new ArrayList<>();
    while (addresses.size() < topology.countSlots()) {
      addresses.add(NodeAddress.acquireOnLoopback(ports));
    }
    return new ClusterLayout(
        addresses,
        Collections.nCopies(addresses.size(), 0),
        Collections.nCopies(addresses.size(), 0),
        topology.countNodes(),
        host,
        UUID.randomUUID().toString(),
        0,
        1,
        0,
        1);
  }

  /** Spreads the nodes over {@code hosts}, with ports that every host computes alike. */
  public static ClusterLayout createDistributed(Topology topology, HostList hosts, String token) {
    List<Integer> hostsByNode = hosts.assignNodes(topology);
    List<NodeAddress> addresses = new ArrayList<>();
    for (int node = 0; node < topology.countSlots(); node++) {
      addresses.add(hosts.getAddress(topology, node, hostsByNode.get(node)));
    }
    return new ClusterLayout(
        addresses,
        hostsByNode,
        Collections.nCopies(addresses.size(), 0),
        topology.countNodes(),
        hosts.bindHost(),
        token,
        hosts.localIndex(),
        hosts.originalCount(),
        hosts.getHostOfRank(0),
        hosts.generatorHostCount());
  }

  /** Returns the base URL of the rider API of each gateway that {@code router} gives traffic. */
  public List<String> listGatewayUrls(KeyRouter router) {
    return router.listServingNodes(Tier.GATEWAY).stream().map(this::getGatewayUrl).toList();
  }

  public String getGatewayUrl(int node) {
    return ClusterFile.formatUrl(addresses.get(node).host(), addresses.get(node).tierPort());
  }

  public boolean isLocal(int node) {
    return hostsByNode.get(node) == hostIndex;
  }

  public List<Integer> listLocalNodes() {
    return listNodes(hostIndex);
  }

  /** Returns the nodes with which {@code host} starts. */
  public List<Integer> listNodes(int host) {
    return listSlots(host).stream().filter(node -> node < initialNodeCount).toList();
  }

  /** Returns the nodes and the spares of {@code host}. */
  public List<Integer> listSlots(int host) {
    return IntStream.range(0, hostsByNode.size())
        .filter(node -> hostsByNode.get(node) == host)
        .boxed()
        .toList();
  }

  /** Records that {@code generation} of the replica {@code node} listens at {@code address}. */
  void moveNode(int node, int generation, NodeAddress address) {
    addresses.set(node, address);
    hostsByNode.set(node, ReplicaLocations.getHost(generation));
    generationsByNode.set(node, generation);
  }

  /** Returns whether the generators have hosts without nodes. */
  boolean hasLoadHosts() {
    return firstGeneratorHost > 0;
  }

  boolean runsGenerators() {
    return !listLocalGenerators(generatorHostCount).isEmpty();
  }

  List<Integer> listLocalGenerators(int generatorCount) {
    return IntStream.range(0, generatorCount)
        .filter(index -> firstGeneratorHost + index % generatorHostCount == hostIndex)
        .boxed()
        .toList();
  }
}
