# The advertised capacity was too high for a restart of the booking tier

**Found by** the model that built the refill bound, which noted it as a limit, and reproduced by a model tester.

**How it showed.** With a TTL of 10 minutes and a store of 1,200 queries/s, the booking and cache tiers restart for 1 s at 80% of the
advertised capacity. Eight of twelve simulated runs did not recover within 60 s: seeds 1 to 8 at scale 0.1, and 1 to 4 at scale 0.3.

**Cause.** The model fills the most popular keys first. A restarted booking node has lost its counts, so some of its fills go to rare keys.
The margin of 12% was taken off the rate, but the recovery time hardly depends on the rate: 13% less load recovers 8% sooner.

**Fix.** For empty near caches, `RefillBound` counts only 90% of the window's fills.

| share of the fills | runs that miss 60 s, at scale 0.1 | at scale 0.3 |
|---|--:|--:|
| 100% | 5 of 8 | 3 of 4 |
| 90% | 3 of 8 | 0 of 4 |

**Still open.** At scale 0.1 the estimate varies by about 20% between seeds, and one-second windows of 2,000 requests are noisy.
A share of 85% lowered the capacity by a quarter, so that all of it recovered at scale 0.5, and was not kept.

**Test.** `AdvertisedCapacityTest.eightyPercentOfItRecoversFromEmptyCachesAndAllOfItDoesNot` now restarts the tiers too. Its upper bound, that the whole
capacity does not recover, moved from the flush to the restart, which is now the case that sets the capacity. An expected failure beside it shows what is open.

**Cost.** Where the refill sets it, the advertised capacity is 17% lower. No request is handled differently.
