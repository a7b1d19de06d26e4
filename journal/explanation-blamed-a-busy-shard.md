# The explanation blamed a shard that was not the limit

A model tester's run at 1,650,000 requests/s lost 9% at its gateways. The explanation named `store-0`, with "9.2 times its capacity: 89.0% retries", although the store got at most 1.44 attempts per first attempt.

**Cause.** Every saturated tier was a bottleneck, and the busiest came first. But the controls keep a shard that refills caches fully busy on purpose. Its demand was then multiplied by the riders' resends, which the gateways had refused.

**Fix.** Beside another saturated tier, a shard that answers in time is named only if the queries that the store does not serve are at least a quarter of the lost requests.

The record of that run was not kept, and its simulation names a gateway, by a tie at 100%. A small chain shows the same mistake: two gateways for 3,000 of 4,000 requests/s, and a store that is 96% to 100% busy. In 8 of 8 runs
the store added `retries` to the causes, and in one `lost_fills`. Now all 8 name only the load. The shard came first in none of them, so that part of the fix is shown by reasoning alone.

**Cost.** A store that causes under a quarter of the loss goes unnamed until the other tier is repaired.

**Test.** `BottleneckTest`.
