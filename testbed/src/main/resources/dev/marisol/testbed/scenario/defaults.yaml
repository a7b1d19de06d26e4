# Every key of a scenario with its default: Marisol's evening release. A key that is not here is
# refused. docs/scenarios.md describes each; scenarios/scenario.schema.json mirrors this file.
format_version: 1
name: null                 # the file name
description: ""
seed: 1
duration: 90s
recovery_window: 60s
scale: 1.0
cpu_scale: null            # the scale

topology: {gateways: 4, booking_nodes: 8, cache_nodes: 16, store_shards: 5, replicas: 3, spare_factor: 1,
           cells: null}    # one for each six gateways and six booking nodes
inventory: {trains: 1400, days: 120, seats: 600}

workload:
  riders: 2000000
  rate: 45000
  rate_profile: []
  rate_csv: {file: null, time_column: null, rate_column: null, time_format: null, rate_unit: null, decimal_separator: null, speedup: 1}
  rate_factor: 1
  booking_share: 0.01
  train_skew: 0.8
  day_skew: 1.0

rider:   {timeout: 1s, retries: 3, backoff: 0ms, cooperative: true, protocol: h2c}
gateway: {timeout: 500ms, retries: 3, backoff: 0ms, max_concurrency: 131072, queue_timeout: 10s, capacity: null, cpu: null,
          event_loops: null}
booking: {timeout: 250ms, retries: 3, backoff: 0ms, max_concurrency: 512, queue_timeout: 10s, capacity: null, cpu: null}
# The TTL is set to reproduce a 92% hit ratio with the default key space and rate.
cache:   {ttl: 30s, max_staleness: 2s, change_feed: true, max_entries: 100000, eviction: lru, queue_timeout: 10s, capacity: null, cpu: null,
          placement: null}   # independent with one cell, and contiguous with several
store:   {capacity: 5000, service_time: 5ms, queue_timeout: 10s, cpu: null,
          distribution: uniform, booking_cost: 1, refusal_cost: 0, poll_cost: 0,
          repair_delay: null}   # 60s with --hosts, and no repair on one machine

trigger: {at: null, duration: null}   # the faults, and the ramps and spikes of the rate profile
faults: []
random_faults:
  count: 0
  start: 20s
  mean_gap: 10s
  min_duration: 500ms
  max_duration: 5s
  types: [restart, flush, pause, partition, delay, slowdown, surge]
actions: []

populations: []
variants: []
service: null
# The empty mappings take keys of their own.
journeys: {}
autoscaler: {}
control_parameters: {}
expect: {}
