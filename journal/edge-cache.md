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

## Making it part of `on`

Three things stood in the way, and two more appeared afterwards. All figures are simulated.

### Ranking the fills after a flush

Booking nodes see a key of the edge caches about once per gateway and TTL, so they loaded the most popular keys last. A forwarded read now carries its key's reads, divided by all reads that the gateway
forwarded. A booking node multiplies that by its own total and by the inverse of its hash share, which gives a count on its own scale. No rate, clock or gateway count is needed.

| `cold-start`, scale 0.1, seed 1 | lost requests |
|---|--:|
| Without the edge cache | 11,538 |
| With it, no share passed (an earlier commit, where the first row was 11,425) | 13,520 |
| **With the share** | 11,614 |

The share ranks only that load. Two alternatives were rejected without a run, since both put the edge's keys into the near caches as well, which wastes 16,800 of their 42,000 entries: raising the booking
node's stored count, and reporting each key's hits at its next refresh. Keys with under 1/32 of an entry's even share are not reported, since their counts may be collisions. Together they have under 3% of the reads.

### The advertised capacity

The seed that did not recover had nothing to do with the edge cache; see [the margin of a small chain](advertised-capacity.md#the-margin-of-a-small-chain).

### The least possible loss

It assumed that a gateway may hold any key, and so gave 16 for a pause of the booking tier that costs 2,000 without the control. A bound from the distinct keys of an outage is zero, because it lets the
cache foresee the arrivals. No control can, so in the mean the best content is the most probable keys, as many as all gateways hold together. Reads of other keys need a booking node, unless they can share the call of a read
within the last timeout. Four standard deviations are subtracted for a luckier choice of keys.

Counting the entries of all gateways made it zero from ten gateways on. Riders choose gateways without regard to the key, so only as many count as a request has attempts.

It stays loose in two ways. Those gateways could hold different keys, while ours hold the same. And every key of a hot train counts as held. Over 150 incidents its mean is 4,229, against 4,472 without the control.

### Retry credit

The bound on store attempts counts all requests, but a booking node earned credit only for those that it saw. After a change of leader it then denied retries that the promise allows. A model tester found it.

| a leader loses its CPU; 30 seeds | seeds that lose 50 bookings or more |
|---|--:|
| Without the edge cache | 0 |
| With it | 8 |
| With it, and a retry budget of 7% in place of 5% (the first guess) | 7 |
| **With it, and the count of the gateway's own answers in each forwarded read** | 0 |

Those answers are dated 50 ms before the read that reports them, and older ones are dropped. So no window gets the credit of a request that began before it.

### A failing booking node

A gateway makes a third of the calls, so it needs three times as long to learn that a node fails. With slow links, 6 of 20 seeds lost a request whose four attempts all went to that node through different gateways,
and none did without the edge cache. A rider's retry now always leaves a home that has failed recently. None of 40 seeds loses a request.

### Results

Stored incidents that nothing was tuned on, with and without the control at one commit, before the repair of the retry credit. Intervals are two standard errors of the paired difference.

| per incident | 150 incidents from seed 8100400 | 80 from 8100550, uncooperative riders |
|---|--:|--:|
| Lost requests | 8,566 → 7,654 (± 777) | 6,032 → 4,520 (± 1,580) |
| Above the bound of the run without it | 4,095 → 3,183 | 3,950 → 2,437 |
| Lost bookings | 104 → 96 (± 11) | 67 → 60 (± 12) |
| Late failures | 4,438 → 3,935 (± 872) | 14,957 → 11,509 (± 5,071) |
| Incidents that break `shed_latency` | 23 → 20 | 18 → 15 |
| Incidents better, worse | 31, 4 | 20, 6 |

Five incidents hold most of each gain. The worst regressions were 1,426 of 572,277 requests, and 9,854 of 12,967 (seed 8100564, uncooperative).

On 100 further incidents from seed 8100630, with every repair above, the loss fell from 1,915 to 1,050 (± 1,597), nearly all of it in one incident. Lost bookings were 18.8 and 19.1, and 10 and 13 incidents broke
`shed_latency`. Those three more break it about as often without the control, on six other seeds each.

With 45% of the reads on one key for 8 s and 32 booking nodes, three seeds at scale 0.2 lose 0 requests, against 15,640 to 15,965 of about 226,000. On real processes at scale 0.05, one run lost 21 of 56,042, against 3,935.
Those 21 were lost 10 s after the surge. That run's host stalled for up to 85 ms, and it broke `shed_latency`.

## Left

- The bot's incident is bound by the gateways' workers, which no cache relieves. Two seeds keep every promise, and lose 4% more than the least possible. One of them loses 78 bookings.
- Each gateway refreshes an expired entry by itself, so ten gateways send ten refreshes for one query. The feed could carry the new expiry instead.
- The event loops of a gateway divide its budget, and all hold the same keys. One shared table would hold several times as many.
