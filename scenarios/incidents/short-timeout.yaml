# yaml-language-server: $schema=../scenario.schema.json
description: Riders wait 100 ms, and the slowed store has 1,000 queries/s for 450 bookings/s.
rider: {timeout: 100ms}
cache: {ttl: 1h, max_entries: 5600}
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: slowdown, target: store, factor: 5, duration: 5s}
expect: {controls_on: recovered}
