# yaml-language-server: $schema=scenario.schema.json
description: A national on-sale of 1.65 million requests/s on four cells; one cache node of each is down for 5 s.
# For 12 hosts with nodes, in three zones, and 6 with load generators, all of 8 cores.
scale: 36.67
topology: {gateways: 24, booking_nodes: 24, cache_nodes: 12, store_shards: 4}
# 10 million riders, and 2,600 bookings/s, of which a few ask for a seat that is taken.
workload: {riders: 272700, booking_share: 0.0016}
# The pools and the cache keep the totals of the scaled default, and the store is 80% busy.
gateway: {max_concurrency: 21845}
booking: {max_concurrency: 171}
cache: {max_entries: 133333}
store: {capacity: 4400}
faults:
  - {at: 20s, type: restart, target: [cache-0, cache-3, cache-6, cache-9], duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
