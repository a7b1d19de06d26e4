# yaml-language-server: $schema=scenario.schema.json
description: The replicas of a shard that takes 3,000 bookings/s get a tenth of their CPU for 5 s.
topology: {gateways: 2, booking_nodes: 2, cache_nodes: 4, store_shards: 1}
inventory: {trains: 600}
workload: {rate: 6000, booking_share: 0.5}
store: {capacity: 200000, service_time: 1ms, cpu: 0.5}
faults:
  - {at: 20s, type: cpu_limit, target: store, cpu: 0.05, duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
