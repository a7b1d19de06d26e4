package dev.marisol.peers;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.PeerLimiter;
import java.util.Map;

/** Creates the peer presets. Their parameters are listed in docs/peers.md. */
public final class PeerPresets {
  /** The best queue for a preset alone, where a slow fill is duplicated: journal/peer-tuning.md. */
  private static final double ALONE_QUEUE_MILLIS = 40;

  /** The best queue beside the chain's other controls, which coalesce and pace the fills. */
  private static final double COMBINED_QUEUE_MILLIS = 150;

  /** The best queue with coalescing but no pacing, where it must survive a slowdown by itself. */
  private static final double INDUSTRY_QUEUE_MILLIS = 60;

  private PeerPresets() {}

  /** Returns the preset of {@code peer} for the node at {@code nodeIndex}. */
  public static PeerPreset create(
      PeerLimiter peer, ChainSettings settings, int nodeIndex, EventLoop loop) {
    return new PlacedPreset(configureForChain(peer, settings), settings, nodeIndex, loop);
  }

  private static PeerLibrary configureForChain(PeerLimiter peer, ChainSettings settings) {
    double queueMillis =
        settings.controls().has(Control.STALE_WHILE_REVALIDATE)
            ? INDUSTRY_QUEUE_MILLIS
            : settings.controls().has(Control.COALESCING)
                ? COMBINED_QUEUE_MILLIS
                : ALONE_QUEUE_MILLIS;
    double queueScale = Math.min(1, settings.riderTimeoutNanos() / 1e9);
    return configureLibrary(peer, settings.controlParameters(), queueMillis, queueScale);
  }

  /**
   * Checks the parameters against the defaults that the controls and the timeout of {@code
   * settings} give.
   *
   * @throws IllegalArgumentException naming a bad value
   */
  public static void validateSettings(ChainSettings settings) {
    PeerLimiter peer = settings.controls().peer();
    if (peer != null) {
      configureForChain(peer, settings);
    }
  }

  /**
   * Checks every key that starts with a preset name and a dot, and ignores the others.
   *
   * @throws IllegalArgumentException naming an unknown key or a bad value
   */
  public static void validateParameters(Map<String, String> parameters) {
    var unused = ClientRateLimiter.create(parameters, () -> 0);
    for (PeerLimiter peer : PeerLimiter.values()) {
      // The largest defaults accept whatever some control set accepts.
      configureLibrary(peer, parameters, COMBINED_QUEUE_MILLIS, 1);
    }
  }

  /**
   * Checks that {@code controls} can run on a virtual clock.
   *
   * @throws IllegalArgumentException naming a parameter that makes the library read the system
   *     clock
   */
  public static void validateSimulation(ControlSet controls, Map<String, String> parameters) {
    if (controls.peer() != null) {
      configureLibrary(controls.peer(), parameters, COMBINED_QUEUE_MILLIS, 1).validateSimulation();
    }
  }

  private static PeerLibrary configureLibrary(
      PeerLimiter peer, Map<String, String> values, double defaultQueueMillis, double queueScale) {
    PresetParameters parameters = new PresetParameters(peer.getName(), values, queueScale);
    PeerLibrary library =
        switch (peer) {
          case NETFLIX -> new NetflixLibrary(parameters, defaultQueueMillis);
          case RESILIENCE4J -> new Resilience4jLibrary(parameters, defaultQueueMillis);
          case SENTINEL -> new SentinelLibrary(parameters, defaultQueueMillis);
        };
    parameters.rejectUnknownKeys();
    return library;
  }
}
