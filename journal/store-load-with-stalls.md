# Controls on loaded the store more on machines with steal time

## Problem

Compared runs must load the store alike before the trigger, within two points. On 24 virtual machines, `national-release` had the store 79% busy with controls on and 70% with them off.
The hit ratios were 93.1% and 94.5%. One machine never showed it, and [four clusters](national-release-on-real-machines.md) left it untraced.

## Cause

The simulation has half of that topology at 13,500 requests/s, with a round trip of 3 ms. A third of one tier's nodes are paused for 10 to 120 ms at a time, 30% of the time. Figures are means of 17 s, of one seed.

| paused nodes | store busy, controls on | hit ratio |
|---|--:|--:|
| None | 75.8% | 94.0% |
| Gateways | 76.0% | 94.0% |
| Booking nodes | 80.8% | 93.5% |
| Cache nodes | 85.6% | 93.2% |
| Cache nodes, with controls off | 77.4% | 93.9% |

A booking node took a cache node for slow once a lookup was 30 ms old, and then sent each further lookup to the store too, at the lowest priority. Those queries fill whatever capacity the store has left, and each counts as a miss.
A booking node that was paused itself found its own lookups old, and did the same.

The samples of a pair on 24 machines confirm it. With controls on, the store got 110,000 queries/s, although the cache nodes missed only 83,000 times and 2,600 seats were sold. With controls off it got 93,500, for 89,700 misses.

The guesses were late feed relays, ageing of the preload, and edge caches that hide reads from the cache tier's LRU. None is needed to explain it: a feed may lag by 1.9 s, ageing is the same for both control sets, and these caches never evict.

## Fix

The query is a hedge, so it now waits for the hedge delay of the gateways, a fifth of the rider's timeout. The time for which an earlier lookup on that node has already waited counts toward it. So in an outage only the first 200 ms change.

| paused nodes | before | after | controls off |
|---|--:|--:|--:|
| Cache nodes | 85.6% | 75.6% | 77.4% |
| Booking nodes | 80.8% | 76.3% | |
| Both, for up to 300 ms and 55% of the time | 93.5% | 83.0% | Collapsed |

| option, not built | why not |
|---|---|
| A budget for these queries | One that keeps the store within two points is of no use in an outage |
| A hedge once the node has been over 30 ms late for 200 ms | A loaded machine stays that late for minutes |

## Cost

A read that a local copy or the store could answer waits for a stalled cache node for up to 170 ms longer. The first 120 stored incidents of up to 8,000 requests/s with a pause, delay, partition, packet fault or CPU limit on a cache node
lost 202 requests each, against 233 before (95% interval of the change: -98 to +3). The worst increase was 72 requests. `shed_latency` broke in 14 both times.

## What remains

A stalled *store* now makes the difference negative. Its leader then has a backlog, and `deferred-expiry` serves expired entries without a refresh, as it does in any overload.
With 10% of such pauses, of 5 to 80 ms, on a third of all tiers, the store is 75.0% busy with controls on and 77.9% with them off. Before, the two errors partly cancelled, at 79.5%.

On 24 machines, the next pair had the store 67.7% busy with controls on, and 69% to 70% with them off. One leader's host lost 3.8 of 8 cores, and controls off collapsed there after 10 s, so that run was invalid.
The demand agreed: 95,900 queries/s arrived with controls on, and 94,000 in the healthy seconds with them off. But the store shed 7,400/s of the former, and served 88,400. By that count the difference is 4 points.

The commit "Try to repeat a skipped refresh once the source has room" tries it again every 100 ms, six times at most. That closes the gap in the simulation.

| pauses on a third of all tiers | controls off | on | on, with repeats |
|---|--:|--:|--:|
| 10% of the time | 77.9% | 75.0% | 76.8% |
| 20% | 78.4% | 73.5% | 76.9% |

On 60 of the incidents above it changed neither the lost requests (212 each) nor the bookings (5.0 and 5.1), but 76 were lost late instead of 73. It was reverted. No rider needs those queries, and they come just after each stall, when a leader sheds bookings.
It also needs one timer for each key in place of each read, and has not run on real processes or through the reference scenarios.

## Test

`SteadyStartTest.stallsLeaveTheStoreAsBusyWithControlsAsWithout`. It failed with 64.0% against 60.2%. `stallsOfTheStoreLeaveItAsBusyWithControlsAsWithout` is expected to fail.
