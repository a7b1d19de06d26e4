# A reduction changed the hit ratio of a cache that evicts

Found by a model tester. A scenario whose store is 73% busy became 121% busy on three cores, and `sweep` named too low a safe load.

**Cause.** Only the TTL was adjusted, which does nothing if misses come from eviction, and the result was not checked.

**Fix.** If the TTL does not bring the miss ratio within 1% of the original's, `Reduction` also converts `cache.max_entries`. If that fails too,
`sweep` keeps the full scale. `run` then still uses the nearest TTL.

**Tests.** `MachineSizingTest.keepsTheHitRatioIfMissesComeFromEviction`, `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint`.

**Cost.** Up to 26 more predictions before a run; not timed.
