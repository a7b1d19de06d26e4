# yaml-language-server: $schema=scenario.schema.json
description: The load doubles in 40 s, past the booking tier's capacity. An autoscaler adds nodes in time.
scale: 0.05
recovery_window: 15s
topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
workload:
  rate_profile: [{at: 0s, rate: 45000}, {at: 15s, rate: 45000}, {at: 55s, rate: 90000}]
booking: {capacity: 80000}
store: {capacity: 12000}
# Without it, or with a start_delay of 40s, the chain collapses with controls off.
autoscaler:
  booking: {target_utilization: 0.6, max_count: 5, start_delay: 10s}
expect:
  controls_off: recovered
  controls_on: recovered
