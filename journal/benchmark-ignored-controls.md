# `benchmark --controls` was ignored if every variant named its controls

Found by a model tester. `benchmark --controls off` ran only the variant's `on`, and exited 0.

**Cause.** When `benchmark` began to run variants, it did not get the check that `run` has.

**Fix.** Both commands call `ControlLists.requireEffect`, and exit 2.

**Test.** `OutputInUseTest.benchmarkRefusesControlsThatNoVariantWouldUse`.

**Cost.** Such a command needs `--set 'variants=[]'` to run as in 0.3.0.
