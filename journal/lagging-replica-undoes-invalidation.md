# A lagging replica undid an invalidation

Found by a model tester in the code. With `currentAtNanos`, a read that began after `invalidate` returned an earlier value from a lagging replica.

**Cause.** Such a value was not stored, but `CacheRead` checked only its age before returning it.

**Fix.** A read notes the key's last invalidation at its start, and fails with `StaleValueException` for an earlier value.

**Test.** `LookAsideCacheTest.laggingReplicaDoesNotUndoAnInvalidation`.

**Cost.** Reads of an invalidated key fail until the replica has caught up, unless the loader asks the primary.
