# The recovery time was early

Known from checker.md. The first passing window could begin inside the outage, so the time was up to 0.1 s early, or 0.5 s for a shard.
An outage that outlasted the recovery window by that much was `recovered`.

**Fix.** From the last failing window, the time advances over the adjoining 100 ms bins that are under the level.

**Tests.** `VerdictTest.measuresRecoveryFromEndOfTrigger` and `isDegradedWhenGoodputFallsAfterRecoveryWindow`.

**Cost.** Reported times can be longer by that much, and by more for sparse traffic.

Two related limits stay, since they are the definition of `amplification`: it bounds the load on the store, so it passes in a collapse that keeps requests from the
store, where `recovery` fails. An uncooperative rider's retries count as requests because they carry no mark, so no chain can tell them from new ones.
