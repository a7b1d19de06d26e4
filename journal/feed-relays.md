# Relaying the change feed

## Problem

Every cache polled every leader. In `thousand-nodes` that is about 1,950 polls/s for a shard that serves 1,000
queries/s, affordable only because polls were free. And caches cut off from the store lost their proof of freshness
within 2 s, although booking nodes still reached both: 80,112 lost requests with every entry intact.

## Design

A proof is a version and a time before which every sale is in that version. A relay answers a poll with the sales and
the *age* of its proof, and the subscriber subtracts that age from the time at which it *sent* the poll. No clocks are
compared, and a pause anywhere only makes the proof older. Proofs from several sources merge by taking the later one,
so a node can ask any relay at any time.

| choice | alternatives, which were reasoned about and not built |
|---|---|
| Two booking nodes and two cache nodes relay | Store followers are on the wrong side of a partition from the store. One tier alone is one fault |
| All four always poll | Relays that start on demand cannot tell a dead shard from a dead relay, so an election would start them all |
| A lagging node also polls the store, in a time slot of its own | Polling at the first sign of lag sends 973 polls to a leader that has just been elected |
| A restarted relay fetches the last 16,384 sales, and leaves out a shard that it cannot continue | Answering from its own version would be a gap, which voids every entry of every subscriber |
| Every control set has relays | Otherwise `poll_cost` would give compared runs different store loads |

## Result

Simulated at full scale, seed 1:

| | before | after |
|---|--:|--:|
| Polls/s for each shard, 43 nodes | 64 | 16 |
| The same, 1,000 nodes | about 1,950 | 16 |
| Lost with the cache tier cut off from the store for 10 s | 80,112 | 0 |

The last row is without a near cache. The cost is one more poll interval of age: up to 500 ms instead of 250, and 750
instead of 500 at 1,000 nodes.

## A wrong guess

The partition was expected to need booking nodes that bring a cache's stale entry up to date from their own feed. With
relays in both tiers the entry never becomes stale, so that code was not written.

## Losing one of twelve machines

With 1,000 processes on twelve hosts, pausing or cutting off one host's nodes lost nothing, but killing them lost 5,916
requests. The feed was not the cause. Each booking node that took over keys opened 122 connections to their cache nodes,
stalled, and had its own keys moved to the others, which then connected to all 973. Each loop was busy for most of 1.5 s.

Connections outside a node's own range now open at 40 a second, and until then such a key is loaded from the store. The
same kill lost 705, and that of another host 521.

These runs also showed a store at 1.7% utilization. With `--generator-hosts`, a host without generators began its drain at the
end of the trigger, which made its replicas 50 times faster. The 5,916 was measured with that help, and the later figures
without it.
