# yaml-language-server: $schema=scenario.schema.json
description: The chain of national-release; one of its three zones is cut off for a minute at the peak.
scale: 36.67
recovery_window: 20s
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
gateway: {max_concurrency: 21845}
booking: {max_concurrency: 171}
cache: {max_entries: 133333}
# A rebuilt replica would still be cut off, since the fault follows its name.
store: {capacity: 3600, repair_delay: 5m}
faults:
  # These are the nodes that --hosts puts in the third of three equal zones.
  - at: 20s
    type: partition
    duration: 60s
    target: [gateway-2, gateway-5, gateway-8, gateway-11, gateway-14, gateway-17, gateway-20, gateway-23,
             booking-1, booking-3, booking-7, booking-9, booking-13, booking-15, booking-19, booking-21,
             cache-2, cache-5, cache-8, cache-11, store-0-2, store-1-2, store-2-2, store-3-2]
# The limits are 0.1% of that minute's requests and bookings.
expect: {controls_on: {verdict: recovered, max_lost_requests: 99000, max_lost_bookings: 158}}
