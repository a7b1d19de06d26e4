package dev.marisol.checker.result;

/** A quantity that is measured over an interval. Rates are per second; ratios are in [0, 1]. */
public enum Figure {
  /** Original rider requests. */
  REQUEST_RATE,
  GOODPUT,
  READ_GOODPUT,
  BOOKING_GOODPUT,
  GOODPUT_WITH_LATE_ANSWERS,
  LOST_RATE,
  /** Rider attempts, retries included. */
  ATTEMPT_RATE,
  /** 503 replies that riders received. */
  SHED_RATE,
  /**
   * From the scheduled arrival to the answer, late answers included. Infinite without an answer.
   */
  P50_LATENCY_MS,
  P99_LATENCY_MS,
  /** Of the reads whose {@code age_ms} proves that a cache answered them. */
  CACHE_HIT_P99_LATENCY_MS,
  ADVERTISED_CAPACITY,
  CPU_US_PER_REQUEST,
  STORE_ATTEMPTS_PER_REQUEST,
  /** Requests that the gateways counted. */
  GATEWAY_RATE,
  /** Refusals for overload that the nodes of all tiers counted. */
  NODE_SHED_RATE,
  HIT_RATIO,
  CACHE_ENTRIES,
  NEAR_CACHE_ENTRIES,
  EDGE_CACHE_ENTRIES,
  GATEWAY_UTILIZATION,
  BOOKING_UTILIZATION,
  CACHE_UTILIZATION,
  STORE_UTILIZATION,
  BUSIEST_SHARD_UTILIZATION,
  STORE_ATTEMPT_RATE,
  STORE_ATTEMPTS_PER_FIRST_ATTEMPT,
  STORE_USEFUL_RATE,
  /** Queries that the store served after their caller had timed out. */
  STORE_WASTED_RATE,
  STORE_WASTED_SHARE,
  STORE_QUEUE_DELAY_MS,
  STORE_MEASURED_CAPACITY,
  STORE_DISK_MIB,
  FILL_RATE,
  /** The store's measured capacity less the queries that it served for other work than fills. */
  FILL_HEADROOM,
  FEED_POLL_RATE,
  /** Over the cache nodes that a fault restarted or flushed. */
  EMPTIED_CACHE_MISS_RATIO,
  EMPTIED_CACHE_ENTRIES,
  CPU_CORES,
  RESIDENT_MIB,
  /** Replies of the gateways that are not refusals. */
  GATEWAY_ANSWER_RATE,
  GATEWAY_FAILURE_RATE,
  /** The mean time that the gateways took to answer. */
  GATEWAY_ANSWER_LATENCY_MS,
  GATEWAY_FAILURE_LATENCY_MS,
  /** The CPU of all processes of a tier. */
  GATEWAY_CPU_CORES,
  BOOKING_CPU_CORES,
  CACHE_CPU_CORES,
  STORE_CPU_CORES,
  /** As {@link #P99_LATENCY_MS}, but of the answered requests alone. */
  ANSWER_P99_LATENCY_MS,
  /** Requests that the gateways rejected for their path, method, headers or body. */
  GATEWAY_INVALID_RATE,
  /** The nodes of a tier that are present. Only for a tier that is scaled or drained. */
  GATEWAY_NODE_COUNT,
  BOOKING_NODE_COUNT,
  CACHE_NODE_COUNT,
  /** The share of the journeys that were not lost, by their start. */
  JOURNEY_GOODPUT,
  /** Journeys that finished or found their train sold out, by their end. */
  COMPLETED_JOURNEY_RATE,
  /** The goodput of the unwelcome populations, which every other goodput and latency leaves out. */
  UNWELCOME_GOODPUT,
  /** Those of {@link #GATEWAY_ANSWER_RATE} that took no longer than the riders' timeout. */
  GATEWAY_TIMELY_ANSWER_RATE,
  /** The other answers, and the failures. */
  GATEWAY_LOSS_RATE
}
