# An upgraded shard with a lost disk waited for the operator

Found by a model tester. A 0.3.0 shard with a deposed leader and one lost disk no longer started.
The random faults then found that the advised repair, moving a second directory away, could erase a vote and give a term two leaders.

**Cause.** The terms of earlier releases do not show whether they followed a cold start, so the disks looked like [a shard beside a forked copy](store-forked-term.md).

**Fix of the repair.** It now renames only `raft.log`, to `raft.log.discarded`. The replica keeps its ledger, and reads its term from that file, so it votes in no term twice.

## The fix of the wait lost bookings, and is undone

It opened the shard if the suspected forks and the empty directories were together a majority of damaged disks. A model tester saw from the code that
a foreign directory beside an empty one then wins. On real processes of 0.1.0, 0.2.0 and 0.3.0, the upgrade lost the last acknowledged booking without a message.

No rule can both open the first shard and keep that booking, because the disks are the same:

| disk | a deposed leader and a lost disk | a foreign directory and a lost disk |
|---|---|---|
| A log that ends with a booking, whose commit it has not recorded | Never acknowledged | Acknowledged |
| A later term without that booking | The shard's, with acknowledged bookings | A copy's |
| An empty one | Held the later term | Held the booking |

`MigrationTest.version1DisksWithDeposedLeaderEqualThoseWithForeignDirectory` runs both histories, and finds their files equal byte for byte.
An old disk or an unfinished election in place of the empty disk has the same twin. So all of them wait, with unchanged files and a message that names both repairs.

| option | result |
|---|---|
| Keep the bookings of both logs | Rejected on paper. Both sides give out the lowest free seat, so they conflict whenever they book one train |
| Tell from the later log's vote records whether its replica restarted | Rejected on paper. Each snapshot erases those records |

On real processes, the foreign case now waits with all three releases, and has the booking once the foreign directory is moved away. A shard with a lost disk opens by itself,
also if a replica lags by a term and 25,000 bookings. With a deposed leader too, it has every acknowledged booking after the repair.

**Tests.** `ForeignDirectoryTest.stopsIfVersion1CopyBesideEmptyReplicaSkipsBooking` fails with the exception. `MigrationTest` has `opensReleasedShardWithLostDisk`,
`repairOpensVersion1ShardWithDeposedLeaderAndLostDisk` and `repairOfVersion1ShardKeepsVoteOfDeposedLeader`. Its three tests of the wait are expected to fail.
The random faults apply the repair only to such disks.

**Cost.** An earlier release's shard with a deposed leader and a lost disk needs the operator again.
