package dev.marisol.node.assembly;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.peers.PeerPresets;
import dev.marisol.services.availability.CacheLayout;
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

  private static final List<String> KEYS =
      List.of(SLOWDOWN_TOLERANCE, CacheLayout.GATEWAY_SHARE, CacheLayout.GATEWAY_FALLBACK);

  private ControlParameters() {}

  /**
   * Checks a scenario's {@code control_parameters}.
   *
   * @throws IllegalArgumentException naming the key and value
   */
  public static void validateParameters(Map<String, String> parameters) {
    PeerPresets.validateParameters(parameters);
    getSlowdownTolerance(parameters);
    CacheLayout.parseGatewayShare(parameters);

    for (String key : parameters.keySet()) {
      if (!KEYS.contains(key)
          && Stream.of(PeerLimiter.values())
              .noneMatch(peer -> key.startsWith(peer.getName() + "."))) {
        throw new IllegalArgumentException(
            "unknown parameter '"
                + key
                + "'; expected "
                + String.join(", ", KEYS)
                + " or a parameter of a peer preset");
      }
    }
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
