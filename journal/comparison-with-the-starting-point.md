# The redesign against its starting point

The starting point is 3116bd8: the old controls, with CPU limits, independent riders and the wider `search`. The CPU model was
recalibrated afterwards, so the old build here is the controls and services of 3116bd8 with the runtime, testbed and checker of c743c10a.
Its riders do not yet mark late retries. The new build is 0f72182b. 0.2.0 cannot run these incidents, and was not compared.

## 2,002 new incidents

`search --vary all --scale 1 --seed 5000000`, per incident. The seeds ran twice on the new controls, before and after one fix that a
shipped scenario's test had called for; the first run gave 3,566 and 67.6.

| | old `on` | `industry` | `on` | goal |
|---|--:|--:|--:|---|
| Avoidable requests | 17,685 (11,160 to 25,253) | 4,081 | 3,565 | Half of each: met, and missed |
| Avoidable bookings | 187.7 (111.2 to 281.9) | 79.2 | 67.9 | The same |
| Slow losses | 16,969 | 3,879 | 3,511 | Half: met |
| Collapsed, degraded, invalid | 15, 10, 19 | 2, 8, 9 | 2, 5, 4 | |
| Broke a promise; with a single fault | 351; 46 | 398; 50 | 348; 51 | 5; 0: missed |
| Lost over 1.1 times `off` plus 50 | | | 60 | 5: missed |

The gain is in the collapses. With each incident capped at 3,000 the sum fell by only 12% (first run). `industry` gained nearly as much, because it
shares the backoff of pings and searches (client-stack.md), the near cache and the store.

On the tuning seeds, 2% of incidents without CPU limits broke `shed_latency`, and 12% of all. A process that is throttled for 57 ms
at a time cannot refuse within 50 ms, and `cpu_limit` has no exemption. Others are riders' attempts at a slow gateway, which no server sees in time.

## At the release

The same search on 2,016 seeds from 8100000. Here the old build is 3116bd8 itself, with its own CPU model and checker, so its CPU limits differ.

| | 3116bd8 | `industry` at 7472a239 | `on` at 7472a239 | goal |
|---|--:|--:|--:|---|
| Avoidable requests | 27,441 (18,096 to 37,612) | 5,497 | 3,183 | Half of each: met, and missed at 0.58 |
| Avoidable bookings | 619.4 | 102.8 | 59.9 | The same |
| Slow losses | 26,276 | 4,872 | 2,134 | Half: met |
| Collapsed, degraded, invalid | 37, 22, 70 | 0, 8, 15 | 0, 5, 6 | |
| Broke a promise; with a single fault | 352 | 319; 28 | 279; 28 | 5; 0: missed |
| Lost over 1.1 times `off` plus 50; with a single fault | | | 46; 6 | 5; 0: missed |

The seeds also ran at 946e05a, with 3,197 and 59.7. One of them was then examined, and no change came of it.

## Shipped scenarios

Seed 1, 29 scenarios: none loses over 10% more plus 50. `gateway-cpu` went from a collapse to 294,141 lost, `store-cpu` from 18,600 to
13,719, and `cold-start` from 86,094 to 89,661. The worst ratio of store attempts rose by up to 0.03 (`cold-start`; `bookings-overload`
1.00 to 1.02). Simulated rescues of `cache-restart`, `cold-cache` and `surge` take as long as before, within 0.1 s.

`outage-within-timeout` still loses 7,351 bookings and no read. Their last retry meets a store queue of up to 1.1 s, filled by younger
bookings that could have waited. Letting them overtake [failed](late-refusals-behind-queues.md#attempts-that-failed).

## The last fix

Bookings admitted just after a slowdown timed out in the small `bookings-overload`: one worker, a mean from 16 samples, and a queue of 85% of the
remaining time. The limit now leaves four standard errors of the predicted wait, up to 35%. Of 12 seeds, 1 still has a timeout, against 3
before and none at the starting point.

## Size

The library, the services outside the store's replication, and the assembly had 15,053 lines and 243 numeric constants in 0.2.0. They have
about 14,750 and 190. The goal of 11,000 and 120 is missed: what was deleted made room for a generic client stack, cache invalidation, the
handoff and the event loop's queue.
