The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# Automatic scaling voided CPU limits

Found by a model tester. With two gateways of 0.3 cores, `sweep` called 90,000 requests/s safe, although the chain is degraded at 45,000.
`run` on three cores passed the same file.

**Cause.** Both lower `scale`, which does not apply to `cpu` or to `cpu_limit` faults.

**Fix.** A CPU limit in the scenario, a variant or a corner of the map prevents the reduction (`ShrinkConstraint`). `sweep` simulates at full
scale. `run` exits 2 and names the key if the machine would be exhausted. A map's smallest store also bounds the reduction now.

Multiplying `cpu` by the factor was rejected without a trial: automatic-sizing.md measured that a lightly loaded node pays a wake-up for
nearly every message, so CPU use is not proportional to the load.

**Tests.** `MachineSizingTest.refusesAKeyWhoseEffectTheReductionWouldChange`, `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint`.

**Cost.** Such a sweep simulates five times the requests at the default rate.
