# yaml-language-server: $schema=../scenario.schema.json
description: One of four gateways is paused for 5 s.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: pause, target: gateway-1, duration: 5s}
expect: {controls_on: recovered}
