# Healthy upstreams got no traffic

**Found by** a model tester, on real processes, apart from the third row, which the manual stated as a limit.

| bug | how it showed | cause | fix |
|---|---|---|---|
| Eight failing neighbours kept their share | Of 16 upstreams, 8 adjacent ones answered 503: 45% lost. Paused: 99.2% | The selector compares only a cell of eight, which saves the chain connections | The proxy merges the cells: 0.0% and 3.0% |
| Declared long polls counted as load | A restarted upstream got every read, and 35% were shed | Polls were in its count of open requests | They are not: 0.0% |
| A hung upstream kept getting requests | Each one took 4 to 20 requests before it looked busy, again and again as their clients left | Only a failed connection made an upstream suspect | An upstream that answers nothing while others do is avoided |
| A restarted HTTP/2-only TLS upstream never returned | 36% shed until a restart of the proxy | The probe offered only `http/1.1` | It offers the configured protocol. A WebSocket's refused handshake no longer marks such an upstream as down |

## Silence

| option | why not |
|---|---|
| Probe with `OPTIONS *` | The application would get requests that no client sent. Node.js passes that one to the handler |
| Mark a silent upstream as down | One that holds only undeclared long polls looks the same, and must still take a burst. Silence counts as 50 open requests instead |
| Take silence alone as the sign | After a stall of the shared database, the first upstream to answer would get everything. Others must have answered in two periods of 250 ms |

A silent upstream gets one trial request every 5 s, and its first answer restores it. With 8 of 16 paused under 200 requests/s, those trials lose 0.8%. In the first 10 s, 264 more were shed,
because the timeouts of the first second had opened the route's breaker.

**Cost.** With 4 or more open requests on the upstream whose turn it is, a selection may look at all upstreams, and not only eight.

## Still open: a request that a hung upstream already has

A write cannot move, since it may have been executed. For a read, the proxy sees the same from a hung upstream as from one that holds an undeclared long poll or a slow report:
a request without an answer. Cancelling it and trying another upstream restarts the report, up to twice. A hedge gives a poll two consumers, and discards a message if both get one.
Both would harm a healthy service to save the reads of about one second, so the request stays until its client leaves. I built neither. `BalancingTest` has the expected failure.

**Tests.** `BalancingTest`, `UpstreamLoadTest` and `TlsTest`.
