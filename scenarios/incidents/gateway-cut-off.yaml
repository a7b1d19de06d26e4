# yaml-language-server: $schema=../scenario.schema.json
description: One gateway accepts riders but reaches no booking node.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: partition, target: gateway-2, from: booking, duration: 10s}
expect: {controls_on: recovered}
