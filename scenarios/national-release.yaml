# yaml-language-server: $schema=scenario.schema.json
description: A national on-sale of 1.65 million requests/s on four cells; one cache node of each is down for 5 s.
# For 12 hosts with nodes, in three zones, and 12 with load generators, all of 8 cores.
scale: 36.67
topology: {gateways: 24, booking_nodes: 24, cache_nodes: 12, store_shards: 4}
workload: {riders: 272700, booking_share: 0.0016}   # the share applies only without populations
# 10 million riders are in the middle of a journey at any time, and 2,600 a second book a seat.
populations:
  - {name: browsers, share: 0.99212, journey: browse, refreshes: 1}
  - {name: buyers, share: 0.00788, journey: buy, refreshes: 1}
journeys:
  browse:
    - {request: availability, repeat: 4, think_time: {min: 6s, max: 10.3s}}
  buy:
    - {request: availability, repeat: 4, think_time: {min: 4s, max: 7.5s}}
    - {request: booking}
# The pools and the cache keep the totals of the scaled default, and the store is 68% busy.
gateway: {max_concurrency: 21845}
booking: {max_concurrency: 171}
cache: {max_entries: 133333}
store: {capacity: 3600}
faults:
  - {at: 20s, type: restart, target: [cache-0, cache-3, cache-6, cache-9], duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
