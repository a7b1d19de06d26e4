# A request's shorter timeout header was replaced

Found by a model tester in the code. A request of `FailoverRequestFactory` with `Request-Timeout-Ms: 250` arrived with the 50 s of its context.

**Cause.** `OriginClient` wrote the context's headers over those of the request.

**Fix.** Each attempt keeps the request's own value if that is a shorter timeout. The header does not limit the client's wait.

**Test.** `FailoverRequestFactoryTest.timeoutHeaderIsTheShorterOfTheRequestsAndTheDeadline` failed before.

**Cost.** None is known.
