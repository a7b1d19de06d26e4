# yaml-language-server: $schema=../scenario.schema.json
description: A leader reaches its followers but none of its callers.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: partition, target: store-1-leader, from: [booking, cache], duration: 10s}
expect: {controls_on: recovered}
