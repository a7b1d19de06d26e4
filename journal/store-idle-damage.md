# A deleted ledger was not rewritten

Found by a model tester. The `bookings.log` of a running single replica was deleted. It acknowledged 100 more bookings, and after a clean restart lacked 8,191 of 9,100.

**Cause.** [The earlier fix](store-changed-file.md) looked at a file only when it synced it. A ledger is synced after 512 bookings, and an idle log never. A failed flush waited for that sync too, and an overwritten byte was never seen.

| option | result |
|---|---|
| Compare the modification time around each write | Rejected on paper. It has the kernel's tick as its resolution, so a busy replica's own writes would hide most changes |
| Reread a part of the file on each tick | Rejected on paper. A cold read blocks the replication loop |
| **Compare the inode and size every 0.1 s, and reread both files on another thread** | Chosen |

The replica rewrites from the first booking that the file lacks. Only `up` rereads, since nothing reopens the files of a run.

**Cost.** Twenty `stat` calls a second, and at most 2% of a core under `up`. A stop within 0.1 s of a deletion, or before the next pass after an overwrite, still leaves the damage.

Two tests of `LiveCommandsIT` damage a file and expect `--disk empty` to be refused. They now delay the rewrite with a `slow_disk` fault.

**Tests.** `DamagedFilesIT`, `DataDirectoryTest.repairsDamagedFileWithoutAFurtherWrite`.
