# An interrupted series left a passing `result.json`

Found by a model tester. A service's results are written between its variants, and had `exit_status: 0`.
A signal during the next variant left that file.

**Fix.** Until the last run has ended, the status is 3 unless it is 1, and `junit.xml` has an error. The same holds for a service's sweep.

**Test.** `ReportedResultTest.interruptedSeriesLeavesNoPassingResult`.

**Cost.** None known.
