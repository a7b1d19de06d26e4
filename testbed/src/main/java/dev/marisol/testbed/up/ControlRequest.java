package dev.marisol.testbed.up;

import dev.marisol.node.process.JsonLineCodec;
import java.util.Map;

/**
 * The body of a request from a command such as {@code marisol fault}, or from the live page, to the
 * cluster.
 */
sealed interface ControlRequest {
  JsonLineCodec<ControlRequest> CODEC = new JsonLineCodec<>(ControlRequest.class);

  /**
   * Asks for the time in nanoseconds on the cluster's clock, on which other requests expire. It is
   * refused unless {@code directoryKey} is that of the cluster's directory.
   */
  record ReadClock(String directoryKey) implements ControlRequest {}

  /** Asks for the table of nodes. */
  record GetStatus() implements ControlRequest {}

  /** Asks for the {@link StoreDescription}. */
  record DescribeStore() implements ControlRequest {}

  /** Switches every node to the control set named {@code controls}. */
  record SetControls(String controls, long expiryNanos) implements ControlRequest {}

  /** Retires the host that {@code host} names, as in {@code host-2}, or ends its retirement. */
  record SetRetired(String host, boolean isRetired, long expiryNanos) implements ControlRequest {}

  /** Gives the tier named {@code tier} {@code count} nodes. */
  record ScaleTier(String tier, int count, long expiryNanos) implements ControlRequest {}

  /** Sets the chain's load to {@code rate}, in the syntax of {@link LoadRate}. */
  record SetLoad(String rate, long expiryNanos) implements ControlRequest {}

  /** Starts the fault that {@code keys} describe, as in a scenario's {@code faults} entry. */
  record InjectFault(Map<String, String> keys, boolean waitsForRemoval, long expiryNanos)
      implements ControlRequest {}
}
