# yaml-language-server: $schema=../scenario.schema.json
description: Tonight's forecast, with one cache node restarting at the peak.
scale: 0.2
recovery_window: 30s
workload:
  rate_csv: {file: forecast.csv, speedup: 150}
faults:
  - {at: 25s, type: restart, target: cache-3, duration: 5s}
