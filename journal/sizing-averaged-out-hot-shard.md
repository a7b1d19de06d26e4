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
