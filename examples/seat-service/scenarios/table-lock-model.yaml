name: table-lock-model
description: The unprotected seat service in table-lock.yaml as a chain. Simulate it with --controls off.
duration: 40s
recovery_window: 12s
topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
inventory: {trains: 420, days: 1}
workload: {rate: 450, booking_share: 0.1, train_skew: 0.9}
# Tomcat has 200 threads, HikariCP has 3 connections, and neither times out or retries.
gateway: {max_concurrency: 200, timeout: 60s, retries: 0, queue_timeout: 60s}
booking: {max_concurrency: 3, timeout: 60s, retries: 0, queue_timeout: 30s}
cache: {ttl: 5s, max_staleness: 6s, change_feed: false}
store: {capacity: 140, service_time: 21ms, queue_timeout: 60s}
faults:
  - {at: 10s, type: pause, target: store, duration: 5s}
