# Failover: hold, hedge, and never probe with requests

## Problem

A paused or cut-off node gives no error. Waiting for a timeout loses the request; resending at once doubles the load
and, for a booking, makes the outcome unknown.

## Design

| choice | reason |
|---|---|
| Replies are the heartbeat; a ping goes only after 10 ms of silence | A busy connection pays nothing, and an idle one is not probed with a rider's request |
| A silent peer's calls are hedged, not failed | Most silences are pauses, and the first attempt often still wins |
| With no healthy peer, calls are held unsent for up to 650 ms | An election takes less. A held call has cost no retry, and its refusal is definite |
| After that, refuse at once | The hold plus the 280 ms keep-alive stays inside the 1 s that `shed_latency` exempts |
| Ask replicas who leads | A redirected query would count against the 1.1 bound |
| A stalled process does not count its own stall as the peer's silence | Otherwise it would mark every peer suspect on waking |

## Brief silences

On busy hosts a cache node is now and then silent for 30 to 60 ms. Healthy runs on real machines lost 100 to 200 requests
that way, some of them late. The node's keys went to the store as popular fills and displaced the true misses.

Now a read that the store refuses goes back to its cache node, and for the first part of a silence such reads have the
lowest priority. Simulated at full scale, seed 1, with the first change in place:

| lost requests, by length of that part | 0 | **150 ms** | until the node is down |
|---|---|---|---|
| All caches pause for 35, 45, 60 and 120 ms | 98, 183, 178, 124 | 0 | 0 |
| All caches pause for 300 ms | 173 | 175 | 41 |
| Four caches pause for 3 s | 2,005 | 3,391 | 3,402 |
| All caches pause for 3 s | 54,402 | 60,935 | 65,516 |

A long pause of many nodes costs more, since refill starts later. Short silences are far more common, so the part lasts 150 ms.

## Faults that only real processes showed

- An idle connection to a cache node stayed healthy throughout a partition. When the partition healed on one host
  before another, one reply was dropped and later ones hid the silence: 46 requests timed out. Idle connections to cache
  nodes are now pinged, like all others.
- A loop's busy time advanced only between iterations, so an iteration longer than 10 ms looked idle to the saturation
  check. This was found by reading the code while tracing the next fault.
- A gateway that woke from a 5 s pause could not tell the age of the 56,000 requests in its sockets, and 2,000 fresh
  requests failed late behind them. Riders now send their own clock, and a pause's backlog is served, not shed.
- Requests from that backlog then started shared lookups with a few milliseconds left, and the fresh reads that joined
  them failed. A shared lookup now has at least half the timeout.

## Result

About 50 single faults were simulated at full scale, seed 1: pauses of 0.3 and 3 s, partitions in each direction,
delays of 30 to 400 ms and restarts, on each tier. None gave a late failure outside the exempt window.
`leader-failover` lost no request. docs/benchmarks.md has the runs on real processes.

partial-failures.md has what came later: failover at the rider, relative health, and a hold time that follows from the timeout.
