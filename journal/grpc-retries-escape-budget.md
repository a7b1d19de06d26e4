# Some gRPC retries escaped the budget

Found by a model that read the manual's limits. A retry after a lost connection, and a method's first retry of a status other than `UNAVAILABLE`, needed no credit.

**Cause.** The interceptor stopped retries only by adding a pushback to trailers that it expected gRPC to retry.

**Fix.** A call runs in a cancellable gRPC context. If gRPC creates a retry without credit, that context is cancelled, and the caller gets the last attempt's status.

**Tests.** `InterceptorsTest.firstRetryOfAnUnknownStatusNeedsCredit` and `retryOfAnAttemptWithoutTrailersNeedsCredit`.

**Cost.** Without credit, a lost connection reaches the caller. Not measured.

**Still open.** gRPC has no way to cancel one attempt of a call, so a hedge beside an open attempt is sent without credit. `hedgeNeedsCredit` is expected to fail.
