The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# Automatic sizing changed what a fault hits

Found by a model tester. A kill of one replica in each of three shards became a kill of two replicas of one shard on three cores, and the
run was degraded. The shipped `machine-loss` was changed in the same way.

**Cause.** Node and shard indexes were taken modulo the reduced count. Even a single target changed: one gateway of four became one of two.

**Fix.** No fault is rewritten. A tier keeps its node count if a fault or action of any variant names a member, and so does every tier
with random faults. A hot train must still exist, and keeps the tiers that have a capacity. If the result would exhaust the machine, `run`
exits 2 and names the key; `validate` prints that as a warning.

**Tests.** `ShrunkScenarioTest` simulates a scenario and its reduction for seven faults, and compares verdict and loss.
`MachineSizingTest.keepsEachFaultsTargetsAndTheirShareOfTheTier` covers shipped scenarios.

**Cost.** `cache-restart` has at least 23 processes instead of 11. Scenarios that name one of five shards need at least four cores.
