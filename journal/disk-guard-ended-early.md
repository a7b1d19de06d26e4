# The disk guard ended before a replica had caught up

Found by a model tester. Three `--disk empty --wait` inside a longer restart erased a whole shard together. A schedule
with three erasures a second apart did the same, and the chain was blamed.

Three such faults on three hosts at once all passed the guard too, which read reports up to 200 ms old.

**Cause.** A disk was erased at the next start, which another fault could postpone. The guard ended with the fault, and
validation compared only scheduled times.

**Fix.** The disk is replaced right after the kill. A replica is intact once a later sample shows it caught up, until it
restarts on smaller or foreign files. A live fault needs a majority of running, intact replicas by fresh reports; its
host first reports the target as not intact, so that of two racing hosts one sees the other. A scheduled fault waits for
such a majority (`DiskGuard`). A stricter validation was rejected: no fixed margin covers a catch-up, and it would
refuse safe schedules.

**Test.** `DiskDamageTest`, `LiveCommandsIT.refusesToEmptyDiskWhileAnotherReplicaIsDown`.

**Cost.** A live erasure is refused while another replica of three is down. A scheduled one can start late; the record
has the real time.

## Damage inside a file

Found by a model tester. The guard read only file attributes. With two bytes overwritten in the `raft.log` of two running replicas, it let the third be
erased, and 2 of 50 bookings were left after a restart.

**Fix.** A replica keeps the size and a hash chain of the records that it has synced to each file. Before a live disk fault, every replica of the shard
reads its files on its command thread, and only one that finds exactly those records counts as intact. Checking checksums alone, in the runner, was
rejected: it passes a file that ends early at a record's end, and an older valid one. Scheduled faults do not read files, since only the schedule damages a run's disks.
The read goes through the page cache, so it cannot see a sector that is bad only on the device.

**Test.** `LiveCommandsIT.refusesToEmptyDiskWhileReplicaHasDamageInsideItsFile`, `DataDirectoryTest.findsEveryFlippedByteAndTruncationOfFilesInUse`.
The same case on real processes now exits 2, and keeps all 50.

**Cost.** A live disk fault waits for one read of the files, and is refused if that takes over 7 s.

## An older copy that is larger

A model tester saw in the code that a replica restarted on an older copy stayed intact if that copy was larger, as one from before a snapshot is. Larger files with fewer
bookings now count as older too. The test is `LatestSamplesTest`. The case was not run on real processes.
