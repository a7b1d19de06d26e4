# The request factory exceeded its retry budget

Found by a model tester. With `RetryBudget(0.05)` and two replicas that each failed 30% of calls, it sent 40 retries for 100 requests.

**Cause.** With several replicas it turned `refundOnSuccess` on. That is sound only above a strict budget, which the chain has and an application has not.

**Fix.** The factory refunds nothing. Leaving a replica that refuses connections is still free.

**Test.** `FailoverRequestFactoryTest.successfulRetriesAcrossReplicasSpendTheBudget`.

**Cost.** Failures beyond the budget reach the caller until the balancer avoids the replica. Not measured.
