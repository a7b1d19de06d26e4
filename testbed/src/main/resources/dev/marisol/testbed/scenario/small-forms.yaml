# The small forms of the shipped scenarios. A form sets some keys of each scenario that it lists.
# Fewer nodes keep their tier's total pool and cache size, and the TTL or the cache size keeps the
# hit ratio. After any change, run SmallFormsMain: it compares each form's verdicts with those of
# the full scenario. After `mvn package`, with scenario names or for all:
#   java -cp 'testbed/target/test-classes:testbed/target/lib/*' dev.marisol.testbed.sweep.SmallFormsMain

- scenarios: [bookings-overload]
  set: {scale: 0.4, topology.gateways: 2, topology.booking_nodes: 3, topology.cache_nodes: 6,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 1365,
        cache.max_entries: 266666}

- scenarios: [bookings-overload]
  set: {scale: 0.16, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.max_entries: 400000}

- scenarios: [cache-flush]
  set: {scale: 0.2, topology.gateways: 2, topology.booking_nodes: 2,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 31.3s}

- scenarios: [cache-flush, cache-restart, cold-cache, cold-start, leader-failover, machine-loss,
              retry-storm, steady, store-slowdown, surge]
  set: {scale: 0.2, cache.ttl: 31.3s}

- scenarios: [cache-flush]
  set: {scale: 0.12, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 1,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.ttl: 31.8s, cache.max_entries: 500000, faults.0.target: cache-0}

- scenarios: [cache-restart]
  set: {scale: 0.12, topology.gateways: 2, topology.booking_nodes: 2, topology.store_shards: 2,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 31.8s}

- scenarios: [cache-restart]
  set: {scale: 0.04, topology.gateways: 2, topology.booking_nodes: 2, topology.store_shards: 1,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 33s}

- scenarios: [cold-cache, cold-start, steady, store-slowdown, surge,
              incidents/feed-partition, incidents/long-timeout, incidents/store-latency,
              incidents/two-overloaded-tiers]
  set: {scale: 0.25, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.ttl: 31.1s, cache.max_entries: 400000}

- scenarios: [cold-cache, cold-start, steady, store-slowdown, surge,
              incidents/feed-partition, incidents/long-timeout, incidents/store-latency,
              incidents/two-overloaded-tiers]
  set: {scale: 0.06, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.ttl: 32.5s, cache.max_entries: 400000}

- scenarios: [evening-release]
  set: {scale: 0.4, topology.gateways: 2, topology.booking_nodes: 3, topology.cache_nodes: 6,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 1365,
        cache.ttl: 31.5s, cache.max_entries: 266666}

- scenarios: [evening-release]
  set: {scale: 0.2, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.ttl: 32.8s, cache.max_entries: 400000}

- scenarios: [http1-gateway-pause]
  set: {scale: 0.25, topology.booking_nodes: 2, topology.cache_nodes: 4, topology.store_shards: 2,
        booking.max_concurrency: 2048, cache.ttl: 32.1s, cache.max_entries: 400000}

- scenarios: [http1-gateway-pause]
  set: {scale: 0.12, topology.booking_nodes: 2, topology.cache_nodes: 4, topology.store_shards: 2,
        booking.max_concurrency: 2048, cache.ttl: 33.4s, cache.max_entries: 400000}

- scenarios: [huang-slowdown-cache, huang-spike-cache]
  set: {scale: 0.3, topology.store_shards: 1}

- scenarios: [leader-failover, incidents/unreachable-leader]
  set: {scale: 0.2, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 31.3s,
        cache.max_entries: 400000}

- scenarios: [leader-failover]
  set: {scale: 0.06, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.ttl: 32.5s, cache.max_entries: 400000, faults.0.target: store-0-leader}

- scenarios: [machine-loss]
  set: {scale: 0.25, topology.booking_nodes: 4, topology.cache_nodes: 4, topology.store_shards: 1,
        booking.max_concurrency: 1024, cache.ttl: 31.1s, cache.max_entries: 400000,
        faults.0.target: [gateway-3, booking-3, cache-3, store-0-0]}

- scenarios: [machine-loss]
  set: {scale: 0.04, topology.booking_nodes: 4, topology.cache_nodes: 4, topology.store_shards: 1,
        booking.max_concurrency: 1024, cache.ttl: 33s, cache.max_entries: 400000,
        faults.0.target: [gateway-3, booking-3, cache-3, store-0-0]}

- scenarios: [on-sale]
  set: {scale: 0.04, topology.gateways: 2, topology.booking_nodes: 1, topology.cache_nodes: 1,
        topology.store_shards: 1, gateway.max_concurrency: 196608, booking.max_concurrency: 1536,
        cache.max_entries: 400000}

- scenarios: [retry-storm]
  set: {scale: 0.08, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 2, cache.ttl: 32.2s, cache.max_entries: 400000}

- scenarios: [retry-storm]
  set: {scale: 0.04, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 1, cache.ttl: 33s, cache.max_entries: 400000}

- scenarios: [store-slowdown-eviction, surge-eviction]
  set: {scale: 0.25, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.max_entries: 23386}

- scenarios: [store-slowdown-eviction, surge-eviction]
  set: {scale: 0.2, cache.max_entries: 5880}

- scenarios: [store-slowdown-eviction, surge-eviction]
  set: {scale: 0.06, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.max_entries: 24807}

- scenarios: [incidents/gateway-pause]
  set: {scale: 0.2, topology.booking_nodes: 2, topology.cache_nodes: 4, topology.store_shards: 2,
        booking.max_concurrency: 2048, cache.ttl: 31.3s, cache.max_entries: 400000}

- scenarios: [incidents/gateway-pause]
  set: {scale: 0.06, topology.booking_nodes: 2, topology.cache_nodes: 4, topology.store_shards: 1,
        booking.max_concurrency: 2048, cache.ttl: 32.5s, cache.max_entries: 400000}

- scenarios: [incidents/isolated-booking-node, varied/booking-bottleneck]
  set: {scale: 0.16, topology.gateways: 2, topology.cache_nodes: 4, topology.store_shards: 2,
        gateway.max_concurrency: 262144, cache.ttl: 31.5s, cache.max_entries: 400000}

- scenarios: [incidents/isolated-booking-node, varied/booking-bottleneck]
  set: {scale: 0.04, topology.gateways: 2, topology.cache_nodes: 4, topology.store_shards: 1,
        gateway.max_concurrency: 262144, cache.ttl: 33s, cache.max_entries: 400000}

- scenarios: [incidents/short-timeout]
  set: {scale: 0.4, topology.gateways: 2, topology.booking_nodes: 3, topology.cache_nodes: 6,
        topology.store_shards: 2, gateway.max_concurrency: 262144, booking.max_concurrency: 1365,
        cache.max_entries: 15346}

- scenarios: [incidents/slow-refill]
  set: {scale: 0.3, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 5,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.max_entries: 320000}

- scenarios: [incidents/slow-refill]
  set: {scale: 0.2, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        topology.store_shards: 1, gateway.max_concurrency: 262144, booking.max_concurrency: 2048,
        cache.max_entries: 400000}

- scenarios: [incidents/sold-out-train]
  set: {scale: 0.2, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 32.1s,
        cache.max_entries: 400000}

- scenarios: [tutorial/tonight]
  set: {scale: 0.1, topology.gateways: 2, topology.booking_nodes: 4, topology.store_shards: 2,
        gateway.max_concurrency: 262144, booking.max_concurrency: 1024, cache.ttl: 30.7s,
        expect.controls_off-with-admission+retry-budget.max_lost_requests: 7500}

- scenarios: [tutorial/tonight]
  set: {scale: 0.05, topology.gateways: 2, topology.booking_nodes: 2, topology.store_shards: 1,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 31.5s,
        expect.controls_off-with-admission+retry-budget.max_lost_requests: 3750}

- scenarios: [varied/flat-popularity]
  set: {scale: 0.16, topology.gateways: 2, topology.booking_nodes: 2, topology.store_shards: 2,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048}

- scenarios: [varied/flat-popularity]
  set: {scale: 0.08, topology.gateways: 2, topology.booking_nodes: 2, topology.store_shards: 1,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048}

- scenarios: [varied/hot-train-sellout]
  set: {scale: 0.3, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 5,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 31s,
        cache.max_entries: 320000}

- scenarios: [varied/hot-train-sellout]
  set: {scale: 0.06, topology.gateways: 2, topology.booking_nodes: 2, topology.cache_nodes: 4,
        gateway.max_concurrency: 262144, booking.max_concurrency: 2048, cache.ttl: 32.5s,
        cache.max_entries: 400000}
