# yaml-language-server: $schema=../scenario.schema.json
description: A cache with 99.3% hits is flushed, in front of a store sized for that hit ratio.
cache: {ttl: 10m}
store: {capacity: 1200}
duration: 20s
faults:
  - {at: 10s, type: flush, target: cache}
expect: {controls_on: recovered}
