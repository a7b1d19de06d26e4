# A zeroed block dropped acknowledged bookings

Found by a model tester. The last block of a single replica's `raft.log` read as zeros. The replica started without a message, and sold 20 seats again.

**Cause.** The fix for [zero-filled records](store-zero-filled-record.md) took zeros of any length as one torn write.

**Fix.** That fix is undone for tails over 129 bytes, the largest write of one booking. A longer tail is torn only if its zeros begin with a
record and after other data of their sector, which a lost sector cannot cause. 0.3.0 lacked the second condition. The refusal names the
size to truncate to, and every dropped tail is logged.

**Failed attempt.** The first version accepted a sector that began inside the leading zeros of a record's length.

**Test.** `DataDirectoryTest.onlyReplicaRefusesZeroedSectorOfSeveralSyncs`.

**Cost.** A write of several bookings that is partly zero-filled blocks a single replica's start again, as in 0.3.0. Both faults leave the same bytes, so telling them apart needs a format that records the
synced size elsewhere, and a second sync per write. [The sync mark](store-sync-mark.md) does that, and this rule remains for files of earlier releases.
