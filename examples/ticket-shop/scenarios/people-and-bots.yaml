name: people-and-bots
description: For 10 s, 50 bots poll the seats at three times the inventory's capacity, while people try to buy.
duration: 45s
recovery_window: 10s
service:
  url: [http://127.0.0.1:3000, http://127.0.0.1:3001]
  warm_up: 8s
  keys: {count: 1000, first: 1, skew: 0.9}
  reset: [examples/ticket-shop/reset]
  verify: [examples/ticket-shop/verify]
  login: login
  requests:
    - {name: event, path: "/events/{key}", share: 0, expect: {status: 200, body_contains: free_seats}}
    - {name: seats, path: "/seats/{key}", share: 1}
    - {name: hold, method: POST, path: "/holds/{id}/{key}", critical: true, extract: {hold: $.holdId}}
    - {name: login, method: POST, path: "/sessions/{client_id}", extract: {token: $.token}}
    # The reply redirects to a receipt, which needs the login's cookie.
    - name: pay
      method: POST
      path: "/orders/{id}/{hold}"
      headers: {Authorization: "Bearer {token}"}
      critical: true
      expect: {json: {path: $.paidHoldId, equals: "{hold}"}}
workload: {rate: 400}
rider: {timeout: 2s}
populations:
  - {name: people, share: 0.75, journey: buy, refreshes: 1}
  - {name: bots, share: 0.25, client_count: 50, unwelcome: true, rider: {cooperative: false, retries: 0}}
journeys:
  buy:
    - {request: event, repeat: 2, think_time: {min: 200ms, max: 800ms}}
    - {request: seats, repeat: 2, think_time: {min: 200ms, max: 800ms}}
    - {request: hold, think_time: 1s}
    - {request: pay}
faults:
  - {at: 15s, type: surge, population: bots, factor: 16, duration: 10s}
variants:
  - {name: no protection, controls: "off"}
  - {name: HAProxy with one pool, set: {service.url: "http://127.0.0.1:3004"}}
  - {name: HAProxy with separate pools, set: {service.url: "http://127.0.0.1:3005"}}
  - {name: marisol proxy, controls: "on"}
