The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# A reduction changed the hit ratio of a cache that evicts

Found by a model tester. A scenario whose store is 73% busy became 121% busy on three cores, and `sweep` named too low a safe load.

**Cause.** Only the TTL was adjusted, which does nothing if misses come from eviction, and the result was not checked.

**Fix.** If the TTL does not bring the miss ratio within 1% of the original's, `Reduction` also converts `cache.max_entries`. If that fails too,
`sweep` keeps the full scale.

`run` still used the nearest TTL then, and nothing checked the rounding of `inventory.trains`. On two cores, `no-change-feed` had 20% more misses, 24 trains had 31% fewer keys
per request, and a variant with `train_skew: 1.2` had 27% more misses. Sizing now takes another factor if one keeps both figures, or else the full scale. If that would
exhaust the machine, it exits 2 and names the key. A sweep over the trains or their skew keeps the full scale.

**Tests.** `MachineSizingTest.keepsTheHitRatioIfMissesComeFromEviction`, `refusesAKeyWhoseEffectTheReductionWouldChange`, `keepsTheKeysPerRequestOfFewTrains`, `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint`.

**Cost.** Up to 26 more predictions before a run; not timed. `no-change-feed` exits 2 on two to four cores, and runs at full scale on eight. No other shipped scenario
changes its size on 1, 2, 3, 4, 8 or 16 cores.

## A ramp

A model tester found that the TTL was fitted at the trigger's start, which for a rate profile is the foot of its ramp. From 500 requests/s that gave 42 s for 30 s, so at the peak
the store was 66% busy instead of 81%, and a chain that collapses passed.

**Fix.** The TTL is fitted at the profile's peak. The store's utilization must also match at the trigger's rate and halfway to the peak, or the reduction is not used.

**Test.** `MachineSizingTest.keepsTheStoresLoadAtThePeakOfARamp`.

**Cost.** At the foot of a ramp a reduced store is up to 3 points busier than the full one.

A surge from a low rate had the same error, found by reading. The utilization must now also match in the largest surge (`usesNoReductionThatLowersTheStoresLoadInASurge`).
No shipped scenario with a profile, surge or release changes its size on 2, 4 or 8 cores.
