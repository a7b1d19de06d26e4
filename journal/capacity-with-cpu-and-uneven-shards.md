# An advertised capacity that did not recover

A node now reads its own quota; see [capacity-under-a-quota.md](capacity-under-a-quota.md).

Found by model testers, in two ways.

| symptom | cause | fix |
|---|---|---|
| A gateway with a `capacity` and too little CPU advertised 50,000 while it answered half of 35,000 | Only the workers' busy time counted, and the event loop's sheds bypassed the answered share | A node reports the lesser of its two capacities, and a gateway its answered rate |
| 72% of it did not recover from a cache restart if one shard had most of the bookings | The refill model pooled the spare capacity of all shards | Each shard is modelled as the busiest. The goal now applies to reads alone, as the verdict does |

`AdvertisedCapacityTest` had 15,273 advertised against 6,618 answered, and now has 5,219. `RefillBoundTest` covers the uneven shards.

A first version took the least capacity of any shard, CPU included. A model tester showed that a nearly idle shard, whose CPU goes to polls and pings, then cut the figure
13-fold. CPU now counts only while a loop is over half busy; `isNotLoweredByTheFixedCpuCostOfAQuietShard` shows it.

A CPU quota that has not throttled a node yet cannot be measured, and no control may read the configuration. So below the quota the capacity can still be too high.

Cost: a lower figure where shards differ, and 8 more bytes in a load report.

## Uneven nodes and sampling error

| symptom | cause | fix | test |
|---|---|---|---|
| With one of two gateways slowed, 2,646 were advertised where 1,333 saturate it | A tier's nodes were pooled | The busiest node counts: 1,323 | `CpuShortageTest.advertisedCapacityIsThatOfTheBusiestNodeOfATier` |
| 80% of a small chain's figure did not recover | One survey measures a small store within about 4%, and the refill bound doubles that | The store counts at most as its mean over 16 surveys. The highest figure of eight seeds fell from 2,812 to 2,646 | `AdvertisedCapacityTest.eightyPercentOfItRecoversDespiteTheSamplingErrorOfASmallChain` |

Cost: a lower figure where booking nodes differ, although gateways would move calls between them. A single reading of `/v1/capacity` has no mean to use.

Two chains that differ only in a quota which neither has reached give their controls the same inputs, so no estimate can be right for both. A probe would have to
use up the quota, and the stall that follows makes refusals late.

## A throttled gateway's overload

A survey in which the stalled gateway did not report set the unsaturated capacity to 0. The next reading replaced it and capped all later ones: 796 while 5,700 were answered.
Such a survey no longer sets it.

The readings were also thought too high, against the goodput of the requests that began in one second. That swings between about 600 and 7,500 with the waves of retries, while the gateway answers
a steady load of about 5,500 in full. `isAtMostTheAnsweredRateOfAGatewayWithSpareWorkersAndNoSpareCpu` now offers the highest reading of eight seeds, divided by 1.1, as such a load. A queue of 100 ms
damped the waves and lost 9% less there, but 5% more on 40 other overloads, and was not kept.
The earlier check of one second remains as an expected failure, `isNearTheAnsweredRateOfOneSecondOfAThrottledGateway`: its first seed reads 4,781 while 3,923 are answered.

`eightyPercentOfItIsServedByAGatewayWhoseQuotaWasUnused` is the expected failure for a quota that has not throttled.

The tester's case of uneven shards now keeps 100% goodput 60 s after the cache's restart, on real processes.
