# yaml-language-server: $schema=scenario.schema.json
description: One cache node is emptied with no downtime, and all of its keys are on one shard.
topology: {cache_nodes: 5}
cache: {placement: aligned}
faults:
  - {at: 20s, type: flush, target: cache-3}
expect: {controls_off: collapsed, controls_on: recovered}
