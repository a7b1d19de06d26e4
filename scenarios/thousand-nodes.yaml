# yaml-language-server: $schema=scenario.schema.json
description: The default chain's tiers, in proportion, on 1,000 node processes; the cache tier is cut off for 5 s.
topology: {gateways: 93, booking_nodes: 186, cache_nodes: 373, store_shards: 116, replicas: 3}
# The idle processes take half of 32 cores, and a request wakes five of them. So this is a fifth of the evening release.
workload: {rate: 9000}
inventory: {trains: 280}
# Each pool is still over 50 times its node's mean concurrency.
gateway: {max_concurrency: 128}
booking: {max_concurrency: 32}
faults:
  - {at: 20s, type: partition, target: cache, duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
