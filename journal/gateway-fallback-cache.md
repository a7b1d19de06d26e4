# A fallback cache in the gateways

## Problem

In searched incidents with a saturated booking tier, gateways had spare capacity and shed reads of keys that they had
answered milliseconds before. `near_cache.gateway_share` would help, but takes its entries from the booking nodes and
nearly quadruples the loss of `cold-cache`. A fallback starts empty, so it takes nothing.

## Options

Lost requests, simulated, by seed of `marisol search --vary all`:

| design | 7000259 | 7000682 | 7001161 | 7000551 |
|---|--:|--:|--:|--:|
| None | 36,327 | 29,579 | 66,732 | 18,275 |
| Entries last until they are 1.5 s old | 14,087 | 3,394 | 22,795 | 15,881 |
| The gateway follows the change feed from the first saturation on | 149 | 1,688 | 20,978 | 15,492 |
| **The same within the TTL and a smaller size, triggered by the share of calls that meet a backlog** | 783 | 1,627 | 22,121 | 15,151 |

The first trigger asked every node's backlog on every read, which does not scale to a large tier. By itself the cache
saves 208,000 of the 4.63 million requests that 2,004 incidents lost. In 7000551 the tier is 13 times slower, and passes too
few replies to fill it.

Seed 7001199 did not change at all, which exposed another bug. With a long timeout, staleness bounds a stage's queue, but
the stage reported its backlog against the timeout's limit, so a full queue read as an empty one. With that fixed the
seed loses 5,010 instead of 69,737.

## Cost

In 7000941 the cache moved the bottleneck after an outage to the gateways, and the loss rose from 1,210 to 8,218. With the
later resend budget it was 189 against 17. `steady` with a booking tier that is 96% busy fills the cache without a fault; at 90% it
does not. Gateways that have started to poll the feed do not stop.

A second copy before the first fault makes a comparison unfair, and busy real hosts triggered it too. So the cache is behind
`failover.gateway_cache`, off by default.

## Removal

The cache was deleted, with its saturation detector; commit 3116bd8 has it. The gateways' [near cache](near-cache.md) with a share
of 0.25 also loses nothing in this cache's test, and `failover.gateway_cache: true` now selects that.
