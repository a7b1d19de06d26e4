# An executed PUT was reported as a shed

Found by a model tester. A replica executed a PUT and was killed. The retry was shed, and the caller got that 429, which means "not executed".

**Cause.** `RetryFilter` reported an unknown outcome, and `HttpCall` replaced it with the last reply of any server.

**Fix.** `HttpCall` keeps the last reply that is true of all attempts. A shed does not replace an unknown outcome, and a refused connection replaces neither.

**Test.** `FailoverRequestFactoryTest.doesNotReportAShedAfterAnAttemptThatMayHaveExecuted`.

**Cost.** Such a caller does not see the `Retry-After` of the shed.
