# yaml-language-server: $schema=../scenario.schema.json
description: Riders wait 10 s, and the cache tier is flushed.
rider: {timeout: 10s}
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: flush, target: cache}
expect: {controls_on: recovered}
