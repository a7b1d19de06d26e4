# yaml-language-server: $schema=scenario.schema.json
description: People need 70% of the chain's capacity, and for 20 s bots take the load to 10 times that capacity.
scale: 0.1
topology: {gateways: 3, booking_nodes: 3, cache_nodes: 4, store_shards: 2}
workload: {rate: 9800}
populations:
  - {name: people, share: 0.97, journey: buy, refreshes: 1}
  - {name: bots, share: 0.03, client_count: 2000, booking_share: 0.35, unwelcome: true,
     rider: {cooperative: false, retries: 3, backoff: 100ms}}
journeys:
  buy:
    - {request: availability, repeat: 3, think_time: {min: 1s, max: 3s}}
    - {request: booking}
faults:
  - {at: 20s, type: surge, population: bots, factor: 445, duration: 20s}
expect: {controls_off: collapsed, controls_on: recovered}
