# yaml-language-server: $schema=../scenario.schema.json
description: The gateways and the store are overloaded at once.
gateway: {capacity: 60000}
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: surge, factor: 1.5, duration: 6s}
  - {at: 10s, type: flush, target: cache}
expect: {controls_on: recovered}
