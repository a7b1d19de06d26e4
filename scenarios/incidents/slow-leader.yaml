# yaml-language-server: $schema=../scenario.schema.json
description: One leader serves 100 times slower beside two healthy followers.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: slowdown, target: store-1-leader, factor: 100, duration: 10s}
expect: {controls_on: recovered}
