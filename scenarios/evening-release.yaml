# yaml-language-server: $schema=scenario.schema.json
description: A quiet chain, until a new day goes on sale with cold keys and the load rises fourfold in 5 s.
workload:
  rate_profile: [{at: 0s, rate: 11000}, {at: 20s, rate: 11000}, {at: 25s, rate: 45000}]
faults:
  - {at: 20s, type: release, day: 119, share: 0.6, booking_share: 0.05, duration: 30s}
expect: {controls_off: collapsed, controls_on: recovered}
