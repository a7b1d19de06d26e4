# yaml-language-server: $schema=../scenario.schema.json
description: Every store replica sends 300 ms late.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: delay, target: store, latency: 300ms, duration: 5s}
expect: {controls_on: recovered}
