# yaml-language-server: $schema=scenario.schema.json
description: Every cache of every tier is emptied at once, so a near cache cannot help.
faults:
  - {at: 20s, type: flush, target: [gateway, booking, cache]}
expect: {controls_off: collapsed, controls_on: recovered}
