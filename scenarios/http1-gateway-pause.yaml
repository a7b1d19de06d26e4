# yaml-language-server: $schema=scenario.schema.json
description: A gateway is paused for 3 s, and each HTTP/1.1 rider that times out opens a new connection.
workload: {rate: 15000}
rider: {protocol: http1}
faults:
  - {at: 20s, type: pause, target: gateway-0, duration: 3s}
expect: {controls_on: recovered}
