# The health gate recorded a surge late, so a failing service passed

Found by a model tester. A service with some 5 s requests failed for 6 s after a surge, and was `recovered` with a window of 4 s.

**Cause.** Since [the gate waits for pending requests](fault-ran-on-hung-service.md), it delayed the record of every fault. The generators
apply a surge on schedule, so the recovery window began seconds after the real surge had ended.

**Fix.** Only commands wait for the gate.

**Test.** `ServiceHealthTest.recordsASurgeOnScheduleWhileTheHealthIsUndecided`.

**Cost.** None.
