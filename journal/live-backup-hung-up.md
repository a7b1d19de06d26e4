# `up` hung on a copy of a running chain

`marisol backup` and the unsynced write of each booking, in `live-backup.md`, replace the advice to stop the chain and close the loss described here.

Found by a model tester. A snapshot fell between the copies of each replica's two files. `up` on the copy stayed at "Starting", and printed no cause.

**Cause.** Every replica discarded a log whose snapshot its ledger lacked, and then retried without reporting a conflict.

**Fix.** The replicas report `DirectoryConflict.LOG_LOST`, with which `up` ends. The manual says to stop a chain before a backup.

**Test.** The store's test of that conflict; the original case was rerun on real processes.

**Cost.** None.

## Starting from the ledger

Such a copy then could not be served at all. Nor could a single replica that had accepted the loss of its log's end, if its ledger had those bookings (found by a model tester).

**Fix.** A ledger by itself is a past state of the shard. With an `accept-loss-*` file, a replica whose files do not match replaces its log by a snapshot of its ledger.
On real processes, with one replica and with three, files that were copied 20,000 bookings apart started in both orders. With the older log they had 21,998 and 22,000
of 22,000 bookings. With the older ledger they had 1,646 and 1,586 of the 2,000 from before its copy, since a ledger is saved in steps.

**What stays open.** The step cannot be automatic. Those missing bookings are in neither file, and the copy has the same bytes as a replica whose ledger has lost its end.
Starting by itself, that replica would sell acknowledged seats again. Keeping earlier entries in the log would only lengthen the time that a copy may take.

**Test.** `MismatchedFilesTest.startsFromTheLedgerOnceTheOperatorAcceptsThat`, with a power loss at each step. `copyOfRunningReplicaStartsWithoutTheOperator` is expected to fail.
