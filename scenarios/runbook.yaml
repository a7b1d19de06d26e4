# yaml-language-server: $schema=scenario.schema.json
description: The chain has been collapsed for 20 s. Each variant is something that an operator tries.
scale: 0.2
# Every variant runs equally long, so that their losses compare.
duration: 145s
recovery_window: 15s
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
  - name: throttle and release
    controls: "off"
    set:
      actions: [{at: 45s, type: throttle, admit: 0, duration: 20s}]
  - name: "throttle, restart, release in steps"
    controls: "off"
    set:
      # Goodput reaches about 60%, and collapses again when the last throttle ends.
      # A refused rider retries three times, so admitting 20% of attempts serves 59% of requests.
      actions:
        - {at: 45s, type: throttle, admit: 0, duration: 11s}
        - {at: 45s, type: restart, target: [gateway, booking], duration: 1s}
        - {at: 56s, type: throttle, admit: 0.02, duration: 8s}
        - {at: 64s, type: throttle, admit: 0.04, duration: 8s}
        - {at: 72s, type: throttle, admit: 0.07, duration: 8s}
        - {at: 80s, type: throttle, admit: 0.12, duration: 8s}
        - {at: 88s, type: throttle, admit: 0.2, duration: 8s}
  - name: switch the controls on
    controls: "off"
    set:
      expect.controls_off: recovered
      actions: [{at: 45s, type: set_controls, controls: "on"}]
