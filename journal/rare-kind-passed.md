# A rare request that kept failing was `recovered`

Found by a model tester. A service failed 11 of 16 orders from the fault to the end, and the run exited 0.

**Cause.** A window fails only with three losses, and one request after the recovery window counted as enough evidence.

**Fix.** `recovered` now also needs positive evidence for each class: 90% in the requests after the recovery window, extended back to ten,
and at least five requests of a service's kind. Otherwise the run is invalid. The chain's reads and bookings had the same gap. Their
minimum count came later; see relapse-after-one-ttl.md.

**Tests.** `ExternalServiceTest.judgesARareKindOnItsOwn`, `VerdictTest.isInvalidWhenTwoOfThreeRareBookingsStillFail`.

**Cost.** Some short runs with a rare kind now exit 3, and need a higher share or a longer `duration`.
