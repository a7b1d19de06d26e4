package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link InnerGateCheck}s of one gate's routes. Thread-safe without that gate's lock, since a
 * check takes that of its inner gate.
 */
final class InnerGateChecks {
  /** Requests of further points are not checked. */
  private static final int MAX_POINT_COUNT = 512;

  /** Where a route's requests are checked: before a call through a gate, or else at their start. */
  private record Point(String partition, @Nullable WorkerGate callGate) {}

  private final NanoClock clock;
  private final Map<Point, Map<WorkerGate, InnerGateCheck>> checks = new ConcurrentHashMap<>();

  InnerGateChecks(NanoClock clock) {
    this.clock = clock;
  }

  /**
   * Records that {@code request} waits for {@code innerGate}, which cannot shed it, until the scope
   * is closed.
   *
   * @param callGate the gate of the call before which the request could last be shed, if any
   */
  RequestContext.Scope beginUnsheddableWait(
      AdmissionRequest request, @Nullable WorkerGate callGate, WorkerGate innerGate) {
    Point point = new Point(request.partition(), callGate);
    if (checks.size() >= MAX_POINT_COUNT && !checks.containsKey(point)) {
      return () -> {};
    }
    long nowNanos = clock.nanoTime();
    InnerGateCheck check =
        checks
            .computeIfAbsent(point, unused -> new ConcurrentHashMap<>())
            .computeIfAbsent(innerGate, gate -> new InnerGateCheck(gate, nowNanos));
    check.recordUnsheddableConnection(nowNanos);
    return check.beginWait();
  }

  /**
   * Returns the refusal of an inner gate that {@code request} must ask before a call through {@code
   * callGate}, or without one before it starts. Returns null if there is none.
   */
  @Nullable Permit findRefusal(AdmissionRequest request, @Nullable WorkerGate callGate) {
    if (checks.isEmpty()) {
      return null;
    }
    Point point = new Point(request.partition(), callGate);
    for (InnerGateCheck check : checks.getOrDefault(point, Map.of()).values()) {
      Permit refusal = check.findRefusal(request.context(), clock.nanoTime());
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }
}
