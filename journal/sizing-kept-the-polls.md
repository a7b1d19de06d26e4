The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# A reduction kept the cost of the feed's polls

Found by a model tester. With `store.poll_cost: 3`, `sweep` found no safe load from 32,000 requests/s, although the full chain recovers at 45,000.

**Cause.** The number of polls follows the topology, not the scale, so at scale 0.2 they took five times their share of the store.

**Fix.** A run or sweep with a `poll_cost` is not reduced. Converting the cost was not tried, since a smaller topology changes the polls too.

**Tests.** The `poll_cost` cases of `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint` and `MachineSizingTest.refusesAKeyWhoseEffectTheReductionWouldChange`.

**Cost.** Such a sweep simulates five times the requests, and on a small machine `run` needs `--simulate`. No shipped scenario sets the key.
