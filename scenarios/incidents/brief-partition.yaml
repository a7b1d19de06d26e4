# yaml-language-server: $schema=../scenario.schema.json
description: The booking tier loses the cache tier for 20 ms.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: partition, target: booking, from: cache, duration: 20ms}
expect: {controls_on: recovered}
