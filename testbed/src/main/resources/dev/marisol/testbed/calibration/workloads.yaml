# The workloads of marisol calibrate. Each variant keeps one mix of work steady from 4 s to 14 s,
# and none saturates a node. A surge raises the rate without changing a node's compiler.
# A TTL of 1h keeps a run from being prolonged until its entries expire.
duration: 15s
recovery_window: 1s
trigger: {at: 1s, duration: 1s}
topology: {gateways: 1, booking_nodes: 1, cache_nodes: 2, store_shards: 1, replicas: 3}
inventory: {trains: 100, days: 30, seats: 4000}
workload: {rate: 3000}
rider: {retries: 0}
gateway: {retries: 0}
booking: {retries: 0, max_concurrency: 8192}
store: {capacity: 40000, service_time: 2ms}
# The very busy workloads are far apart, so that they do not run at once and slow each other.
variants:
  - {name: very busy reads, controls: "on", set: {workload.rate: 50000}}
  # Rare bookings would prolong these two runs to minutes.
  - {name: idle, controls: "on", set: {workload.rate: 10, workload.booking_share: 0}}
  - {name: throttled, controls: "on", set: {workload.rate: 10, workload.booking_share: 0}}
  - {name: sparse reads, controls: "on", set: {workload.rate: 300}}
  - {name: reads, controls: "on"}
  - name: reads in a surge
    controls: "on"
    set: {faults: [{at: 1s, type: surge, factor: 10, duration: 14s}]}
  - name: reads in a surge without controls
    controls: "off"
    set: {faults: [{at: 1s, type: surge, factor: 10, duration: 14s}]}
  - {name: busy reads, controls: "on", set: {workload.rate: 10000}}
  - {name: very busy forwarded reads, controls: on-without-edge-cache, set: {workload.rate: 50000}}
  - {name: misses, controls: "off", set: {workload.rate: 3500, cache.ttl: 1ms}}
  - name: misses in a surge
    controls: "off"
    set: {cache.ttl: 1ms, faults: [{at: 1s, type: surge, factor: 5, duration: 14s}]}
  - {name: sparse bookings, controls: "on", set: {workload.rate: 200, workload.booking_share: 1}}
  - {name: bookings, controls: "on", set: {workload.booking_share: 1, workload.train_skew: 0}}
  - name: bookings in a surge
    controls: "off"
    set:
      workload: {booking_share: 1, train_skew: 0}
      faults: [{at: 1s, type: surge, factor: 4, duration: 14s}]
  - name: refusals at the gateway
    controls: "off"
    set:
      cache.ttl: 1h
      faults:
        - {at: 1s, type: surge, factor: 10, duration: 14s}
        - {at: 1s, type: error, target: gateway, duration: 14s}
  - name: refusals at the booking node
    controls: "off"
    set:
      cache.ttl: 1h
      faults:
        - {at: 1s, type: surge, factor: 10, duration: 14s}
        - {at: 1s, type: error, target: booking, duration: 14s}
  - {name: http1, controls: "on", set: {rider.protocol: http1}}
  - {name: busy http1, controls: "on", set: {rider.protocol: http1, workload.rate: 12000}}
  # A slow cache keeps thousands of requests open in the gateway and the booking node.
  - name: reads in a backlog
    controls: "off"
    set:
      faults:
        - {at: 1s, type: surge, factor: 8, duration: 14s}
        - {at: 1s, type: delay, target: cache, latency: 150ms, duration: 14s}
  - name: busy reads in a backlog
    controls: "off"
    set:
      workload.rate: 30000
      faults: [{at: 1s, type: delay, target: cache, latency: 150ms, duration: 14s}]
  # A node at its limit works in large batches. Pauses make them without saturating it.
  - name: reads in batches
    controls: "off"
    set:
      cache.ttl: 1h
      faults:
        - {at: 1s, type: surge, factor: 4, duration: 14s}
        - {at: 4s, type: pause, target: gateway, duration: 700ms}
        - {at: 5s, type: pause, target: gateway, duration: 700ms}
        - {at: 6s, type: pause, target: gateway, duration: 700ms}
        - {at: 7s, type: pause, target: gateway, duration: 700ms}
        - {at: 8s, type: pause, target: gateway, duration: 700ms}
        - {at: 9s, type: pause, target: gateway, duration: 700ms}
        - {at: 10s, type: pause, target: gateway, duration: 700ms}
        - {at: 11s, type: pause, target: gateway, duration: 700ms}
        - {at: 12s, type: pause, target: gateway, duration: 700ms}
        - {at: 13s, type: pause, target: gateway, duration: 700ms}
  - name: connections in batches
    controls: "off"
    set:
      cache.ttl: 1h
      rider.protocol: http1
      faults:
        - {at: 1s, type: delay, target: gateway, latency: 1500ms, duration: 14s}
        - {at: 4s, type: pause, target: gateway, duration: 700ms}
        - {at: 5s, type: pause, target: gateway, duration: 700ms}
        - {at: 6s, type: pause, target: gateway, duration: 700ms}
        - {at: 7s, type: pause, target: gateway, duration: 700ms}
        - {at: 8s, type: pause, target: gateway, duration: 700ms}
        - {at: 9s, type: pause, target: gateway, duration: 700ms}
        - {at: 10s, type: pause, target: gateway, duration: 700ms}
        - {at: 11s, type: pause, target: gateway, duration: 700ms}
        - {at: 12s, type: pause, target: gateway, duration: 700ms}
        - {at: 13s, type: pause, target: gateway, duration: 700ms}
  - name: abandoned connections
    controls: "off"
    set:
      cache.ttl: 1h
      rider: {protocol: http1, timeout: 50ms}
      faults:
        - {at: 4s, type: pause, target: gateway, duration: 700ms}
        - {at: 5s, type: pause, target: gateway, duration: 700ms}
        - {at: 6s, type: pause, target: gateway, duration: 700ms}
        - {at: 7s, type: pause, target: gateway, duration: 700ms}
        - {at: 8s, type: pause, target: gateway, duration: 700ms}
        - {at: 9s, type: pause, target: gateway, duration: 700ms}
        - {at: 10s, type: pause, target: gateway, duration: 700ms}
        - {at: 11s, type: pause, target: gateway, duration: 700ms}
        - {at: 12s, type: pause, target: gateway, duration: 700ms}
        - {at: 13s, type: pause, target: gateway, duration: 700ms}
  - {name: very busy reads without controls, controls: "off", set: {workload.rate: 50000}}
