package dev.marisol.node.assembly;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.peers.ClientRateLimiter;
import dev.marisol.peers.PeerPresets;
import dev.marisol.services.settings.PeerLimiter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads a scenario's {@code control_parameters}. */
public final class ControlParameters {
  /**
   * Multiplies the service time that an admitted request can survive; see {@link QueueDelayLimit}.
   */
  static final String SLOWDOWN_TOLERANCE = "admission.slowdown_tolerance";

  /** The recent requests up to which a client is light; see {@link ClientRanker}. */
  static final String BURST_COUNT = "fairness.burst";

  /**
   * The parameters that {@code edge-cache} has replaced. They have no effect. The commands refuse
   * them in a scenario file, but a backup's scenario that has them still opens.
   */
  public static final List<String> REPLACED_KEYS =
      List.of("near_cache.gateway_share", "failover.gateway_cache");

  private ControlParameters() {}

  /**
   * Checks a scenario's {@code control_parameters}.
   *
   * @throws IllegalArgumentException naming the key and value
   */
  public static void validateParameters(Map<String, String> parameters) {
    PeerPresets.validateParameters(parameters);
    getSlowdownTolerance(parameters);
    getBurstCount(parameters);

    for (String key : parameters.keySet()) {
      if (!key.equals(SLOWDOWN_TOLERANCE)
          && !key.equals(BURST_COUNT)
          && !key.startsWith(ClientRateLimiter.NAME + ".")
          && !REPLACED_KEYS.contains(key)
          && Stream.of(PeerLimiter.values())
              .noneMatch(peer -> key.startsWith(peer.getName() + "."))) {
        throw new IllegalArgumentException(
            "unknown parameter '"
                + key
                + "'; expected "
                + SLOWDOWN_TOLERANCE
                + ", "
                + BURST_COUNT
                + " or a parameter of a peer preset");
      }
    }
  }

  static int getBurstCount(Map<String, String> parameters) {
    String value = parameters.get(BURST_COUNT);
    if (value == null) {
      return ClientRanker.DEFAULT_BURST_COUNT;
    }
    if (!value.matches("[1-9][0-9]{0,3}")
        || Integer.parseInt(value) > ClientRanker.MAX_BURST_COUNT) {
      throw new IllegalArgumentException(
          "%s must be an integer in [1, %d], got '%s'"
              .formatted(BURST_COUNT, ClientRanker.MAX_BURST_COUNT, value));
    }
    return Integer.parseInt(value);
  }

  static double getSlowdownTolerance(Map<String, String> parameters) {
    String value = parameters.get(SLOWDOWN_TOLERANCE);
    if (value == null) {
      return QueueDelayLimit.DEFAULT.slowdownTolerance();
    }
    if (!value.matches("[1-9][0-9]{0,2}(\\.[0-9]+)?")) {
      throw new IllegalArgumentException(
          SLOWDOWN_TOLERANCE + " must be a number in [1, 1000), got '" + value + "'");
    }
    return Double.parseDouble(value);
  }
}
