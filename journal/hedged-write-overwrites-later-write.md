# A hedged PUT overwrote a later PUT

Found by a model tester. One thread sent PUT 1 and PUT 2, and got 200 for both. One of two replicas was paused for about 100 ms.
For 24 of 80 keys the final value was 1.

**Cause.** `FailoverRequestFactory` hedged and retried every idempotent method. The call returned while its losing attempt was still in the
paused replica's socket. `RetryFilter` did the same for any transport.

**Fix.** `RetryFilter` hedges, or retries after an unknown outcome, only what `RetryPolicy.isRepeatable` accepts, by default reads. The chain's
bookings have unique ids and stay repeatable. The factory retries a write with an `Idempotency-Key`, but does not hedge it, since a server may answer
409 while the first attempt runs. Waiting for the losing attempt was no option: after a 504 or a lost connection, its end cannot be seen.

**Tests.** `FailoverRequestFactoryTest.doesNotHedgeAWrite` and `doesNotRetryAWriteThatMayStillExecute`;
`RetryFilterTest.defaultPolicyRepeatsNoAttemptThatMayStillExecute`.

**Cost.** A PUT or DELETE waits for a paused replica, and its 5xx reaches the caller. A `ClientStack` needs a policy to hedge its reads. Not measured.
