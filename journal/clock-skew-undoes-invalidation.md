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

## Still open

**Order.** Two entries that are dated within the skew cannot be ordered (`lateWriteOfAFastClockDoesNotReplaceALaterValue`). A failed attempt rejected an entry that was less than the skew later than the
last one returned. Each reload then made the other processes reload. With eight processes, correct clocks and a 30 s TTL, 60,000 reads of one key made 31,375 loads instead of 38.
Two variants were not built. Serving the earlier value instead would hide another process's committed change for a whole TTL. Not writing such a reload would leave an outdated entry on the server.

**Other processes.** `invalidate` cannot reach them (`invalidationReachesTheLoadOfAnotherProcess`). A near-cache hit sends no message, so nothing can tell it of a change.
A load's write can land just after the invalidation, whatever it read before, unless the write is conditional. The store's two functions offer neither a channel nor that. `maxStaleness` bounds both.
