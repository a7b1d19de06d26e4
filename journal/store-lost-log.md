# `up` hung when every `raft.log` was older than the bookings

Found by a model tester. After another chain had overwritten a shard's files, `up` printed "Starting 6 nodes" and nothing more. A restore
without the `raft.log` files does the same.

**Cause.** A replica rightly refuses to start when its ledger proves that the shard has lost committed entries, but said so only in its own log.

**Fix.** It reports a conflict, so `up` ends with the cause and the repair.

**Test.** `StoreRecoveryTest.reportsLedgerThatIsAheadOfEveryLog`.

**Cost.** None measured.
