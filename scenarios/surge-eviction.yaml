# yaml-language-server: $schema=scenario.schema.json
description: Riders send three times as many requests for 10 s. Misses come from eviction, not expiry.
cache: {ttl: 1h, max_entries: 5600}   # the same 92% hits
faults:
  - {at: 20s, type: surge, factor: 3, duration: 10s}
expect: {controls_off: collapsed, controls_on: recovered}
