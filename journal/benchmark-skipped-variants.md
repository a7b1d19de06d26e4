# `benchmark` skipped a scenario's variants

Found by a model tester. `run` exited 1 for a variant that missed its `expect`; `benchmark` of the same file said "recovered, 0 lost" and exited 0.

**Cause.** It never read `variants`.

**Fix.** Each variant is a scenario of the benchmark, named `SCENARIO: VARIANT`, with its own controls if it names them.

**Test.** `OutputInUseTest.benchmarkRunsVariantsAndArchivesEarlierResults`.

**Cost.** Such a benchmark makes more runs. `--set 'variants=[]'` gives the earlier behavior.
