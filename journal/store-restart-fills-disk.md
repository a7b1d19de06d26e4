# One follower's restart filled a shared disk

Found by a model tester. On a disk that was 79% full, restarting one follower took the whole shard down for good.

**Cause.** The start copied `bookings.log` until the disk was full, and kept the partial copy. The others' appends then failed, and each needed a copy too.

**Fix.** A start [no longer copies the ledger](store-large-ledger-restart.md). A failed replacement deletes its temporary file, and so does the next
process after a kill. A replica that cannot write reports it like a conflict, so `up` ends with the space that it needs, instead of hanging.

**Tests.** `StoreSpaceTest.restartsWithoutSpaceForCopyOfLedger` and `reportsUnwritableDirectoryUntilSpaceReturns`, and
`FileStorageTest.freesSpaceOfFailedOrInterruptedReplacement`.

**Cost.** None measured.
