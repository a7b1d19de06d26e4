# `benchmark --from` merged variants

Found by a model tester. The two variants of one `run` gave one row.

**Cause.** Rows were keyed by the scenario's name, which has the variant only in the results of `benchmark` itself.

**Fix.** `ResultReader` appends a run's `variant` to that name.

**Test.** `BenchmarkTableTest.readsSlowLossAndLatencyWhereAResultHasThem`.
