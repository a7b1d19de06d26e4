package dev.marisol.peers;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** Creates the peer presets by name. Their parameters are listed in docs/peers.md. */
public final class PeerPresets {
  /** The best queue for a preset alone, where a slow fill is duplicated: journal/peer-tuning.md. */
  private static final double ALONE_QUEUE_MILLIS = 40;

  /** The best queue beside the chain's other controls, which coalesce and pace the fills. */
  private static final double COMBINED_QUEUE_MILLIS = 150;

  /** The best queue with coalescing but no pacing, where it must survive a slowdown by itself. */
  private static final double INDUSTRY_QUEUE_MILLIS = 60;

  private static final SortedMap<String, BiFunction<PresetParameters, Double, PeerLibrary>>
      LIBRARIES =
          new TreeMap<>(
              Map.of(
                  "netflix", NetflixLibrary::new,
                  "resilience4j", Resilience4jLibrary::new,
                  "sentinel", SentinelLibrary::new));

  private PeerPresets() {}

  /** Returns the preset names in alphabetical order. */
  public static Set<String> getNames() {
    return Collections.unmodifiableSet(LIBRARIES.keySet());
  }

  /** Returns the preset {@code name} for the node at {@code nodeIndex}. */
  public static PeerPreset create(
      String name, ChainSettings settings, int nodeIndex, EventLoop loop) {
    double queueMillis =
        settings.controls().has(Control.STALE_WHILE_REVALIDATE)
            ? INDUSTRY_QUEUE_MILLIS
            : settings.controls().has(Control.COALESCING)
                ? COMBINED_QUEUE_MILLIS
                : ALONE_QUEUE_MILLIS;
    double queueScale = Math.min(1, settings.riderTimeoutNanos() / 1e9);
    return new PlacedPreset(
        configureLibrary(name, settings.controlParameters(), queueMillis, queueScale),
        settings,
        nodeIndex,
        loop);
  }

  /**
   * Checks every key that starts with a preset name and a dot, and ignores the others.
   *
   * @throws IllegalArgumentException naming an unknown key or a bad value
   */
  public static void validateParameters(Map<String, String> parameters) {
    LIBRARIES.keySet().forEach(name -> configureLibrary(name, parameters, ALONE_QUEUE_MILLIS, 1));
  }

  /**
   * Checks that {@code controls} can run on a virtual clock.
   *
   * @throws IllegalArgumentException naming a parameter that makes the library read the system
   *     clock
   */
  public static void validateSimulation(ControlSet controls, Map<String, String> parameters) {
    if (controls.peer() != null) {
      configureLibrary(controls.peer().getName(), parameters, ALONE_QUEUE_MILLIS, 1)
          .validateSimulation();
    }
  }

  private static PeerLibrary configureLibrary(
      String name, Map<String, String> values, double defaultQueueMillis, double queueScale) {
    BiFunction<PresetParameters, Double, PeerLibrary> constructor = LIBRARIES.get(name);
    if (constructor == null) {
      throw new IllegalArgumentException("preset must be one of " + getNames() + ", got " + name);
    }
    PresetParameters parameters = new PresetParameters(name, values, queueScale);
    PeerLibrary library = constructor.apply(parameters, defaultQueueMillis);
    parameters.rejectUnknownKeys();
    return library;
  }
}
