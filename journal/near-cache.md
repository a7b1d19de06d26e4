# The near cache, eviction by frequency, and ranking loads

The gateways' share was replaced by the [edge cache](edge-cache.md).

## Problem

`cold-cache` lost about 90,000 requests under any controls, because each key costs one query to get back. A fluid
model gives the minimum: keys are loaded only when read, always the most popular first, by 4,550 queries/s and a 120 ms
queue. From empty caches it loses 83,600. With the top 42,000 keys surviving, a quarter of the tier, it loses 3,600.

Losses are simulated, at full scale, seed 1.

## Where the copies go

| share in the gateways | distinct keys | `cold-cache` | median latency | CPU per request |
|---|--:|--:|--:|--:|
| no near cache | 0 | 87,460 | | |
| **0** | 42,000 | 4,843 | 6.4 to 6.7 ms | 53 to 72 µs |
| 0.1 | 38,850 | 7,325 | | |
| 0.25 | 34,125 | 12,036 | | |
| 0.4 | 29,400 | 18,033 | 4.3 to 4.7 ms | 70 to 94 µs; 57 to 74 later in the run |
| 1 | 10,500 | 65,591 | | |

Latency and CPU are from three alternating runs on real processes and 32 cores, with the 4 ms poll schedule of that
commit. The first CPU figure for 0.4 covers the first 10 s and so more compilation; the second is the comparable one.
Both designs had 4.1 GiB resident. Gateway copies lower the median by a third and save no CPU, since every loop still wakes
for the remaining half of the reads. They nearly quadruple the loss, which is the figure that matters most. So the default
is booking nodes alone, and `near_cache.gateway_share` selects the rest.

## In front of a tier that evicts

A near cache hides the hottest keys from an LRU tier, and itself keeps keys that LRU would lose. Then it is more cache,
not a second copy, and the compared runs have different store loads. With 1,000 entries a node, at scale 0.3:

| design | store utilization before any fault |
|---|--:|
| Controls off | 77.6% |
| Near cache first, with a background read of each key once per period (commit d36e647) | 70.8% |
| **The tier first, and the near cache only when it cannot answer** | 77.3% |

The background reads were expected to be enough, and with 5,600 entries they were (80.5% against 81.5%).

## Eviction by frequency

With 5,600 entries a node and a 1 h TTL, without the near cache:

| | LRU | frequency |
|---|--:|--:|
| Hit ratio | 91.9% | 94.5% |
| `store-slowdown` | 14,718 | 9,184 |
| `surge` | 53,010 | 34,075 |

The table is not Caffeine, whose sketch cannot be given a steady state.

## Ranking loads

Counts used to stop at 127, which thousands of keys exceed in the steady state. They now have 16 bits. A rank is a key's
standing among recent *loads*, so the competing keys use the whole range of priorities.

| rank | promoted at random | `cold-start` | with counts lost too | flush, 10 min TTL, 1,200 queries/s |
|---|---|--:|--:|--:|
| Fixed logarithmic scale | 1 in 64 | 87,436 | 102,031 | 242,364 |
| Fixed logarithmic scale | 1 in 512 | 86,536 | 101,460 | 239,557 |
| Against recent loads | 1 in 64 | 86,690 | 100,395 | 235,300 |
| **Against recent loads** | **1 in 512** | 85,649 | 99,736 | 232,614 |

A `flush` removes entries and leaves the counts, as the minimum assumes. A restart loses both, and then the
first reads must be spent on learning which keys are popular.

## The gateways' share, measured again

Simulated lost requests, with the independent riders and the CPU model:

| share | 500 incidents of `search --vary all --scale 0.1 --seed 240000` | incidents better, worse | `cold-cache` |
|---|--:|--:|--:|
| **0** | 161,728 | | 4,777 |
| 0.1 | 153,183 | 14, 16 | 7,255 |
| 1 | 145,351 | 27, 22 | 65,606 |

Gateway copies help where the booking tier is the bottleneck, and hurt about as often where caches are lost. A lost cache is
the failure that the testbed exists for, so the default stays 0.

CPU per request was measured on nine real nodes at 22,500 requests/s, on eight cores of a busy host. It gave no ranking: 26,
45 and 49 µs with a share of 0, 48 µs with 0.1, and 37 and 49 µs with 1. The median latency was 2.6 to 2.9 ms in all.
