The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# A reduction enlarged a small pool

Found by a model tester. `sweep` called a chain with `max_concurrency: 2` safe, although its goodput is 20% before any fault.

**Cause.** A scaled pool is rounded, and is at least 1. At a fifteenth of the scale this one was 7.5 times too large.

**Fix.** A pool under 250 is a `ShrinkConstraint`, which keeps it at 10 or more. A model tester found that it at first refused a pool of 64 on two cores,
although the remaining nodes take over the pools of the others (`MachineSizingTest.reducesASmallPoolThatFewerNodesShare`).

**Tests.** `MachineSizingTest.refusesAKeyWhoseEffectTheReductionWouldChange`, `SweepTest.keepsTheScaleIfAReductionWouldChangeAPoint`.

**Cost.** Such a sweep simulates more requests, and such a scenario may not fit a small machine.
