# Slow disks and links on a whole shard

## Problem

No transfer helps when every replica is slow. With 400 ms added to every sync for 5 s, the chain lost 88,893 requests,
although reads need no disk and a booking needs one sync.

## Steps

Simulated at 45,000 requests/s, seed 1. Each row includes those above it. The rest of the chain changed between rows.

| change | lost requests | lost bookings | elections |
|---|---|---|---|
| None | 88,893 | 1,820 | 5 |
| Slow ReadIndex rounds are repeated between the query loops; timeouts allow for the replica's own sync time | 1,880 | 1,880 | 5 |
| A follower syncs once for all queued appends | 1,915 | 1,915 | 5 |
| Probes share that sync too | 1,927 | 1,927 | 0 |
| Bookings that would commit late are shed; the leader sends before it syncs | 1,469 | 1,469 | 2 |
| Bookings are held before the append, and travel as one request | 0 | 0 | 0 |

Two guesses about the elections were wrong: rare heartbeats, and the followers' backlog. A message trace showed a
follower without a leader probing on every tick, and each probe costing the leader a sync. Sending before the sync was
not enough either, because a heartbeat carried part of the batch ahead and the follower then needed two syncs.

With 300 ms added to every link, a leader that returned its work after 325 ms without a quorum cost 1,145 requests. One
that keeps it costs 87. With `failover`, callers find a real successor themselves: a leader cut off from its followers
lost 0 requests either way, and 1 against 2 with a rider timeout of 100 ms.

Keeping it for 53 ticks broke the bound on refusals when the quorum was really gone: callers went on confirming that
leader, and then held their calls anew. It is now 36 ticks (28 lost 10,598 requests at 400 ms of latency), and a leader with an overdue round confirms nothing.

Leader leases would save a read its round trip. They were not built: they trust clocks, and forbid the election that
now begins as soon as a connection closes.

With 700 ms on every link the change feed is older than the staleness bound, and 1,782 reads still failed late.

The estimate could also stick. In 36 or more of 100,000 transfer seeds, callers with a timeout below the rider's were shed for
good, because nothing committed and so nothing renewed it. Each refusal now starts an empty commit.
