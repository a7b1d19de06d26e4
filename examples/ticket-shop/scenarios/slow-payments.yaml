name: slow-payments
description: The payment provider is 1.2 s slower for 10 s, and still healthy.
duration: 35s
recovery_window: 10s
service:
  url: [http://127.0.0.1:3000, http://127.0.0.1:3001]
  warm_up: 8s
  keys: {count: 1000, first: 1, skew: 0.9}
  reset: [examples/ticket-shop/reset]
  verify: [examples/ticket-shop/verify]
  requests:
    - {name: event, path: "/events/{key}", share: 0.9, expect: {status: 200, body_contains: free_seats}}
    - {name: hold, method: POST, path: "/holds/{id}/{key}", share: 0.05, critical: true}
    - {name: payment, method: POST, path: "/payments/{id}", share: 0.05}
workload: {rate: 800}
rider: {timeout: 2s}
faults:
  - at: 8s
    type: command
    start: [sh, -c, 'curl -fsS --noproxy "*" -X PUT "http://127.0.0.1:$PAYMENT_PORT/latency/1250"']
    stop: [sh, -c, 'curl -fsS --noproxy "*" -X PUT "http://127.0.0.1:$PAYMENT_PORT/latency/50"']
    duration: 10s
