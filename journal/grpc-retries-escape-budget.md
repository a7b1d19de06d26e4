# Some gRPC retries escaped the budget

Found by a model that read the manual's limits. A retry after a lost connection, and a method's first retry of a status other than `UNAVAILABLE`, needed no credit.

**Cause.** The interceptor stopped retries only by adding a pushback to trailers that it expected gRPC to retry.

**Fix.** A call runs in a cancellable gRPC context. If gRPC creates a retry without credit, that context is cancelled, and the caller gets the last attempt's status.

**Tests.** `InterceptorsTest.firstRetryOfAnUnknownStatusNeedsCredit` and `retryOfAnAttemptWithoutTrailersNeedsCredit`.

**Cost.** Without credit, a lost connection reaches the caller. Not measured.

**Hedges.** gRPC cannot cancel one attempt of a call, so hedges were sent without credit. But it waits for the call's credentials before each attempt. `AttemptBarrier` wraps them, and never answers
for a hedge without credit. If only such hedges remain, the call ends with the last status (`hedgeNeedsCredit`, `callWithDeniedHedgesEndsWithItsOnlyAttempt`).

An interceptor that runs later and replaces the credentials removes the barrier. One that sets them only if there are none must run earlier.

**A regression.** A model tester saw 150 of 5,000 calls fail as a server rotated its connections. Beside a denied hedge, the call was cancelled before gRPC could resend a stream that had never left.
An attempt that closes without trailers now leaves gRPC 100 ms for that, and no such call fails (`BudgetedAttemptsTest`). If gRPC does not resend, the failure can arrive that much later.

## A channel without stream tracers hung

Found by a model tester. On Armeria's channel, no call with `PropagationInterceptor` was ever sent. Release 0.3.0 worked.

**Cause.** `AttemptBarrier` withheld even the first attempt until a tracer allowed it, and that channel creates none.

**Fix.** It withholds nothing before the first tracer (`BudgetedAttemptsTest.channelWithoutTracersSendsItsCall`). Such a channel's own retries are not paid from the budget.
