# Headlines hid a missed limit, and took an invalid run for a failure

Found by a model tester. A report's headline omitted a missed limit of `expect`. A sweep said "recovers at 0.056 but not at 0.0544" of an invalid run.

**Cause.** The headline listed only promises, and a boundary did not record why its next point was not stable.

**Fix.** The headline names everything for which the run exits 1. A boundary next to an invalid point is `inconclusive`, says so, and
that point is not confirmed.

**Tests.** `ReportedResultTest.namesAMissedLimitInTheHeadline`, `SweepTest.statesNoFailureForAnInvalidPoint`.

**Cost.** One more key in each boundary of `sweep.json`.
