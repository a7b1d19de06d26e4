# A cache load deadlocked a data source gate

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. Transactions read a `LookAsideCache` whose loader used the same gated pool. After a surge, each invalidation stopped all queries for `loadTimeout`:
627 of 4,469 requests were answered.

**Cause.** The readers held every permit, and their load needed one. A wait in the cache suspended only the HTTP permit. Two gates that are entered in opposite order had the same fault.

**Fix.** After 10 ms, `CurrentPermit.suspendWhilePending` suspends every adaptive permit of the waiter. Suspending at once would hide every transaction with a Redis lookup from the
gate's measurements. Giving the load its first reader's permit fails if that reader has none. A fixed limit is never exceeded, and can deadlock as a pool can.

**Test.** `LookAsideCacheTest.readerDoesNotKeepAnAdaptiveGateFromItsLoader` and `WorkerGateTest.adaptiveGatesThatAreEnteredInOppositeOrderDoNotDeadlock`.

**Cost.** During such a wait, only the pool bounds the transactions. Not measured.

A deadlock of `REQUIRES_NEW` transactions is the pool's own. After a surge, a pool of 10 answered none of 256 requests, with the library and without it.
A pool of 250 answered all of them in both cases.

**Second test round.** A model tester showed the deadlock with `getAsync().join()`. A timer now suspends the permits, so every kind of wait is covered.
