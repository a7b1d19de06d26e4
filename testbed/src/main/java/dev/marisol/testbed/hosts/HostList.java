package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.repair.RepairSettings;
import dev.marisol.testbed.repair.ReplicaLocations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a run. Ports count up from {@code basePort}: one for each host's runner, then
 * three for each node, then three more for each store replica, which a repair uses.
 *
 * @param names the name or address by which the others reach each host, in the same order on all
 * @param zones the zone of each host, or empty without zones
 * @param localIndex the index of this host in {@code names}
 * @param generatorHostCount how many hosts, from the first, run load generators
 * @param bindHost the local address on which this host's processes listen
 * @param token the secret that the hosts share
 */
public record HostList(
    List<String> names,
    List<String> zones,
    int localIndex,
    int generatorHostCount,
    int basePort,
    String bindHost,
    String token) {
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int MAX_HOST_COUNT = 256;
  private static final int PORTS_PER_NODE = 3;
  private static final int MIN_PORT = 1024;
  private static final int PORT_COUNT = 65536;

  public HostList {
    names = List.copyOf(names);
    zones = List.copyOf(zones);
    if (names.size() > MAX_HOST_COUNT || names.stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException(
          "--hosts must have at most " + MAX_HOST_COUNT + " names, none blank, got " + names);
    }
    if (localIndex < 0 || localIndex >= names.size()) {
      throw new IllegalArgumentException(
          "--host-index must be from 0 to " + (names.size() - 1) + ", got " + localIndex);
    }
    if (generatorHostCount < 1 || generatorHostCount > names.size()) {
      throw new IllegalArgumentException(
          "--generator-hosts must be from 1 to " + names.size() + ", got " + generatorHostCount);
    }
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IllegalArgumentException(
          "MARISOL_TOKEN must be a secret of at least %d characters, the same on every host, got %d"
              .formatted(MIN_TOKEN_LENGTH, token.length()));
    }
  }

  /** Creates a list from {@code entries} of the form {@code NAME} or {@code NAME@ZONE}. */
  public static HostList parseEntries(
      List<String> entries,
      int localIndex,
      int generatorHostCount,
      int basePort,
      String bindHost,
      String token) {
    boolean hasZones = entries.stream().anyMatch(entry -> entry.contains("@"));
    if (hasZones && !entries.stream().allMatch(entry -> entry.matches("[^@]+@[^@\\s]+"))) {
      throw new IllegalArgumentException(
          "--hosts must have NAME@ZONE for every host or for none, got " + entries);
    }
    return new HostList(
        entries.stream().map(entry -> StringUtils.substringBefore(entry, '@')).toList(),
        hasZones
            ? entries.stream().map(entry -> StringUtils.substringAfter(entry, '@')).toList()
            : List.of(),
        localIndex,
        generatorHostCount,
        basePort,
        bindHost,
        token);
  }

  /** Returns the host of each node, by node index. */
  public List<Integer> assignNodes(Topology topology) {
    return zones.isEmpty()
        ? IntStream.range(0, topology.countSlots()).mapToObj(node -> node % names.size()).toList()
        : new ZonePlacement(topology, zones).assignNodes();
  }

  /** Returns the settings of repairs after {@code delay}, or if that is null, after the default. */
  public RepairSettings createRepairSettings(Topology topology, @Nullable Duration delay) {
    return new RepairSettings(
        topology,
        Objects.requireNonNullElse(delay, RepairSettings.DEFAULT_DELAY),
        zones.isEmpty()
            ? IntStream.range(0, names.size()).mapToObj(Integer::toString).toList()
            : zones,
        assignNodes(topology),
        localIndex);
  }

  /** Returns a description such as {@code host 2 (c)}. */
  public String describeHost(int hostIndex) {
    return "host " + hostIndex + " (" + names.get(hostIndex) + ")";
  }

  /** Throws {@link IllegalArgumentException} unless {@code topology} fits these hosts and ports. */
  public void checkTopology(Topology topology) {
    if (names.size() < topology.replicas()) {
      throw new IllegalArgumentException(
          "--hosts must have a host for each of topology.replicas = %d, got %d"
              .formatted(topology.replicas(), names.size()));
    }
    int endPort =
        IntStream.range(topology.countNodes(), topology.countSlots())
            .map(spare -> getFirstPort(topology, spare) + PORTS_PER_NODE)
            .reduce(getFirstNodePort(countFixedPortGroups(topology)), Math::max);
    int maxBasePort = PORT_COUNT - (endPort - basePort);
    if (basePort < MIN_PORT || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "--base-port must be from %d to %d for %d nodes, got %d"
              .formatted(MIN_PORT, maxBasePort, topology.countNodes(), basePort));
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code hostIndex} is that of another host. */
  public void checkOtherHost(int hostIndex) {
    if (hostIndex < 0 || hostIndex >= names.size() || hostIndex == localIndex) {
      throw new IllegalArgumentException(
          "host must be from 0 to %d and not %d, got %d"
              .formatted(names.size() - 1, localIndex, hostIndex));
    }
  }

  /** Returns the address of the replica {@code node} once a repair has built {@code generation}. */
  public NodeAddress getRebuiltAddress(Topology topology, int node, int generation) {
    int port =
        getFirstNodePort(
            ReplicaLocations.usesSecondPorts(generation)
                ? topology.countNodes() + topology.getTierIndex(node)
                : node);
    return new NodeAddress(
        names.get(ReplicaLocations.getHost(generation)), port, port + 1, port + 2);
  }

  /**
   * Returns the first port of {@code node}. The spares follow the replicas' second ports, with the
   * tiers in turn, so that a chain that grows little uses few further ports.
   */
  public int getFirstPort(Topology topology, int node) {
    if (!topology.isSpare(node)) {
      return getFirstNodePort(node);
    }
    Tier tier = topology.getTier(node);
    int spareIndex = topology.getTierIndex(node) - topology.countNodes(tier);
    return getFirstNodePort(
        countFixedPortGroups(topology)
            + spareIndex * ChainMembership.TIERS.size()
            + ChainMembership.TIERS.indexOf(tier));
  }

  private static int countFixedPortGroups(Topology topology) {
    return topology.countNodes() + topology.countNodes(Tier.STORE);
  }

  public int getFirstNodePort(int node) {
    return basePort + names.size() + PORTS_PER_NODE * node;
  }

  /**
   * Returns the token of one run. Hosts that differ in their secret, host list, controls or
   * scenario get different tokens, and so never connect to each other.
   */
  public String deriveRunToken(ControlSet controls, String scenarioYaml) {
    return deriveToken(controls.name() + "\0" + scenarioYaml);
  }

  String deriveToken(String purpose) {
    String input =
        String.join("\0", token, names + "/" + zones + "/" + generatorHostCount, purpose);
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(input.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every JDK has SHA-256", exception);
    }
  }

  int getRunnerPort(int hostIndex) {
    return basePort + hostIndex;
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "host " + localIndex + " of " + names;
  }
}
