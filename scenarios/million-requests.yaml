# yaml-language-server: $schema=scenario.schema.json
description: The evening release at a million requests/s, for one machine of 32 cores; one cache node is down for 5 s.
scale: 22.25
topology: {gateways: 8, booking_nodes: 8, cache_nodes: 8, store_shards: 3}
# A collapse saturates every gateway loop, and 16 of them would leave the generators short of cores.
gateway: {max_concurrency: 65536, event_loops: 1}
cache: {max_entries: 200000}
faults:
  - {at: 20s, type: restart, target: cache-3, duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
