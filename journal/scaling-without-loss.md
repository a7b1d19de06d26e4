# Scaling and draining without loss

## Problem

Doubling or halving a tier, or draining each node in turn, was to lose nothing with controls on. Three things can lose requests: traffic
that reaches a node before it listens or after it stops, a new process that is still compiling, and keys that move to an empty cache node.
The last is the largest. With controls off, going from 16 to 32 cache nodes, or to 8, or draining them in turn collapses the default chain,
while the same changes of the gateways or booking nodes lose nothing (simulated at scale 0.2).

## Warming a cache node

| option | verdict |
|---|---|
| On a miss, the new node asks the old one (mcrouter's cold warm-up) | A second hop on the read path, and the old node must stay until the last rare key was asked for. Not built |
| Booking nodes push their near caches (`CacheHandoff`) | Exists, but they hold a quarter of the entries |
| Copy everything once, then move the keys | Entries that are refilled at the old node during a slow start would be loaded twice. Not built |
| **Each version also names the next step's ranges, and the old node copies those entries** | Chosen. At most 0.5 s of refills is loaded twice |

The copy reuses the fill of a booking node, with a token of the receiver's clock, so it needed no new argument for freshness. Each batch
of 256 waits for the next token, which is the flow control. The old node drops moved entries 200 ms after the step.

The first plan had the runner wait until each node reported its copy complete. A paused node would then have stopped every change, and
several hosts would have needed an agreement per step. Steps are now timed. A copy that is late costs a miss, which `refill-pacing` already bounds.

## One rule for the pace

No node gains more than an eighth of its final share in a step of 0.5 s. That gives a new node a slow start of 4 s, halves a tier in 2 s,
and drains one of eight nodes in a single step. Overlapping changes only replace the target, so a rolling drain needs no queue.

## What each part gains

Simulated at scale 0.2 with controls on, one seed. Each row removes a part from the finished code. The runs with a TTL of 1 h were too
short for a verdict, so they give only counts.

| | store queries/s at the peak, 16 to 32 cache nodes | lost with a TTL of 1 h and a store of 400 queries/s: 16 to 32 | 16 to 8 | store queries/s at the peak, 3 to 4 booking nodes of 0.13 cores |
|---|--:|--:|--:|--:|
| No change of the tier | About 930 | | | |
| **Both** | 941 | 0 | 0 | 926 |
| No copy | 1,279 | 2,195 | 2,534 | 926 |
| No slow start | 936 | 0 | 0 | 1,272 |
| Neither | 1,267 | 2,696 | 2,884 | 1,272 |

The guess was that the default chain would lose requests without the copy. It does not: the near caches and `deferred-expiry` absorb the
misses. The copy matters where the store is small for its key set. The slow start saved no request in any run in which the copy worked.
It saves 12 to 19% of the loss without the copy. It also removed a peak of store load when a booking node with little CPU was added, probably because
a compiling node passes its keys to siblings, which load them again; that was not traced.

Seven other chains lost nothing and kept every promise through a doubling of all three tiers, a halving, and a drain of four nodes of each:
gateways 78% and booking nodes 67% busy after the halving, no change feed, an evicting cache, aligned placement, uncooperative riders on HTTP/1.1, a timeout of 150 ms
without retries, and 30% bookings. Doubling the cache tier during a kill of four cache nodes, a threefold surge or a slow store also lost nothing. During a
flush of all caches it lost 21,726 requests, against 21,223 without the change.

## The near cache's quota

A near cache may hold a quarter of the entries that the cache nodes report for its range, and keeps the highest report. During a move both
nodes report the copied entries, so the quota would have risen with every step. It is now carried over in proportion to the node's share of the
hashes, and reports are ignored for 1 s after a change of the cache tier. In one run on three hosts the near caches still ended 12% above the quarter
after overlapping drains. The first guess was a report that reached a booking node before the new version, since 12% is one step of a slow start.
So cache nodes hid their counts during a copy (the commit "Let hosts join at new addresses, keep resizes across restarts, and autoscale on several hosts"). A run then ended 30% above, and so did a simulation,
which has no such delay. The cause was that a full near cache never shrank. A node that took over a sibling's keys filled its larger quota mostly with its own keys, and kept those when the sibling returned.
It now removes its least read keys down to the quota at each change. Both the run and the simulation end at 4,205 entries for a quota of 4,200, where they had 5,471 and 5,475.

## Stopping a gateway

The generators follow the membership, but k6 or curl do not, and a kill then leaves their bookings with an unknown outcome. Closing the listener and sending
GOAWAY is the usual answer. It would have touched the admission of connections and both HTTP versions. Instead a gateway that has left fails its health
check, and 0.5 s later refuses each new request with a 503, which already means "not executed". One rider timeout later nothing is in flight.

## The autoscaler

It follows Kubernetes' rule, since the point is to show what a common tool does. The first version averaged the nodes that had two samples and
multiplied by the serving count. In the round after a scale-out that was the old nodes' load times the new count, and it went from 6 to 9 nodes
where 6 were right. It now sums the work of all nodes.

An autoscaler of the booking tier did not end a collapse that had begun with controls off: at 24 nodes, six times the original tier, goodput was
still 0, and the store got ten times its usual queries. So the rescue scenario adds nodes before the overload, and its start delay decides the verdict.

A `scale` action on a tier with an autoscaler is refused. Hosts decide without a leader, and could see the two in different orders.

## The checker

The event log records when each node is present. A drain is no excuse for anything. Absent nodes had to leave the set of paths: otherwise a delay of every running
booking node would count as avoidable through one that does not exist. The first version inferred spares from their position after the store,
which 24 tests of the checker disproved by listing their nodes in another order. The header now says so.
