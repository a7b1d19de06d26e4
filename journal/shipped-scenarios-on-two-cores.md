The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# Shipped scenarios did not fit two cores

Found by a model tester, after sizing stopped rewriting faults. The default `benchmark` was refused on two cores, for `leader-failover` and `machine-loss`.

**Cause.** A scenario that names one of five shards keeps all five, each with at least 200 queries/s. That is scale 0.2, and four cores.

**Tried.** Five shards at scale 0.06. Simulated, `leader-failover` with controls off was invalid for seeds 1 to 3, and lost up to 142,202 requests where the
full scenario loses none. With one shard it recovered and lost none.

**Fix.** `SmallForms` has a one-shard form of those two and of `cache-flush`, for an unchanged scenario that would otherwise be refused.
The fault hits the only shard, so counts do not scale, and the output says so. A user's scenario is never rewritten, since nobody has compared its verdicts.

**Not fixed.** `gateway-cpu` and `store-cpu` are about a CPU limit at their own load, which sizing-ignored-cpu-limits.md shows cannot be scaled.
On another topology `random-faults` draws another schedule. Five files in `incidents/` and `varied/` name a shard or a train, and have no form.

**Tests.** `MachineSizingTest` has `leader-failover` on two cores again, and `everyReferenceScenarioRunsOnTwoCores`. `SmallFormsTest` compares the verdicts.

**Invalid runs.** A model tester's `cache-flush` and `leader-failover` with controls on were `invalid` on two cores, for a host out of CPU. `cache-flush` was again, with a build on the same cores.
On two cores of their own both recovered and exited 0, once each. The cores were 78% and 79% busy at the median, and at most 88% and 96%, against a limit of 97% for 5 s.
So a fifth of the machine in other use is enough, and `invalid` is then the right verdict.
