# yaml-language-server: $schema=scenario.schema.json
description: Every store query takes five times as long for 5 s. Misses come from eviction, not expiry.
cache: {ttl: 1h, max_entries: 5600}   # the same 92% hits
faults:
  - {at: 20s, type: slowdown, target: store, factor: 5, duration: 5s}
expect: {controls_off: collapsed, controls_on: recovered}
