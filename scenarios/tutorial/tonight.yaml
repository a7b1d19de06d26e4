# yaml-language-server: $schema=../scenario.schema.json
description: Tonight's forecast, with a cache node restarting and the store slowing at the peak.
scale: 0.2
duration: 70s
recovery_window: 30s
workload:
  rate_csv: {file: forecast.csv, speedup: 150}
faults:
  - {at: 25s, type: restart, target: cache-3, duration: 5s}
  - {at: 25s, type: slowdown, target: store, factor: 3, duration: 5s}
variants:
  - {name: today, controls: "off"}
  - {name: double the store, controls: "off", set: {store.capacity: 10000}}
  - {name: retry budget + coalescing, controls: off-with-retry-budget+coalescing}
  - {name: admission + deadlines, controls: off-with-admission+deadlines}
  - {name: admission + retry budget, controls: off-with-admission+retry-budget}
  - {name: admission + deferred expiry, controls: off-with-admission+deferred-expiry}
  - {name: all controls, controls: "on"}
expect:
  controls_off-with-admission+retry-budget: {verdict: recovered, max_lost_requests: 15000, max_recovery_seconds: 10}
