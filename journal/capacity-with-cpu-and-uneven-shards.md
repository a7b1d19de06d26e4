# An advertised capacity that did not recover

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
