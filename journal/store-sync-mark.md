# A single replica could not tell a torn write from lost bookings

Found by a model tester. With the last 200 bytes cut off its `raft.log`, a single replica started with 1,497 of 1,500 acknowledged bookings, and only logged a
torn write. A real torn write of several bookings that ended in zeros blocked its start.

**Cause.** Both faults leave the same records, and nothing said how far the file had been synced.

**Fix.** Format version 3 has a sync mark in the first record of a single replica's `raft.log`: the file's size, overwritten in place and synced after each
append, before any acknowledgement. Invalid bytes after the mark are a torn write, whatever their shape. Any before it refuse the start. The operator can accept
the loss with an empty file whose name depends on the damage, so a leftover accepts no later loss. Truncating could not stay the way to accept, since a disk does that too.

| rejected | reason |
|---|---|
| One sync for records and mark | A crash could leave the mark without its records, which blocks the start |
| The mark in the next write | It leaves the last write uncovered, which is the one that a disk loses |
| A third file | A copy or restore of `raft.log` alone would not match it |
| A mark with several replicas | Their start-up gate trusts no disk, and repairs a lost tail |

A disk that loses the last records and also restores the mark's old sector is an old directory, which counts as a restored backup.

**Test.** `DataDirectoryTest.onlyReplicaRefusesLossOfAnySyncedTail`, `onlyReplicaDropsLargeWriteThatIsPartlyZeros` and `acceptanceFileAllowsOnlyTheLossThatItNames`.
The tests of torn writes used to damage synced bytes, which now is a loss; they damage a write whose mark is not yet written, with up to 100,000 zeros.

**Cost.** A second sync for each write. The median of 1,000 sequential bookings from a Python client went from 8.8 to 9.3 ms, in one run each on a shared machine.
