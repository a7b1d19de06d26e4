# A gateway's change feed stopped for good

**Found by** a model tester, on real processes. A gateway was cut off for 20 s while the two relays restarted in turn. A minute later its edge hit ratio was 27% (100% before) and goodput 68%,
at 7% of the advertised capacity. Selling over 65,536 seats of a shard during the partition did the same with no restart.

**Cause.** A relay leaves out a shard that it cannot continue, so that one restarted relay does not void the entries of all its subscribers. The design assumed that the subscriber would then reach
the store, which answers with a gap. A gateway may not poll the store, so it repeated the same poll forever. A gateway that rejoined a cell with an old version, and a cache node that was cut off from
the store, had the same defect.

| option | verdict |
|---|---|
| A relay answers with a gap | No. The first restarted relay would void every subscriber's entries, although three others could continue them |
| Gateways poll the store | No. It adds connections from every gateway to every replica, and leaves the cache node's case |
| Relays retain more | It moves the limit. A restarted relay often keeps only the 256 sales that another relay gave it, but 16,384 would fail after a longer partition |
| **The subscriber asks for the latest sales once a whole round of its sources has left the shard out** | Chosen. One rule for every tier, and no new message |

The round is counted in replies and not in time. A timer would have expired during the partition itself, and the node would have taken a gap that the first relay could have avoided.
For a node that may poll the store, the round includes one of its time slots.

**Cost.** None while any source can continue the feed. Otherwise the node loses its entries of that shard, which could not be proven fresh anyway.

**Tests.** `FeedRelayTest.gatewayCatchesUpWhenNoRelayRetainsItsVersion`: the booking tier's utilization was 0.34 before the fault, and 0.43 after it without the fix and 0.35 with it.
`ChangeFeedsTest` now takes such gaps at random, and checks that no proof covers a sale that was skipped.
