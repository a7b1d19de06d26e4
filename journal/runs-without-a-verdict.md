# Runs that end without a verdict

Known from the manual. None of these gives a wrong verdict, and none was changed.

| case | finding |
|---|---|
| A generator's host is lost | Its riders' open requests and the unwritten end of its history are gone. A lost acknowledgement could hide a lost booking, and the load fell by its share. Neither can be rebuilt, so the run is `invalid`. `--generator-hosts` keeps generators off the hosts that will fail |
| A host is lost during start-up | No healthy period exists yet with which a recovery could be compared |
| Sentinel's 6,000 resources | That is a constant of Sentinel, beyond which it admits everything. `SentinelLibrary` throws instead |
| A busy host | It can collapse a chain by itself, so no verdict is right. On four cores of their own, the rescue of `cache-restart` (at scale 0.12) and the seat example's unprotected surge were both valid, once each. Sixteen busy cores were not tried again |
| `up --controls off` under load never became ready | Gateways now answer 503 until the chain serves. With 4 nodes and about 1,000 attempts/s from its start, it served after 8.3 s, and after 8.8 s without load. It then collapsed, as controls off allow |
