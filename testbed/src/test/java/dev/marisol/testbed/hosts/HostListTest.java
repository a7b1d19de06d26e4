package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class HostListTest {
  private static final String TOKEN = "0123456789abcdef";
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final Topology TOPOLOGY = new Topology(4, 8, 15, 5, 3);

  @Test
  void putsTheReplicasOfEachShardOnDifferentHosts() {
    ClusterLayout layout =
        ClusterLayout.createDistributed(TOPOLOGY, createList(NAMES, 10000), TOKEN);

    for (int shard = 0; shard < TOPOLOGY.storeShards(); shard++) {
      int firstNode = TOPOLOGY.getStoreIndex(shard, 0);
      assertThat(
              IntStream.range(firstNode, firstNode + TOPOLOGY.replicas())
                  .mapToObj(node -> layout.addresses().get(node).host()))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void rejectsFewerHostsThanReplicas() {
    assertThatThrownBy(() -> createList(List.of("a", "b"), 10000).checkTopology(TOPOLOGY))
        .hasMessageContaining("topology.replicas = 3, got 2");
  }

  @Test
  void rejectsPortsPastTheLastPort() {
    assertThatThrownBy(() -> createList(NAMES, 65500).checkTopology(TOPOLOGY))
        .hasMessageContaining("--base-port");
  }

  @Test
  void rejectsShortTokenWithoutPrintingIt() {
    assertThatThrownBy(() -> SharedSecret.deriveKey("hunter2", NAMES))
        .hasMessageContaining("MARISOL_TOKEN")
        .hasMessageNotContaining("hunter2");
  }

  /** The expected key is from Python's hashlib.pbkdf2_hmac, with 600,000 iterations. */
  @Test
  void stretchesTheSecretWithTheHostsAsSalt() {
    assertThat(SharedSecret.deriveKey("0123456789abcdef", List.of("a", "b")))
        .isEqualTo("7236ad04e82e185c56f5e4280869e08ee54c4f03d6a42e7ded8ca56ea05314ee");
  }

  @Test
  void derivesAnotherTokenForAnotherRun() {
    HostList list = createList(NAMES, 10000);

    assertThat(
            List.of(
                list.deriveRunToken(ControlSet.OFF, "seed: 1"),
                list.deriveRunToken(ControlSet.ON, "seed: 1"),
                list.deriveRunToken(ControlSet.ON, "seed: 2")))
        .doesNotHaveDuplicates();
  }

  @Test
  void rejectsZonesOnOnlySomeHosts() {
    assertThatThrownBy(() -> createList(List.of("a@east", "b", "c@west"), 10000))
        .hasMessageContaining("NAME@ZONE");
  }

  @Property(seed = "1", tries = 200)
  void separatesTheCopiesOfEveryKeyByZone(
      @ForAll @Size(min = 3, max = 5) List<@IntRange(min = 1, max = 6) Integer> zoneSizes,
      @ForAll @IntRange(min = 1, max = 20) int bookingCount,
      @ForAll @IntRange(min = 1, max = 20) int cacheCount,
      @ForAll @IntRange(min = 1, max = 8) int shardCount,
      @ForAll boolean hasFiveReplicas) {
    List<String> entries = new ArrayList<>();
    for (int zone = 0; zone < zoneSizes.size(); zone++) {
      entries.addAll(Collections.nCopies(2 * zoneSizes.get(zone), "host@" + zone));
    }
    HostList list = createList(entries, 10000);
    Topology topology =
        new Topology(3, bookingCount, cacheCount, shardCount, hasFiveReplicas ? 5 : 3);

    List<Integer> hosts = list.assignNodes(topology);

    List<String> zones = hosts.stream().map(list.zones()::get).toList();
    for (int shard = 0; shard < shardCount; shard++) {
      int firstNode = topology.getStoreIndex(shard, 0);
      List<String> replicaZones = zones.subList(firstNode, firstNode + topology.replicas());
      assertThat(hosts.subList(firstNode, firstNode + topology.replicas())).doesNotHaveDuplicates();
      assertThat(replicaZones)
          .allMatch(zone -> Collections.frequency(replicaZones, zone) <= topology.replicas() / 2);
    }
    for (int key = 0; key < 500; key++) {
      assertThat(
              zones.get(
                  topology.getFirstIndex(Tier.BOOKING) + Placement.getBookingNode(key, topology)))
          .isNotEqualTo(
              zones.get(
                  topology.getFirstIndex(Tier.CACHE) + Placement.getCacheNode(key, topology)));
    }
  }

  @Test
  void spreadsEachTierEvenlyOverEqualZones() {
    List<Integer> hosts =
        createList(List.of("a@east", "b@west", "c@north"), 10000).assignNodes(TOPOLOGY);

    for (Tier tier : Tier.values()) {
      int firstNode = TOPOLOGY.getFirstIndex(tier);
      List<Integer> tierHosts = hosts.subList(firstNode, firstNode + TOPOLOGY.countNodes(tier));
      assertThat(List.of(0, 1, 2))
          .allMatch(
              host -> Math.abs(3 * Collections.frequency(tierHosts, host) - tierHosts.size()) <= 3);
    }
  }

  @Property(seed = "1", tries = 40)
  void noZoneHasMoreThanHalfOfTheGatewaysOrBookingNodesOfACell(
      @ForAll @Size(3) List<@IntRange(min = 1, max = 6) Integer> zoneSizes,
      @ForAll @IntRange(min = 12, max = 40) int gatewayCount,
      @ForAll @IntRange(min = 12, max = 40) int bookingCount,
      @ForAll @IntRange(min = 6, max = 60) int cacheCount) {
    List<String> entries = new ArrayList<>();
    for (int zone = 0; zone < zoneSizes.size(); zone++) {
      entries.addAll(Collections.nCopies(zoneSizes.get(zone), "host@" + zone));
    }
    HostList list = createList(entries, 10000);
    Topology topology = new Topology(gatewayCount, bookingCount, cacheCount, 3, 3);
    KeyRouter router = KeyRouter.createInitial(topology);

    List<Integer> hosts = list.assignNodes(topology);

    for (Tier tier : List.of(Tier.GATEWAY, Tier.BOOKING)) {
      for (int cell = 0; cell < topology.cells(); cell++) {
        List<String> zones =
            router.listCellNodes(tier, cell).stream()
                .map(index -> list.zones().get(hosts.get(topology.getNodeIndex(tier, index))))
                .toList();
        assertThat(zones)
            .allMatch(zone -> Collections.frequency(zones, zone) <= (zones.size() + 1) / 2);
      }
    }
  }

  @Property(seed = "1", tries = 40)
  void gatewaysAreInTheZonesThatRidersExpect(
      @ForAll @IntRange(min = 1, max = 5) int hostsPerZone,
      @ForAll @IntRange(min = 6, max = 40) int gatewayCount,
      @ForAll @IntRange(min = 6, max = 40) int bookingCount,
      @ForAll @IntRange(min = 1, max = 7) int shardCount,
      @ForAll boolean hasFiveReplicas) {
    List<String> entries = new ArrayList<>();
    for (int zone = 0; zone < 3; zone++) {
      entries.addAll(Collections.nCopies(hostsPerZone, "host@" + zone));
    }
    HostList list = createList(entries, 10000);
    Topology topology =
        new Topology(gatewayCount, bookingCount, 7, shardCount, hasFiveReplicas ? 5 : 3);

    List<Integer> hosts = list.assignNodes(topology);

    List<String> zones = hosts.subList(0, gatewayCount).stream().map(list.zones()::get).toList();
    for (int gateway = 0; gateway < gatewayCount; gateway++) {
      for (int other = 0; other < gateway; other++) {
        assertThat(zones.get(gateway).equals(zones.get(other)))
            .isEqualTo(Cells.shareZone(gateway, other));
      }
    }
  }

  @Test
  void eachZoneHasTwoOfTheSixBookingNodesOfACell() {
    Topology topology = new Topology(24, 24, 12, 4, 3);
    List<Integer> hosts =
        createList(List.of("a@east", "b@west", "c@north"), 10000).assignNodes(topology);

    for (int cell = 0; cell < topology.cells(); cell++) {
      int firstNode = topology.getNodeIndex(Tier.BOOKING, 6 * cell);
      assertThat(hosts.subList(firstNode, firstNode + 6))
          .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
    }
  }

  @Test
  void addedHostChangesNothingOfTheOriginalOnes() {
    Topology topology = new Topology(2, 3, 4, 2, 3).withMaxCounts(tier -> 10);
    Topology reserved = topology.withMaxCounts(tier -> 10 + HostList.RESERVED_SLOT_COUNT);
    HostList fixed = HostList.parseEntries(List.of("a@x", "b@y", "c@z"), 0, 1, 10000, "::", TOKEN);
    HostList original = fixed.withOriginalCount(3);
    HostList grown = original.mergeAddedEntries(List.of("d@x", "e@w"));

    assertThat(grown.deriveToken("up")).isEqualTo(original.deriveToken("up"));
    assertThat(grown.assignNodes(reserved))
        .isEqualTo(original.assignNodes(reserved))
        .startsWith(
            fixed.assignNodes(topology).subList(0, topology.countNodes()).toArray(Integer[]::new));
    assertThat(grown.mergeAddedEntries(List.of("d@x"))).isEqualTo(grown);
    List<Integer> hostsByNode = grown.assignNodes(reserved);
    assertThat(
            IntStream.range(0, reserved.countSlots())
                .filter(node -> hostsByNode.get(node) < 5)
                .mapToObj(node -> grown.getAddress(reserved, node, hostsByNode.get(node))))
        .hasSize(topology.countSlots() + 2 * 3 * 4)
        .doesNotHaveDuplicates();
    assertThatThrownBy(() -> grown.mergeAddedEntries(List.of("e@w")))
        .hasMessageContaining("must begin with");
    assertThatThrownBy(() -> original.mergeAddedEntries(List.of("b@x")))
        .hasMessageContaining("an address of its own");
    assertThatThrownBy(() -> original.mergeAddedEntries(List.of("d")))
        .hasMessageContaining("NAME@ZONE");
  }

  @Test
  void givesLoadHostsEveryGeneratorAndNeitherANodeNorARepair() {
    Topology topology = new Topology(4, 4, 4, 2, 3);
    HostList nodeHosts = createList(List.of("a@x", "b@y", "c@z"), 10000);
    HostList hosts = nodeHosts.withLoadHosts(List.of("g", "h"));

    assertThat(hosts.assignNodes(topology)).isEqualTo(nodeHosts.assignNodes(topology));
    assertThat(IntStream.range(0, 5).filter(hosts::runsGenerators)).containsExactly(3, 4);
    assertThat(IntStream.range(0, 5).map(hosts::getHostOfRank)).containsExactly(3, 4, 0, 1, 2);
    assertThat(hosts.createRepairSettings(topology, null).zones()).containsExactly("x", "y", "z");
    assertThat(hosts.withLocalIndex(3).createRepairSettings(topology, null).delay()).isNull();
    assertThatThrownBy(() -> nodeHosts.withLoadHosts(List.of("g@x")))
        .hasMessageContaining("--load-hosts must have names without a zone");
    assertThatThrownBy(
            () ->
                createList(List.of("a", "b"), 10000)
                    .withLoadHosts(List.of("g"))
                    .checkTopology(topology))
        .hasMessageContaining("topology.replicas = 3, got 2");
  }

  @Test
  void findsTheOneEntryWithALocalAddress() {
    // No interface has a multicast address.
    assertThat(
            HostAddressCheck.findLocalIndex(
                createList(List.of("224.0.0.1", "127.0.0.1", "224.0.0.2"), 10000)))
        .isEqualTo(1);
    assertThatThrownBy(
            () -> HostAddressCheck.findLocalIndex(createList(List.of("224.0.0.1"), 10000)))
        .hasMessageContaining("got none of [224.0.0.1]; give --host-index");
    assertThatThrownBy(
            () ->
                HostAddressCheck.findLocalIndex(
                    createList(List.of("127.0.0.1", "127.0.0.2"), 10000)))
        .hasMessageContaining("got host 0 (127.0.0.1), host 1 (127.0.0.2)");
  }

  @Test
  void listensOnTheListedAddressOnlyIfTheOtherHostsCanReachIt() {
    assertThat(
            HostAddressCheck.findListedAddress(
                createList(List.of("127.0.0.2", "127.0.0.3"), 10000)))
        .isEqualTo("127.0.0.2");
    assertThatThrownBy(
            () -> HostAddressCheck.findListedAddress(createList(List.of("224.0.0.1"), 10000)))
        .hasMessageContaining("224.0.0.1 is none of its addresses; behind NAT, give --bind");
    assertThatThrownBy(
            () ->
                HostAddressCheck.findListedAddress(
                    createList(List.of("127.0.1.1", "224.0.0.1"), 10000)))
        .hasMessageContaining("other machines cannot reach");
  }

  private static HostList createList(List<String> names, int basePort) {
    return HostList.parseEntries(names, 0, 1, basePort, "0.0.0.0", TOKEN);
  }
}
