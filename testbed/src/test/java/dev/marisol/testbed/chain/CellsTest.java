package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
class CellsTest {
  private static final String LOAD =
      """
      scale: 0.04
      duration: 1s
      recovery_window: 1s
      store: {capacity: 20000}
      """;

  /** Three cells, of which the second has the gateways and booking nodes 3 to 5. */
  private static final String CHAIN =
      LOAD
          + "topology: {gateways: 9, booking_nodes: 9, cache_nodes: 7, store_shards: 2, cells: 3}\n";

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(strings = {"off", "on"})
  void peersOfANodeDoNotGrowWithTheChain(String controls) throws Exception {
    assertThat(countMaxPeers(14, controls)).isLessThanOrEqualTo(countMaxPeers(7, controls));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "faults: [{at: 2s, type: restart, target: [gateway-3, gateway-4, gateway-5], duration: 4s}]",
        "faults: [{at: 2s, type: pause, target: [booking-3, booking-4, booking-5], duration: 4s}]",
        "faults: [{at: 2s, type: drain, target: [gateway-3, booking-3, cache-3], duration: 2s}]",
        "actions: [{at: 2s, type: scale, target: booking, count: 4}]",
        "actions: [{at: 2s, type: scale, target: gateway, count: 4}]",
        "actions: [{at: 2s, type: scale, target: booking, count: 11}]",
        "actions: [{at: 2s, type: scale, target: cache, count: 9}]",
      })
  void otherNodesServeTheKeysOfACell(String change) throws Exception {
    RunResult result = simulate(CHAIN + "cache: {ttl: 5s}\n" + change, "on", SimulationHooks.NONE);

    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.promises().values())
        .allMatch(promise -> promise.status() == PromiseStatus.PASS);
  }

  @Test
  void drainsAndFailoversLeaveNoPingsBetweenCells() throws Exception {
    String faults =
        """
        faults:
          - {at: 2s, type: drain, target: [gateway-3, booking-3, cache-3], duration: 1s}
          - {at: 2s, type: pause, target: [booking-6, booking-7, booking-8], duration: 1s}
        """;
    String yaml = CHAIN.replace("duration: 1s", "duration: 20s") + "cache: {ttl: 5s}\n";
    KeyRouter router =
        KeyRouter.createInitial(ScenarioDocument.parse(yaml, "test").resolve().topology());

    assertThat(listLateLinks(yaml + faults))
        .isNotEmpty()
        .allMatch(link -> sharesCell(router, link.get(0), link.get(1)));
  }

  /** The hot key's cell gets 63% of the requests, and its gateways can serve 48% of them. */
  @Test
  void keyThatOverloadsTheGatewaysOfItsCellIsServedByOthers() throws Exception {
    String keys =
        """
        gateway: {capacity: 65000}
        inventory: {seats: 5000}
        faults: [{at: 2s, type: surge, train: 3, share: 0.45, duration: 4s}]
        """;

    assertThat(simulate(CHAIN + keys, "on", SimulationHooks.NONE).loss().lostRequests())
        .isLessThan(50);
  }

  @Test
  void surveyOfCellsAdvertisesTheCapacityOfTheWholeChain() throws Exception {
    String yaml =
        LOAD
            + """
            topology: {gateways: 15, booking_nodes: 14, cache_nodes: 7, store_shards: 2, cells: %d}
            gateway: {capacity: 60000}
            """;

    assertThat(readCapacity(yaml.formatted(7)))
        .isCloseTo(readCapacity(yaml.formatted(1)), withinPercentage(25));
  }

  private static boolean sharesCell(KeyRouter router, int caller, int server) {
    Topology topology = router.getTopology();
    return router.listCells(caller).stream()
        .anyMatch(
            cell ->
                topology.getTier(server) == Tier.STORE
                    ? router.getCells().getFirstShard(cell) <= topology.getShard(server)
                        && topology.getShard(server) < router.getCells().getEndShard(cell)
                    : router.listCells(server).contains(cell));
  }

  private double readCapacity(String yaml) throws Exception {
    return simulate(yaml, "on", SimulationHooks.NONE)
        .periods()
        .preTrigger()
        .get(Figure.ADVERTISED_CAPACITY);
  }

  /** Returns the most nodes that one node connects to or is connected from, warm-up included. */
  private int countMaxPeers(int cellCount, String controls) throws Exception {
    int nodeCount = 8 * cellCount;
    Map<Integer, Set<Integer>> peersByNode = new HashMap<>();
    String topology =
        "topology: {gateways: %d, booking_nodes: %1$d, cache_nodes: %2$d, store_shards: %2$d, cells: %2$d, replicas: 1}"
            .formatted(3 * cellCount, cellCount);
    simulate(
        LOAD.replace("20000", "100000") + topology,
        controls,
        new SimulationHooks() {
          @Override
          public Environment decorateEnvironment(int nodeIndex, Environment node) {
            return nodeIndex >= nodeCount
                ? node
                : decorateTransport(
                    node,
                    server -> {
                      peersByNode.computeIfAbsent(nodeIndex, index -> new HashSet<>()).add(server);
                      peersByNode.computeIfAbsent(server, index -> new HashSet<>()).add(nodeIndex);
                      return node.transport();
                    });
          }
        });
    assertThat(peersByNode).hasSize(nodeCount);
    return peersByNode.values().stream().mapToInt(Set::size).max().orElseThrow();
  }

  /**
   * Returns the pairs of caller and server between which a ping or probe passes from 16 s to the
   * end of the measured period. The read-back that follows crosses cells.
   */
  private Set<List<Integer>> listLateLinks(String yaml) throws Exception {
    Set<List<Integer>> links = new HashSet<>();
    Set<List<Integer>> lateLinks = new HashSet<>();
    simulate(
        yaml,
        "on",
        new SimulationHooks() {
          @Override
          public void onMeasuredPeriodStart(SimulatedWorld world) {
            world.getLoop().schedule(Duration.ofSeconds(16).toNanos(), links::clear);
            world
                .getLoop()
                .schedule(Duration.ofSeconds(20).toNanos(), () -> lateLinks.addAll(links));
          }

          @Override
          public Environment decorateEnvironment(int nodeIndex, Environment node) {
            return decorateTransport(
                node,
                server ->
                    InterceptingTransport.interceptOutbound(
                        node.transport(),
                        CallInterceptor.rewriteReplies(
                            (request, reply) -> {
                              if (request instanceof Ping || request instanceof ReadLeader) {
                                links.add(List.of(nodeIndex, server));
                              }
                              return reply;
                            })));
          }
        });
    return lateLinks;
  }

  /** Returns {@code node} with a transport that connects through {@code transportOfServer}. */
  private static Environment decorateTransport(
      Environment node, IntFunction<Transport> transportOfServer) {
    Transport transport =
        new Transport() {
          @Override
          public void listen(Function<Connection, ConnectionHandler> acceptor) {
            node.transport().listen(acceptor);
          }

          @Override
          public void connect(
              int server, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
            transportOfServer.apply(server).connect(server, onOpen, onFailure);
          }
        };
    return new Environment(node.loop(), transport, node.random(), node.replication());
  }

  private RunResult simulate(String yaml, String controls, SimulationHooks hooks) throws Exception {
    return CheckedSimulation.runAndCheck(yaml, controls, hooks, outputDirectory);
  }
}
