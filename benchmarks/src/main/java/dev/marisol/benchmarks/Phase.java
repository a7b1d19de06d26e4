package dev.marisol.benchmarks;

/** The parts of a run, in order. */
enum Phase {
  /** A ramp to 70% of the capacity in its first half. */
  WARM_UP(0, 12),
  STEADY(12, 22),
  TRIGGER(22, 42),
  RECOVERY(42, 50);

  static final int TOTAL_SECONDS = RECOVERY.endSecond;

  final int startSecond;
  final int endSecond;

  Phase(int startSecond, int endSecond) {
    this.startSecond = startSecond;
    this.endSecond = endSecond;
  }

  boolean containsTime(double seconds) {
    return seconds >= startSecond && seconds < endSecond;
  }

  /** Returns the arrivals per second at {@code seconds} into a run. */
  static double computeRate(ServiceType service, double seconds) {
    if (service.healthyLatencyMillis > 0) {
      return service.capacity;
    }
    if (TRIGGER.containsTime(seconds)) {
      return service.capacity * (service == ServiceType.LATENCY_SHIFT ? 1.0 : 2.0);
    }
    return service.capacity * Math.min(0.7, 0.1 + 0.1 * seconds);
  }
}
