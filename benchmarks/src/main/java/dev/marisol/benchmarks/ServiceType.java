package dev.marisol.benchmarks;

/** The benchmark's services. {@link BenchmarkServer} implements them. */
enum ServiceType {
  /** 25 ms on one of 10 connections. */
  POOL(400, 10),
  /** 5 ms of computation on 2 cores. */
  CPU(400, 4),
  /** Throughput peaks at a concurrency of 8, and is a sixth of that at 32. */
  RETROGRADE(555, 8),
  /** Nine requests of 2 ms to each of 200 ms, on 16 connections. */
  MIXED(734, 16),
  /** A lognormal time with a mean of 25 ms and a sigma of 1.5, on 10 connections. */
  HEAVY_TAILED(400, 10),
  /** No bottleneck. Its trigger is 100 ms of latency instead of 20 ms, at 400 requests/s. */
  LATENCY_SHIFT(400, 16),
  /** {@link #CPU} on virtual threads. */
  VIRTUAL_THREADS(400, 4),
  /** Healthy: 150 calls of 100 ms at once, every 10 s. */
  BURSTS(15, 150, 100),
  /** Healthy: 2 s calls at 9/s. */
  SLOW_CALLS(9, 1, 2000),
  /** Healthy: 25 s long polls at 4/s. */
  LONG_POLLS(4, 1, 25_000);

  /** Nominal requests per second. */
  final int capacity;

  /** The worker count that someone who knows the service would choose. */
  final int workerCount;

  /** The requests that arrive at once. */
  final int burstSize;

  /** The latency of a service that has no bottleneck and no trigger, or else 0. */
  final int healthyLatencyMillis;

  ServiceType(int capacity, int workerCount) {
    this(capacity, workerCount, 1, 0);
  }

  ServiceType(int rate, int burstSize, int latencyMillis) {
    this(rate, Math.max(burstSize, 2 * rate * latencyMillis / 1000), burstSize, latencyMillis);
  }

  ServiceType(int capacity, int workerCount, int burstSize, int healthyLatencyMillis) {
    this.capacity = capacity;
    this.workerCount = workerCount;
    this.burstSize = burstSize;
    this.healthyLatencyMillis = healthyLatencyMillis;
  }
}
