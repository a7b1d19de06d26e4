The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# Automatic sizing loosened the counts of `expect`

Found by a model tester. A scenario that loses 95,503 requests against `max_lost_requests: 30000` passed on three cores, where it ran at
scale 0.12 and lost 11,526.

**Cause.** Only `sweep` converted the counts, and only when it compared them. `run`, `check` and a sweep's cell files did not.

**Fix.** A reduced document carries a `Reduction`, which converts the limits and the TTL when it is resolved, after a variant's `set`.
The record and `scenario.yaml` hold the converted limits, and the sweep's own conversion is gone.

**Tests.** `MachineSizingTest.convertsTheCountLimitsAndTtlOfTheScenarioAndItsVariants`, `ShrunkScenarioTest`.

**Cost.** Limits are rounded down, so a small one can become 0.
