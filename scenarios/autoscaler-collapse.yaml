# yaml-language-server: $schema=scenario.schema.json
description: A harmless slowdown of the cache tier makes an autoscaler add cold nodes, whose misses overload the store.
scale: 0.05
duration: 80s
recovery_window: 35s
topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
cache: {capacity: 80000}
store: {capacity: 6000}
faults:
  - {at: 15s, type: slowdown, target: cache, factor: 1.5, duration: 10s}
# Without it, nothing is lost with controls off.
autoscaler:
  cache: {target_utilization: 0.6, max_count: 4, start_delay: 10s}
expect:
  controls_off: collapsed
  controls_on: recovered
