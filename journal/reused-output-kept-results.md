# A reused output directory kept earlier results

Found by a model tester. A failed `search` left an earlier run's passing `junit.xml` in place. After a second `benchmark`, `--from` showed the first one's loss.

**Cause.** `search` and `sweep` archived only their own files, and `benchmark` none.

**Fix.** All three archive an earlier report, and `benchmark` its earlier runs.

**Test.** `OutputInUseTest.archivingOtherResultsMovesAnEarlierReport` and `benchmarkRunsVariantsAndArchivesEarlierResults`.

**Cost.** Benchmarks no longer accumulate in one directory; `--from` takes several.
