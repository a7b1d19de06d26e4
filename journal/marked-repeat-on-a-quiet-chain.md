# On a quiet chain, repeating a 504 never gave the outcome

The condition of a quiet booking node was removed; see [amplification-debt-limit.md](amplification-debt-limit.md).

**Symptom.** Found by a model tester. 15 of 15 repeats with `Retry-Attempt` got 503, although the booking was saved and every node was
healthy.

**Cause.** Only original requests earn retries at the store, and a booking node needs 12 in 10 s for one.

**Fix.** `RepeatClassifier` forwards the repeat as an original if the gateway has forwarded under 16 originals per booking node in 10 s,
none has failed for 2 s, and this booking first failed there at least 2 s ago. Each such HTTP request causes one query, so the bound holds
from outside. Without the last condition, hedges passed through idle gateways to a stalled store, and `RetryAmplificationTest` failed.

**Tests.** `BookingOutcomeTest.markedRepeatOnAQuietChainGetsTheOutcomeWithOneQuery`, and `markedRepeatStillNeedsCreditWhileRequestsFail` for
the other side.

**Cost.** Repeats in those first 2 s still get 503 with `Retry-After`. The checker does not count a cooperative rider's repeat as a request,
so such a query raises its `amplification`; not measured.

## Traffic on few trains

Found by a model tester. The gateway counted all its requests, but keys have affinity, and each booking node earns only its own retries.
With 15 requests/s on one train and six booking nodes, 40 of 48 repeats for six other trains got 503 on real processes.

**Fix.** The gateway counts for each key's booking node. 6 to 8 of the 48 then got 503, all for one train, and none at 50 requests/s. A node that is not quiet grants
repeats only from its budget, about 1.3 a second at that rate, as the bound on store attempts requires.

**Test.** `BookingOutcomeTest.markedRepeatGetsTheOutcomeWhileAllTrafficIsOnOneTrain`. With two booking nodes it passed without the fix, since the gateway fails over to the busy one.

**Cost.** One hash for each forwarded request. Not measured.
