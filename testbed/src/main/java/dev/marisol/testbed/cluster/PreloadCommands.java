package dev.marisol.testbed.cluster;

import dev.marisol.node.process.NodeCommand;
import dev.marisol.node.process.NodeProtocol;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.scenario.Scenario;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded commands that preload this host's nodes. They take seconds for millions of keys, so
 * they are prepared while the nodes start and warm up. Confined to the group's event loop.
 */
final class PreloadCommands {
  private final ProcessGroup group;
  private final Scenario scenario;
  private final ControlSet controls;
  private final ClusterLayout layout;
  private @Nullable CompletableFuture<Map<Integer, String>> linesByNode;

  PreloadCommands(
      ProcessGroup group, Scenario scenario, ControlSet controls, ClusterLayout layout) {
    this.group = group;
    this.scenario = scenario;
    this.controls = controls;
    this.layout = layout;
  }

  /**
   * Begins to prepare the commands, unless that has begun.
   *
   * @param listener gets a sample that knows all cached keys of the chain, on a worker thread and
   *     before any command is ready
   */
  CompletableFuture<Map<Integer, String>> prepareLines(@Nullable Consumer<CachePreload> listener) {
    if (linesByNode == null) {
      CompletableFuture<Map<Integer, String>> result = new CompletableFuture<>();
      Map<Integer, String> lines = new HashMap<>();
      group.runBlocking(() -> lines.putAll(encodeLines(listener)), () -> result.complete(lines));
      linesByNode = result;
    }
    return linesByNode;
  }

  /** Completes with the command of {@code node}, or null if it is not local, and frees it. */
  CompletableFuture<@Nullable String> takeLine(int node) {
    return prepareLines(null).thenApply(lines -> lines.remove(node));
  }

  private Map<Integer, String> encodeLines(@Nullable Consumer<CachePreload> listener) {
    CachePreload preload =
        layout.hostCount() == 1
            ? new CachePreload(scenario, controls)
            : CachePreload.sampleNodes(scenario, controls, layout::isLocal, listener != null);
    if (listener != null) {
      listener.accept(preload);
    }
    // The gateways of a cell share one state.
    IdentityHashMap<WarmState, String> linesByState = new IdentityHashMap<>();
    Map<Integer, String> lines = new HashMap<>();
    for (int node : layout.listLocalNodes()) {
      if (scenario.topology().getTier(node) != Tier.STORE) {
        lines.put(
            node,
            linesByState.computeIfAbsent(
                preload.getState(node),
                state -> NodeProtocol.COMMANDS.encode(new NodeCommand.PreloadCache(state))));
      }
    }
    return lines;
  }
}
