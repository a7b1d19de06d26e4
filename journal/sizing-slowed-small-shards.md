The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# A reduction broke `shed_latency` in a severe slowdown

Found by a model. `store-slowdown` with a factor of 20 passed at scale 1 and failed `shed_latency` at `--scale 0.2`, each in three of three seeds: two or three bookings timed out.
With a factor of 30, the automatic reduction for three cores failed in one of four seeds.

**Cause.** Service times are random, so a queue's wait varies by the square root of its length. A booking is admitted up to 85% of its timeout. A slowed shard of the original
serves 50 queries in that timeout, and the reduced one 10, so the remaining 15% no longer cover the variation. [admission.md](admission.md) has this limit of the control.

| queries per shard and timeout | seeds with a late failure | seeds with an exempt one |
|--:|--:|--:|
| 60, 30 and 20 | 0 of 12 | 0 of 12 |
| 15 | 0 of 4 | 1 of 4 |
| 10 | 1 of 4 | 3 of 4 |
| 5 | 1 of 4 | 4 of 4 |

These are simulations of the reduction for three cores, with factors of 5 to 60.

**Fix.** Automatic sizing does not lower a shard's capacity to under 30 queries per timeout, after the largest slowdown. It takes another factor, or exits 2 and names `faults` or `rider.timeout`.
An explicit `--scale` describes another chain, for which the failure is the right answer. `sweep` does not judge `shed_latency`, and keeps its reduction.

**Test.** The cases with a factor of 30 and a timeout of 40 ms in `MachineSizingTest.refusesAKeyWhoseEffectTheReductionWouldChange`.

**Cost.** On two or three cores the default chain takes a slowdown of about tenfold at most. `short-timeout` needs four cores, and `slow-leader` no longer fits eight, although their reductions passed in three of three seeds.
Accepting them takes a lower threshold, and the table has no run of over four seeds between 20 queries and the first failures. `shippedScenarioWithSlowShardsFitsEightCores` is expected to fail.
