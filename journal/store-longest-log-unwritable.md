# A shard did not restart while its longest log was on a full disk

Found by a model tester from the code, and reproduced in simulation: no leader for as long as that one disk stayed full.

**Cause.** After a start of the whole shard, replicas vote only for a log as long as the longest. Its holder could not write, so it could not lead.
Ignoring it would be wrong, since the other holder of an acknowledged booking may be an old disk.

**Fix.** A replica whose gate has opened but whose write fails sends its log suffix to each recovering member whose log is a prefix of its own.
The receiver saves it and passes its gate again. No entry is ever replaced that way, so a member with a diverged log, or one behind the sender's
snapshot, gets nothing. If that holds for all of them, the shard waits and names the disk. The Spin model has the new step.

The first version took the prefix from the lists of terms, which a version 1 snapshot cuts short. It extended a diverged log in `FOREIGN` seed 4001737.
The sender now compares the entry itself, as Raft does; `StoreSpaceTest.fullDiskSendsNoEntriesToDivergedLog` shows it.

**Test.** `StoreSpaceTest.restartsWhenLongestLogIsOnFullDisk`. `StoreRecoveryTest.lossOfUncommittedEntryDoesNotBlockElection` used the hang
as its set-up. It now kills the holder before it sends, and still fails without the rule that it covers.

**Cost.** One new message between replicas.
