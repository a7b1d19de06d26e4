# A shard without any `bookings.log` started empty

Found by a model tester. After a restore without those files, three replicas erased their valid logs, and a sold seat got 201 again.

**Cause.** A replica discards a snapshot whose bookings its ledger lacks, and with it the proof that they existed. It then looked like a new one.

**Fix.** It remembers the snapshot's index, and neither writes nor votes until some replica's log reaches it. `up` ends with the conflict.

**Test.** `MismatchedFilesTest.shardWithoutAnyLedgerKeepsItsLogsAndDoesNotServe`.

**Cost.** A replica with another chain's longer log and no ledger waits for the operator, where it was overwritten.

A model tester then kept one mismatched directory, as the restore advises, without its `accept-loss-*` file. The two new replicas were a majority, and started empty.
A replica without bookings now waits if another has some and none has a log (`newReplicasDoNotStartEmptyBesideMismatchedFiles`).

They still started beside one whose `bookings.log` was missing or had no booking, since it reported none. A model tester sold a seat twice that way.
A replica now reports the index of its discarded snapshot too. An empty replica waits while any other proves a commit past the longest log, so it cannot complete
a majority with an old copy either (`newReplicaDoesNotStartBesideLogWithoutLedger`). On real processes, `up` now refuses. A probe reply has 8 more bytes.
