name: bad-migration
description: A migration makes every booking fail for good, while 98% of the requests are answered.
duration: 30s
recovery_window: 5s
service:
  url: http://127.0.0.1:8080
  warm_up: 15s
  keys: {count: 420, first: 1, skew: 0.9}
  reset: [examples/seat-service/reset]
  verify: [examples/seat-service/verify]
  requests:
    - {name: availability, path: "/trains/{key}", share: 0.98, expect: {status: 200, body_contains: freeSeats}}
    - {name: booking, method: PUT, path: "/bookings/{id}?train={key}", share: 0.02, critical: true}
workload: {rate: 450}
faults:
  - at: 10s
    type: command
    start: [psql, -qX, -c, "ALTER TABLE bookings ADD CONSTRAINT bad_migration CHECK (train < 0) NOT VALID"]
    duration: 1s
