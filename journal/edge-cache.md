# The edge cache

## Problem

All reads of a key go to one booking node and its seven neighbours. With 45% of the reads on one key and 32 booking nodes, those eight saturated while the tier was 64% busy.
The former `near_cache.gateway_share` could help, but took its entries from the near cache, which [quadrupled the loss](near-cache.md) of `cold-cache`. It also ran a whole `LookAsideCache`,
with a future for every hit.

## Design

`EdgeCache` has its own budget, and reuses the table and change feed of every other cache. A hit is a counter update, a table lookup and a copy of the seat map.

| choice | why |
|---|---|
| Hits come after the gateway's workers | A gateway's `capacity` stands for its work on every request. Skipping it would be a gain of the model, not of the design |
| An entry expires with its original | The store's load stays that of controls off: 77.9% and 78.0% on real processes |
| An expired entry answers, and is refreshed at the lowest priority | No rider then waits behind a full booking tier for a key that the gateway has |
| An entry over 60% of `max_staleness` is only the fallback | The gateway's feed may lag where a booking node's does not |
| Gateways never poll the store | They can forward a read, so the polls would only add connections |
| A read joins a call only with about the same deadline, and an original never joins a retry | Otherwise one rider's timeout of 1 ms, or lack of retry credit, would fail the others |
| A fiftieth of the tier if that tier evicts | It drops the keys whose reads it no longer sees, so the edge cache adds to its capacity. With a fortieth, the store was 1.1 points less busy, and two are allowed. A tenth was not run |

## What failed

The first sketch was sized for only the cached keys. With 76 entries, collisions made keys take turns in the cache, and a booking node has no count for a key that the gateway has just dropped. So a fault at 3 s lost 2,027
requests and one at 150 s 1,723, and a small chain's advertised capacity fell from 2,399 to 1,508. A sketch for four times the entries gave 1,728, 1,693 and 2,096. A key now also needs 1.5 times its victim's count.

## Results

Simulated, with the first sketch, before any of it was tuned. The baseline of the first two rows is 0.4.0's controls, so they include the [new limiter](amplification-debt-limit.md). The others are `on`.

| incident | without | with |
|---|--:|--:|
| Published seeds 8100000 to 8100079: lost requests (bookings) per incident | 8,768 (205) | 7,683 (197) |
| The same: late failures per incident, and incidents that break `shed_latency` | 16,502 and 12 | 13,049 and 9 |
| 45% of the reads on one key, scale 0.2, worst of three seeds | 26,473 | 0 |
| `cold-cache`, scale 0.1 | 996 | 865 |
| `store-slowdown-eviction`, scale 0.1 | 1,711 | 1,671 |
| `cold-start`, scale 0.1 | 11,425 | 13,520 |
| A bot triples the load on one train, and the gateways' workers are full: lost (bookings), late failures | 298,836 (70), 1 | 298,824 (63), 10 |

The 95% interval of the first change is -2,418 to -158, and five incidents hold almost all of it. In one real run at 1,800 requests/s, which was invalid because its host was busy, the median latency fell from 4.5 to 2.8 ms.

## Why it is not part of `on`

- After a restart of every gateway, booking node and cache node, one seed of a small chain did not recover at 80% of its advertised capacity.
- The final sketch and admission ratio have not been run on the published incidents or on all simulation tests. With the first sketch, three tests had one refusal of 51 to 57 ms.
- About ten tests rely on a gateway that forwards every read, or on a flush that leaves the gateways out, and need new scenarios.

## Left

- `cold-start` loses 18% more, probably because booking nodes see an edge key about once per gateway and TTL, and so rank its fill too low after a flush. A gateway could pass its own rank with the read. That was not tried.
- The bot's incident is bound by the gateways' workers, which no cache relieves.
- The least possible loss of a run with this control assumes that a gateway may hold any key that was cached. It is much looser for outages of the booking tier. A bound from the number of distinct keys
  would be zero for the default chain, whose four gateways can hold 67,200.
