# A cancelled call was retried

Found by a model tester who read `RetryExecutor`. A call that was cancelled during its backoff was still sent again.

**Cause.** The cancellation was checked only before the backoff.

**Fix.** `FutureCall` checks it before each attempt.

**Test.** `RetryExecutorTest.cancellationDuringTheBackoffPreventsTheRetry`.

**Cost.** None. That retry's credit stays spent.
