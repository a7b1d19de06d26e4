# yaml-language-server: $schema=scenario.schema.json
# Bronson et al., "Metastable Failures in Distributed Systems" (HotOS 2021), section 2.1. The paper's
# network retransmits the requests of its 10 s outage; here they wait in the paused store's socket.
# With booking.retries=0, or below 150 requests/s, it recovers.
description: A store of 300 queries/s at 280 requests/s, with one retry after 1 s, is away for 10 s.
topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
workload: {rate: 280, booking_share: 0, train_skew: 0, day_skew: 0}
rider: {timeout: 2500ms, retries: 0}
gateway: {timeout: 2200ms, retries: 0}
booking: {timeout: 1s, retries: 1, max_concurrency: 100000}
cache: {ttl: 1ms, max_entries: 1}   # no hits: each request is one query
# The queue timeout bounds the backlog, so that only retries can sustain the failure for a minute.
store: {capacity: 300, service_time: 3.3ms, queue_timeout: 1500ms}
faults:
  - {at: 20s, type: pause, target: store, duration: 10s}
expect: {controls_off: collapsed, controls_on: recovered}
