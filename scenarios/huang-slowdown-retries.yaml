# yaml-language-server: $schema=scenario.schema.json
# Huang et al., "Metastable Failures in the Wild" (OSDI 2022), figure 1.
# Capacity-decreasing trigger, workload amplification. With booking.retries=0 it recovers.
description: A store slowdown, after which retries keep the store overloaded.
topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 2}
workload: {rate: 1400, train_skew: 0, day_skew: 0}
rider: {retries: 0}
gateway: {timeout: 1s, retries: 0}
booking: {retries: 3}
cache: {ttl: 1ms, max_entries: 1}   # no hits, so the cache cannot sustain the failure
store: {capacity: 2000}
faults:
  - {at: 20s, type: slowdown, target: store, factor: 2, duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
