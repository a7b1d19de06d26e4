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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a run. Ports count up from {@code basePort}: one for each host's runner, then
 * three for each node, then three more for each store replica, which a repair uses.
 *
 * <p>Hosts can join a chain that is up. The token, the ports and the hosts of the initial nodes
 * depend only on the <i>original</i> hosts, so an <i>added</i> one changes none of them. It has an
 * address of its own, and so reuses the ports of host 0 and of the first spares. The last slots of
 * each tier are reserved for added hosts, so every host knows where each slot is without an
 * agreement.
 *
 * @param names the name or address by which the others reach each host, in the same order on all
 * @param zones the zone of each host that runs nodes, or empty without zones
 * @param originalCount how many hosts, from the first, the chain began with
 * @param loadHostCount how many hosts, up to the last original one, run no node and have no zone
 * @param acceptsHosts whether hosts may be added, and the topology has their reserved slots
 * @param localIndex the index of this host in {@code names}
 * @param generatorHostCount how many hosts run load generators: the load hosts, or else the first
 * @param bindHost the local address on which this host's processes listen
 * @param token the key that the hosts share, from {@link SharedSecret}
 */
public record HostList(
    List<String> names,
    List<String> zones,
    int originalCount,
    int loadHostCount,
    boolean acceptsHosts,
    int localIndex,
    int generatorHostCount,
    int basePort,
    String bindHost,
    String token) {
  /** A generation has one byte for its host. */
  static final int MAX_HOST_COUNT = 256;

  private static final int MAX_ADDED_HOST_COUNT = 16;

  /** The most nodes of one tier that an added host can run. */
  private static final int SLOTS_PER_ADDED_HOST = 4;

  /** The slots of each tier that a chain which accepts hosts keeps for them. */
  public static final int RESERVED_SLOT_COUNT = MAX_ADDED_HOST_COUNT * SLOTS_PER_ADDED_HOST;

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
    checkAddedHosts(names, originalCount);
    if (localIndex < 0 || localIndex >= names.size()) {
      throw new IllegalArgumentException(
          "--host-index must be from 0 to " + (names.size() - 1) + ", got " + localIndex);
    }
    if (generatorHostCount < 1 || generatorHostCount > names.size()) {
      throw new IllegalArgumentException(
          "--generator-hosts must be from 1 to " + names.size() + ", got " + generatorHostCount);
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
          "--hosts and --added-hosts must have NAME@ZONE for every host or for none, got "
              + entries);
    }
    return new HostList(
        entries.stream().map(entry -> StringUtils.substringBefore(entry, '@')).toList(),
        hasZones
            ? entries.stream().map(entry -> StringUtils.substringAfter(entry, '@')).toList()
            : List.of(),
        entries.size(),
        /* loadHostCount= */ 0,
        /* acceptsHosts= */ false,
        localIndex,
        generatorHostCount,
        basePort,
        bindHost,
        token);
  }

  /** Returns this list for a chain that accepts hosts, and began with the first {@code count}. */
  public HostList withOriginalCount(int count) {
    return new HostList(
        names,
        zones,
        count,
        loadHostCount,
        true,
        localIndex,
        generatorHostCount,
        basePort,
        bindHost,
        token);
  }

  /** Returns this list followed by {@code loadNames}, which run all generators and nothing else. */
  public HostList withLoadHosts(List<String> loadNames) {
    if (loadNames.stream().anyMatch(name -> name.contains("@"))) {
      throw new IllegalArgumentException(
          "--load-hosts must have names without a zone, got " + loadNames);
    }
    return new HostList(
        Stream.concat(names.stream(), loadNames.stream()).toList(),
        zones,
        names.size() + loadNames.size(),
        loadNames.size(),
        acceptsHosts,
        localIndex,
        loadNames.size(),
        basePort,
        bindHost,
        token);
  }

  public HostList withLocalIndex(int index) {
    return withLocalHost(index, bindHost);
  }

  public HostList withBindHost(String address) {
    return withLocalHost(localIndex, address);
  }

  private HostList withLocalHost(int index, String newBindHost) {
    return new HostList(
        names,
        zones,
        originalCount,
        loadHostCount,
        acceptsHosts,
        index,
        generatorHostCount,
        basePort,
        newBindHost,
        token);
  }

  /** Returns how many hosts, from the first, run the initial nodes. */
  public int countNodeHosts() {
    return originalCount - loadHostCount;
  }

  /**
   * Returns the position of {@code host} in the order that begins with the generator hosts. A run
   * has a verdict only where its histories are, so the host with the lowest rank reports it.
   */
  public int getRank(int host) {
    return Math.floorMod(host - getHostOfRank(0), names.size());
  }

  public int getHostOfRank(int rank) {
    return (countNodeHosts() % originalCount + rank) % names.size();
  }

  public boolean runsGenerators(int host) {
    return getRank(host) < generatorHostCount;
  }

  /** Returns the added hosts in the form of {@link #parseEntries}. */
  public List<String> listAddedEntries() {
    return listEntries().subList(originalCount, names.size());
  }

  /**
   * Returns this list with those of {@code addedEntries} that it lacks.
   *
   * @throws IllegalArgumentException if an entry is invalid, or its index has another here
   */
  public HostList mergeAddedEntries(List<String> addedEntries) {
    List<String> entries = new ArrayList<>(listEntries());
    for (int offset = 0; offset < addedEntries.size(); offset++) {
      int host = originalCount + offset;
      if (host == entries.size()) {
        entries.add(addedEntries.get(offset));
      } else if (!entries.get(host).equals(addedEntries.get(offset))) {
        throw new IllegalArgumentException(
            "--added-hosts must begin with the hosts that have joined, %s, got %s"
                .formatted(String.join(",", addedEntries), String.join(",", listAddedEntries())));
      }
    }
    return entries.size() == names.size()
        ? this
        : parseEntries(entries, localIndex, generatorHostCount, basePort, bindHost, token)
            .withOriginalCount(originalCount);
  }

  /** Returns the host of each node, by node index. That of a reserved slot may not have joined. */
  public List<Integer> assignNodes(Topology topology) {
    Topology original = removeReservedSlots(topology);
    List<Integer> originalHosts =
        zones.isEmpty()
            ? IntStream.range(0, original.countSlots())
                .mapToObj(node -> node % countNodeHosts())
                .toList()
            : new ZonePlacement(original, zones.subList(0, countNodeHosts())).assignNodes();
    return IntStream.range(0, topology.countSlots())
        .mapToObj(
            node -> {
              int reservedIndex = getReservedIndex(topology, node);
              return reservedIndex >= 0
                  ? Integer.valueOf(originalCount + reservedIndex / SLOTS_PER_ADDED_HOST)
                  : originalHosts.get(
                      original.getNodeIndex(topology.getTier(node), topology.getTierIndex(node)));
            })
        .toList();
  }

  /** Returns the address of {@code node} on {@code host}, or a stand-in until that has joined. */
  public NodeAddress getAddress(Topology topology, int node, int host) {
    int port = getFirstPort(topology, node);
    return new NodeAddress(names.get(host < names.size() ? host : 0), port, port + 1, port + 2);
  }

  /** Returns the settings of repairs after {@code delay}, or if that is null, after the default. */
  public RepairSettings createRepairSettings(Topology topology, @Nullable Duration delay) {
    return new RepairSettings(
        topology,
        // A load host plans no repair, and so never offers itself for one.
        loadHostCount > 0 && runsGenerators(localIndex)
            ? null
            : Objects.requireNonNullElse(delay, RepairSettings.DEFAULT_DELAY),
        zones.isEmpty()
            ? IntStream.range(0, names.size() - loadHostCount).mapToObj(Integer::toString).toList()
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
    if (countNodeHosts() < topology.replicas()) {
      throw new IllegalArgumentException(
          "--hosts must have a host for each of topology.replicas = %d, got %d"
              .formatted(topology.replicas(), countNodeHosts()));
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
    int reservedIndex = getReservedIndex(topology, node);
    int spareIndex =
        reservedIndex >= 0
            ? reservedIndex % SLOTS_PER_ADDED_HOST
            : topology.getTierIndex(node) - topology.countNodes(tier);
    return getFirstNodePort(
        countFixedPortGroups(topology)
            + spareIndex * ChainMembership.TIERS.size()
            + ChainMembership.TIERS.indexOf(tier));
  }

  /** Returns the index of {@code node} among its tier's reserved slots, or a negative number. */
  private int getReservedIndex(Topology topology, int node) {
    return acceptsHosts && topology.isSpare(node)
        ? topology.getTierIndex(node)
            - (topology.countSlots(topology.getTier(node)) - RESERVED_SLOT_COUNT)
        : -1;
  }

  private Topology removeReservedSlots(Topology topology) {
    return acceptsHosts
        ? topology.withMaxCounts(tier -> topology.countSlots(tier) - RESERVED_SLOT_COUNT)
        : topology;
  }

  private List<String> listEntries() {
    return IntStream.range(0, names.size())
        .mapToObj(
            host ->
                host >= zones.size() ? names.get(host) : names.get(host) + "@" + zones.get(host))
        .toList();
  }

  private static void checkAddedHosts(List<String> names, int originalCount) {
    List<String> added = names.subList(originalCount, names.size());
    if (added.size() > MAX_ADDED_HOST_COUNT
        || added.stream().anyMatch(name -> Collections.frequency(names, name) > 1)) {
      throw new IllegalArgumentException(
          "--added-hosts must have at most %d hosts, each with an address of its own, got %s"
              .formatted(MAX_ADDED_HOST_COUNT, added));
    }
    if (!added.isEmpty() && names.stream().limit(originalCount).allMatch("127.0.0.1"::equals)) {
      throw new IllegalArgumentException(
          "--added-hosts needs --hosts other than 127.0.0.1, whose nodes use Unix sockets");
    }
  }

  private static int countFixedPortGroups(Topology topology) {
    return topology.countNodes() + topology.countNodes(Tier.STORE);
  }

  public int getFirstNodePort(int node) {
    return basePort + originalCount + PORTS_PER_NODE * node;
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
        String.join(
            "\0",
            token,
            listEntries().subList(0, originalCount)
                + "/"
                + generatorHostCount
                + (loadHostCount > 0 ? "/load" : ""),
            purpose);
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(input.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every JDK has SHA-256", exception);
    }
  }

  int getRunnerPort(int hostIndex) {
    return basePort + (hostIndex < originalCount ? hostIndex : 0);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "host " + localIndex + " of " + names;
  }
}
