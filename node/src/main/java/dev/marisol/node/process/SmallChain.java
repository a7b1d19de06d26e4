package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.retry.Backoff;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Eviction;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import java.util.Map;

/** A chain with one node in each tier, for code that only needs some valid settings. */
final class SmallChain {
  private SmallChain() {}

  static ChainSettings createSettings(ControlSet controls) {
    return createSettings(controls, new Topology(1, 1, 1, 1, 1));
  }

  static ChainSettings createSettings(ControlSet controls, Topology topology) {
    return createSettings(controls, topology, /* gatewayLoopCount= */ 1);
  }

  static ChainSettings createSettings(
      ControlSet controls, Topology topology, int gatewayLoopCount) {
    var calls = new ChainSettings.Calls(MILLISECONDS.toNanos(500), 3, Backoff.NONE);
    var stage = new ChainSettings.Stage(0, MILLISECONDS.toNanos(1), 512, SECONDS.toNanos(10));
    return new ChainSettings(
        1,
        topology,
        new Inventory(10, 10, 16),
        SECONDS.toNanos(1),
        calls,
        calls,
        new ChainSettings.Stage(
            0,
            stage.serviceTimeNanos(),
            stage.maxConcurrency(),
            stage.queueTimeoutNanos(),
            stage.costs(),
            0,
            gatewayLoopCount),
        stage,
        stage,
        new ChainSettings.Stage(1000, MILLISECONDS.toNanos(5), 512, SECONDS.toNanos(10)),
        new ChainSettings.Cache(
            SECONDS.toNanos(30), SECONDS.toNanos(2), true, 1000, Eviction.LRU, SECONDS.toNanos(60)),
        controls,
        Map.of(),
        /* hasHttp1Riders= */ false);
  }
}
