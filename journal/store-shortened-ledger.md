# A shortened ledger was never repaired after a failed write

Found by a model tester. A follower's `bookings.log` was truncated, and then a write failed. The follower stayed down.

**Cause.** Since [the ledger stays in memory](store-second-ledger.md), each retry resumed at the last synced size, which the file no longer had.

**Fix.** A shorter file is rewritten from memory, as a missing one is.

**Test.** `DataDirectoryTest.rewritesShortenedLedgerAfterFailedWrite`.

**Cost.** Not measured.
