# yaml-language-server: $schema=../scenario.schema.json
description: One train of 600 seats gets 2,100 bookings/s for 10 s.
workload: {rate: 20000, booking_share: 0.05}
duration: 20s
recovery_window: 10s
faults:
  - {at: 10s, type: surge, factor: 3, train: 7, share: 0.7, duration: 10s}
expect: {controls_on: recovered}
