package dev.marisol.testbed.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import java.util.List;
import java.util.stream.IntStream;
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
    assertThatThrownBy(() -> new HostList(NAMES, 0, 1, 10000, "0.0.0.0", "hunter2"))
        .hasMessageContaining("MARISOL_TOKEN")
        .hasMessageNotContaining("hunter2");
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

  private static HostList createList(List<String> names, int basePort) {
    return new HostList(names, 0, 1, basePort, "0.0.0.0", TOKEN);
  }
}
