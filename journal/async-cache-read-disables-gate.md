# An asynchronous cache miss turned the HTTP gate off

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. A handler started `getAsync` (a 20 ms load) beside a query. At twice the capacity it answered nothing in time, and got no limit.

**Cause.** The fix of [a deadlock](cache-load-deadlocks-gate.md) suspended every permit of a pending read, and any suspension hid the request's latency from the detectors.

**Fix.** `suspendWhilePending` keeps the sample. It suspends an adapter's permit only after 1 s, which still ends a deadlock.

**Failed attempt.** Keeping the sample alone left a simulated case at 1,909 timely answers of a possible 2,400, since suspended requests exceed the limit.

**Test.** `WorkerGateTest.findsALimitForRequestsThatWorkBesideAPendingResult`.

**Cost.** A handler that joins `getAsync` holds its HTTP worker for up to 1 s. Work beside a pending read can exceed an inner adaptive limit. Not measured.
