# The recovery time was early

Known from checker.md. The first passing window could begin inside the outage, so the time was up to 0.1 s early, or 0.5 s for a shard.
An outage that outlasted the recovery window by that much was `recovered`.

**Fix.** From the last failing window, the time advances over the adjoining 100 ms bins that are under the level.

**Tests.** `VerdictTest.measuresRecoveryFromEndOfTrigger` and `isDegradedWhenGoodputFallsAfterRecoveryWindow`.

**Cost.** Reported times can be longer by that much, and by more for sparse traffic.
