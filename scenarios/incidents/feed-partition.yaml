# yaml-language-server: $schema=../scenario.schema.json
description: Cache nodes lose the store with every entry intact. Booking nodes reach both.
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: partition, target: cache, from: store, duration: 10s}
expect: {controls_on: recovered}
