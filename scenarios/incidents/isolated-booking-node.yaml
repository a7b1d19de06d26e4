# yaml-language-server: $schema=../scenario.schema.json
description: One booking node answers pings but reaches neither cache nor store.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: partition, target: booking-2, from: [cache, store], duration: 10s}
expect: {controls_on: recovered}
