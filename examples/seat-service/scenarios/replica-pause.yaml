name: replica-pause
description: One of two replicas behind a front end is frozen for 5 s.
duration: 40s
recovery_window: 12s
service:
  url: http://127.0.0.1:8080
  warm_up: 15s
  keys: {count: 420, first: 1, skew: 0.9}
  reset: [examples/seat-service/reset]
  verify: [examples/seat-service/verify]
  requests:
    - {name: availability, path: "/trains/{key}", share: 0.9, expect: {status: 200, body_contains: freeSeats}}
    - {name: booking, method: PUT, path: "/bookings/{id}?train={key}", share: 0.1, critical: true}
workload: {rate: 450}
faults:
  - at: 10s
    type: command
    start: [sh, -c, 'kill -STOP "$REPLICA_PID"']
    stop: [sh, -c, 'kill -CONT "$REPLICA_PID"']
    duration: 5s
