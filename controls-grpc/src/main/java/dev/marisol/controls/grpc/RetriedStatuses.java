package dev.marisol.controls.grpc;

import io.grpc.Status;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The statuses that a channel's policy retries, which an interceptor cannot read. {@code
 * UNAVAILABLE} is assumed, and any other is learned from its first retry. Thread-safe.
 */
final class RetriedStatuses {
  private record Key(String methodName, Status.Code code) {}

  private final Set<Key> learned = ConcurrentHashMap.newKeySet();

  boolean isRetried(String methodName, Status.Code code) {
    return code == Status.Code.UNAVAILABLE || learned.contains(new Key(methodName, code));
  }

  void recordRetry(String methodName, Status.Code code) {
    learned.add(new Key(methodName, code));
  }
}
