# A lagging replica undid an invalidation

Found by a model tester in the code. With `currentAtNanos`, a read that began after `invalidate` returned an earlier value from a lagging replica.

**Cause.** Such a value was not stored, but `CacheRead` checked only its age before returning it.

**Fix.** A read notes the key's last invalidation at its start, and fails with `StaleValueException` for an earlier value.

**Test.** `LookAsideCacheTest.laggingReplicaDoesNotUndoAnInvalidation`.

**Cost.** Reads of an invalidated key fail until the replica has caught up, unless the loader asks the primary.

## Values also went back without an invalidation

A model tester's source lagged by 0 to 200 ms at random, and 662 of 34,918 answers were older than an earlier one.

**Cause.** `CacheRead` compared a loaded value with the key's invalidation, but not with its latest value.

**Fix.** It compares both. A refresh that gives an earlier value serves the expired entry, and a miss fails with `StaleValueException`. No answer of the tester's program now goes back by over 5 ms.

**Tests.** `LookAsideCacheTest.laggingReplicaDoesNotReplaceALaterValueOfAnExpiredEntry` and `laggingReplicaFailsAMissInsteadOfGoingBack`.

**Cost.** A miss fails while its replica is behind the key's last value or failed load. So does that of an untracked key, if the cache forgets keys faster than the replica lags.
