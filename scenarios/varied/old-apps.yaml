# yaml-language-server: $schema=../scenario.schema.json
description: Riders that retry after every refusal, through a restart of a quarter of the cache.
rider: {cooperative: false}
faults:
  - {at: 20s, type: restart, target: [cache-1, cache-5, cache-10, cache-14], duration: 8s}
expect: {controls_on: recovered}
