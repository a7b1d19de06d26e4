# yaml-language-server: $schema=scenario.schema.json
description: A small gateway has half of its CPU during a surge of 3 s, and riders retry whatever fails.
# The retries reach 600,000/s, more than 0.3 cores can refuse in time, so shed_latency fails with controls on too.
topology: {gateways: 1, booking_nodes: 2, cache_nodes: 4, store_shards: 2}
inventory: {trains: 300}
workload: {rate: 20000}
rider: {cooperative: false, retries: 5}
gateway: {cpu: 0.3}
faults:
  - {at: 20s, type: surge, factor: 5, duration: 3s}
  # A fast core could serve the whole surge with 0.3 cores.
  - {at: 20s, type: cpu_limit, target: gateway, cpu: 0.15, duration: 3s}
expect: {controls_off: collapsed, controls_on: {verdict: recovered, broken_promises: [shed_latency]}}
