# yaml-language-server: $schema=scenario.schema.json
description: Every node of one of four machines stops for 10 s at peak load.
duration: 20s
recovery_window: 10s
faults:
  - at: 10s
    type: pause
    target: [gateway-3, booking-3, booking-7, cache-3, cache-7, cache-11, cache-15, store-1-0, store-2-1, store-3-2]
    duration: 10s
expect: {controls_on: recovered}
