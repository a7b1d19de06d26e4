# yaml-language-server: $schema=scenario.schema.json
description: A quiet chain, until a new day goes on sale with cold keys and riders send 45,000 requests/s.
workload: {rate: 11250}
faults:
  - {at: 20s, type: release, day: 119, factor: 4, share: 0.6, booking_share: 0.05, duration: 30s}
expect: {controls_off: collapsed, controls_on: recovered}
