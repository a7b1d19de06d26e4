# yaml-language-server: $schema=../scenario.schema.json
description: Every gateway sends 260 ms late, so an answer takes 530 ms of the 1 s timeout.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: delay, target: gateway, latency: 260ms, duration: 10s}
expect: {controls_on: recovered}
