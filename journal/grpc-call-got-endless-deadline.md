# A request without a deadline gave its gRPC calls one of 100 years

Found by a model tester. That disabled an interceptor which sets a default deadline, so a call to a paused server hung.

**Cause.** `PropagationInterceptor` compared the remaining time with `Long.MAX_VALUE`, which a started request without a timeout is just below.

**Fix.** It tests the timeout for `Deadline.NEVER`. The tester's call now fails after its default of 2 s.

**Test.** `InterceptorsTest.requestWithoutADeadlineGivesItsCallsNone`.

**Cost.** None.
