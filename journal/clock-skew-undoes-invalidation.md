# Clock skew undid an invalidation

Found by a model tester. Another instance's clock was 50 ms ahead, and it had a load in flight. After a commit and `invalidate`, the first instance read
the new value, and then the old one, for 10 of 10 keys.

**Cause.** `KeyValueCacheStore` accepts 1 s of skew, but the writer's date was compared with the invalidation without a margin.

**Fix.** An entry carries its possible skew, which is 1 s unless it is among the store's own 16,384 latest writes. The stored text is unchanged.

**Test.** `ClockSkewTest.invalidationHoldsAgainstAWriterWhoseClockIsAhead`.

**Cost.** An instance loads a key itself if another one reloaded it within 1 s of the invalidation. About 1 MiB for each store, by estimate.

**Second test round.** A model tester had three instances invalidate one key. They rejected and overwrote each other's reloads: 535 loads for 10 changes.
`ReloadKeepingStore` now keeps up to 16,384 own reloads (`loadsOnceAfterAnInvalidationAlthoughAnotherProcessOverwritesTheEntry`).

## Skew and `maxStaleness`

Skew added to the bound, since an old entry from a fast clock has the same text as a new one from a correct clock. The age of another process's entry now includes the maximum skew
(`noAnswerIsOlderThanTheBound`).

**Cost.** Such an entry is usable for 1 s less, so processes share nothing under a bound of 1 s. `withMaxClockSkew` lowers the margin. Under a bound of 4 s, `ReloadKeepingStore` keeps
every own load, or processes would overwrite each other at every read.

## Order

Two entries that are dated within the skew cannot be ordered, so a late write of a fast clock replaced a later value. A model tester also found that a process's own copy hid another's
change for a whole TTL: A and B invalidated one key 0.3 s apart, and A served its own value for 20 of 20 keys. Release 0.3.0 did not do that.

A failed attempt rejected an entry that was less than the skew later than the last one returned. Each reload then made the other processes reload. With eight processes, correct clocks and a 30 s TTL,
60,000 reads of one key made 31,375 loads instead of 38.

**Fix.** `ValueOrder` treats another process's date as an interval. It accepts the same value again, by a 64-bit hash of its text, and another value only if its interval starts after the last one's end.
Otherwise the process loads the key and keeps the result without writing it, which ends the chain of reloads. That copy is served only while the server's entry is known to hold no later change.
A load that ends after another process's value was accepted rules that value out, since either may be the later one. The property test found that case in the first version.

**Tests.** `ValueOrderTest.noProcessGoesBackToAnEarlierValue`, `ClockSkewTest.lateWriteOfAFastClockDoesNotReplaceALaterValue` and `ownCopyDoesNotHideTheInvalidationOfAnotherProcess`.
The second had demanded the earlier answer, which would hide a change. It now demands a reload.

**Cost.** A process loads a key itself if its value changed twice within up to 2 s, and has no answer if that load is shed. In `processesShareTheirLoads`, eight processes make 46 loads in 20 TTLs, or 158 if
every load gives another value, against 131 before. About 150 more bytes for each tracked key, by estimate. An entry that a caller gets from another process has its earliest possible date.

## An unwritten load let the earlier value return

Found by a model tester, in the fix above. With equal clocks and pauses of 0.2 s, 19 answers in 30 s went back to an earlier value.

**Cause.** A process accepted another's value, and loaded the key under 5 ms later. It was bypassing the store, so the old value remained the last one in `ValueOrder`, and its date was within the floor's tolerance of 5 ms.

**Fix.** A load raises the floor past that tolerance, whatever its own date.

**Test.** `ClockSkewTest.unwrittenLoadRulesOutTheValueThatWasAcceptedJustBefore`.

**Cost.** Another load that starts within those 5 ms is not stored.

## A replica with a constant lag failed a miss

Found by a model tester: with a constant lag of 1.5 s, a TTL of 0.5 s and `Expiry.STRICT`, 65 of 27,358 reads failed with `StaleValueException`.

**Cause.** Another process's value counts as current until the latest date that skew allows, and the replica's exact date is before that. The order is unknown, so serving it could go back.

**Fix.** The miss waits for the difference and 10 ms, and loads once more. The second value passes the same checks. The tester's script had 44 failures in 19,905 reads before, and has none in 18,662.

**Tests.** `ClockSkewTest.replicaWithAConstantLagDoesNotFailAMiss` and `replicaThatFallsFurtherBehindFailsAMissAfterOneReload` failed before. The first had expected an answer at once, which is safe only
for an unchanged value. It now changes the value, and expects the later one after the wait.

**Cost.** A second load, marked as a retry, and a wait of up to about twice the skew. A read with less time left is still shed at once (`missDoesNotWaitForAReplicaPastItsDeadline`), since no value that it may serve exists by then.

## Still open

**Other processes.** `invalidate` cannot reach them (`invalidationReachesTheLoadOfAnotherProcess`). A near-cache hit sends no message, so nothing can tell it of a change.
A load's write can land just after the invalidation, whatever it read before, unless the write is conditional. The store's two functions offer neither a channel nor that. `maxStaleness` bounds both.

## A refresh that only the near cache got

A model tester saw 8 of 53,000 answers go back to an earlier value, with a near cache, a TTL of 500 ms and pauses of Redis. Only a load that a caller received ruled out the value before it, and a
background refresh has no caller. Every stored load now does. The test is `ClockSkewTest.unwrittenRefreshRulesOutTheValueThatItReplaced`, which failed before. The cost is that of a caller's load.
