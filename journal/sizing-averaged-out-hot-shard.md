The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# A reduction averaged out a hot shard

Found by a model tester. With `train_skew: 1.25` and one day, the busiest of five shards is 89% busy and collapses. On three cores `run` used two shards,
the busiest 54% busy, and exited 0.

**Cause.** A reduction was checked only for its hit ratio and its trains. Fewer shards merge a hot one with cold ones.

`sweep` had a second gap, found by reading: it checked its reduction only at the scenario's own point. A TTL that restores the hit ratio there does
not do so where `cache.max_entries` is small.

**Fix.** `ScenarioShrinker.keepsUtilization` compares the predicted utilization of the store and of its busiest shard, to 5% or 3 points. Hot keys hit the cache, so
it also compares the busiest shard's share of all requests, to 15%, which is the load after a flush or in a release. It does the same for cache nodes with a `capacity`.
Sizing then takes another factor, the full scale, or exits 2. `sweep` makes the comparison on a grid of 5 by 5 points, and keeps the full scale if one differs.

**Tried.** One point and 10%. The default sweep failed the first, with 15.2% against 14.1% at 1,690 requests/s. `train_skew: 1.2` over 120 days failed the second, with 1.01 against 1.14 times the mean.

**Tests.** Three cases of `MachineSizingTest.refusesAKeyWhoseEffectTheReductionWouldChange`, and the `cache.max_entries` axis of `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint`.

**Cost.** Such a scenario needs `--simulate` on a small machine. A sweep makes 50 more predictions. No shipped scenario changes its size on 2, 4 or 8 cores, or in its default sweep.

The same tester suspected a surge's `skew`. It now keeps the node counts that a surge's `train` keeps. A booking node's share is not compared, since gateways bypass a busy one.

## Every phase and tier

A model tester found that hot spots were compared only without the faults, although the text above names a release. With `cache.capacity: 60000`, `train_skew: 1` and a release
of 60%, four cache nodes lost nothing where sixteen collapse. It was the sixth false pass, and each earlier fix had added one predicted figure.

**Fix.** `LoadComparison` replaces those figures with one comparison: each combination of surges and releases that occurs, at its lowest, middle and highest rate, for the store and each
of the cache and booking tiers that has a capacity, on average and at the busiest node. The phases and each key's reads and bookings come from `OfferedLoad` and `DemandSampler`, which
the load generator uses, and which moved to the `scenario` package for that. A cache node's tolerance fell from 15% to the store's 5% or 3 points.

**Tried.** That tolerance in both directions for booking nodes refused `varied/booking-bottleneck` on two and three cores: its busiest home node has 1.17 times the mean in full, and 1.40 reduced.
Gateways move calls away from such a node, so it may now become up to 25% busier, but not less busy. Simulating the original beside each reduced run was rejected without a trial: the tester's script
gives that simulation 8 GiB.

**Tests.** `MachineSizingTest.usesNoReductionThatAveragesOutAHotNodeOfAnyTierOrPhase` and the `faults` case of `refusesAKeyWhoseEffectTheReductionWouldChange`.
`ShrunkScenarioTest.acceptedReductionCopesWithTheLoadsThatItsOriginalCopesWith` simulates 12 seeded scenarios with random skews, surges, releases, ramps and capacities, with a margin of 15% of the load.

**Cost.** Up to three predictions of the store for each phase. It remains a comparison of steady states within a tolerance, so a chain near its tipping point can still differ.

## Slowdowns and booking capacities

A model tester found two regressions of that comparison.

- A `slowdown` multiplies the 3 points that were always accepted. With `cache.capacity: 1000000`, `train_skew: 1.2` and a factor of 20, four cache nodes lost nothing where sixteen collapse.
  Each tier's utilizations are now multiplied by its largest product of simultaneous slowdowns, in every phase. The cost is that such a scenario needs `--simulate` on a small machine.
  `usesNoReductionThatAveragesOutAHotNodeOfAnyTierOrPhase` has the cases.
- The default chain with a `booking.capacity` exited 2 on two to four cores, since two booking nodes have less imbalance than eight. The factor of 1.25 now applies in both directions.
  Of the tester's 60 random scenarios, three cores now refuse 3 instead of 15. The test is `reducesTheDefaultChainWithABookingCapacity`.

No shipped scenario changes its size on 2, 3, 4 or 8 cores.

**A TTL action.** The same tester found that the TTL of a `set` action is converted by the factor that was fitted to `cache.ttl`, and was not compared. With `train_skew: 1.2`, 5 s and then 30 s, the reduced chain
passed a slowdown that collapses the original. The utilizations are now also compared at each such TTL, without the faults. That scenario exits 2 on three cores, and its reduction for four
collapses in simulation. The test is `usesNoReductionThatChangesTheHitRatioAfterATtlAction`. The cost is that the default chain with a TTL set to 5 s no longer fits two cores.

## The booking node's tolerance

A model that reviewed the factor of 1.25, and a model tester, each found that it admits false passes. It assumed that gateways spread the load over all booking nodes.

- Only `admission` reports a backlog, so with `coalescing` or `near-cache` alone calls stay at a busy home node. With `train_skew: 1`, `booking.capacity: 50000` and a surge to 85% of it,
  `off-with-coalescing` collapsed on eight nodes (95,792 lost at scale 0.2) and `industry` lost 1,728. Both lost nothing on two nodes. `on`, `off` and `off-with-coalescing+admission` lost nothing on eight.
- Calls are spread only within a cell of eight nodes, and the last two cells [overlapped](round-robin-was-uneven.md). With controls off, four of 12 nodes got 1.5 times the mean. That chain collapsed at 82% of its capacity, and lost nothing on three nodes. The factor happened to refuse that reduction, but accepted one of 14 nodes, two of which get 1.75 times the mean.

**Fix.** Sizing and `sweep` know the control sets, also those of variants and actions. If one keeps calls at their home node, that node has the tolerance of every other: 5% or 3 points.
The load of round robin within cells is always compared with that tolerance. Dropping the factor for all sets would again refuse the default chain with a `booking.capacity`.

**Tests.** `MachineSizingTest.refusesAnotherLoadOfAHomeNodeThatGatewaysDoNotBypass` and `usesNoReductionThatMergesUnevenCellsOfBookingNodes`.

**Cost.** Those sets need `--simulate` or a larger machine if the booking tier has a capacity. `validate` sizes for `off` and `on`.

## Expiry against a later fault

The same tester suspected that a converted TTL moves a wave of expiry. With `train_skew: 1.1`, a TTL of 5 s became 8.6 s. After a `flush` at 2 s, a slowdown at 7 s cost the original 4,885 requests
and a fifth of it 172, where 977 were due. With the slowdown at 5 s the losses were 693 and 259.

**Fix.** If a fault ends one TTL or more after the start of another fault or an action, a reduction may change the TTL by only 5% and 1.5 s. The TTL cannot stay as it is, since the hit ratio would fall.

**Test.** The two cases with a slowdown at 32 s in `refusesAKeyWhoseEffectTheReductionWouldChange`.

**Cost.** Such a scenario needs a larger machine; no shipped one does on 2, 3, 4 or 8 cores. A shift within the tolerance, or against a rate profile, remains.

## A hot pool, and faults at an action's TTL

A model tester found two more false passes.

- A hot home node without a `capacity` fills its pool first. With twice the mean load and a 90 ms delay of the caches, `off-with-coalescing` collapsed on eight nodes and lost nothing on two.
  For sets that keep calls at home, the busiest node's load relative to the mean may now fall by only 15%. The test is `refusesToMergeThePoolOfAHotHomeNode`.
- The comparison at an action's TTL omitted the faults, so a sevenfold slowdown multiplied a difference that it accepted. It now has them, also across a sweep's map.
  The test is `comparesTheTtlOfAnActionUnderTheSlowdown`.

**The property.** `acceptedReductionCopesWithTheLoadsThatItsOriginalCopesWith` still passed when `LoadComparison` accepted every reduction: none of its 12 draws lay between the two chains' limits.
Eight further draws have a hot key in a cache tier that is half busy. With that planted bug the property now fails.

**Cost with `industry`.** `booking-bottleneck` then needs four cores, and `sold-out-train` and `hot-train-sellout` fit eight but not four. No other shipped scenario changes its size on 2, 3, 4 or 8 cores.

## Expiry and a spike of the profile

A model tester flushed the caches at 2 s, with a TTL of 5 s and a spike of the profile at 7 s. The full chain collapsed (122,769 lost), and its reduction for three cores lost nothing.

**Cause.** The converted TTL of 7.2 s moved the wave of expiry past the spike. `shiftsExpiry` knew only later faults. Without the flush, both chains recover with seed 1 and collapse with seed 2.

**Fix.** The ramps and spikes of the profile count like a later fault. The test is `refusesToMoveExpiryAwayFromASpikeOfTheProfile`.

**Cost.** A replay whose rate still changes one TTL after a fault or action may need a larger machine or `--simulate`.

## Expiry after a quiet start

A model tester showed that a reduction on three cores passed a spike one TTL after a quiet start, where the full chain lost 120,000 requests. `shiftsExpiry` knew only faults and actions as
the starts of a refill, and now takes those of the rate profile too. `MachineSizingTest.refusesToMoveTheExpiryOfAQuietStartAwayFromASpike` failed before. Such a scenario needs a larger machine or `--simulate`.
