# yaml-language-server: $schema=scenario.schema.json
description: The chain has been collapsed for 20 s. Each variant is something that an operator tries.
recovery_window: 40s
faults:
  - {at: 20s, type: slowdown, target: store, factor: 5, duration: 5s}
expect: {controls_off: collapsed}
variants:
  - {name: wait, controls: "off"}
  - name: restart the booking tier
    controls: "off"
    set:
      actions: [{at: 45s, type: restart, target: booking, duration: 1s}]
  - name: stop retries
    controls: "off"
    set:
      actions:
        - {at: 45s, type: set, key: gateway.retries, value: 0}
        - {at: 45s, type: set, key: booking.retries, value: 0}
  - name: throttle and release at once
    controls: "off"
    set:
      actions: [{at: 45s, type: throttle, admit: 0.02, duration: 20s}]
  - name: throttle and release in steps
    controls: "off"
    set:
      expect.controls_off: recovered
      # A refused rider resends three times, so admitting 20% of attempts serves 59% of requests.
      actions:
        - {at: 45s, type: throttle, admit: 0.02, duration: 15s}
        - {at: 60s, type: throttle, admit: 0.05, duration: 10s}
        - {at: 70s, type: throttle, admit: 0.1, duration: 10s}
        - {at: 80s, type: throttle, admit: 0.2, duration: 10s}
        - {at: 90s, type: throttle, admit: 0.35, duration: 10s}
  - name: switch the controls on
    controls: "off"
    set:
      expect.controls_off: recovered
      actions: [{at: 45s, type: set_controls, controls: "on"}]
