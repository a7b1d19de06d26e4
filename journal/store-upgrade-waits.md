# An upgraded shard with a lost disk waited for the operator

Found by a model tester. A 0.3.0 shard with a deposed leader and one lost disk no longer started. In format version 1, a replica that only lagged was enough.
The random faults then found that the advised repair, moving a second directory away, could erase a vote and give a term two leaders.

**Cause.** The terms of earlier releases do not show whether they followed a cold start, so the disks looked like [a shard beside a forked copy](store-forked-term.md).

**Fix.** A replica reports that it started on an empty directory. If those and the suspected forks were together a majority of damaged disks, a term of an
earlier release no longer counts as a fork. New terms carry their mark in a positive id, so they can be told from those of 0.3.0, and keep the stricter rule.

The repair now renames only `raft.log`, to `raft.log.discarded`. The replica keeps its ledger, and reads its term from that file, so it votes in no term twice.

**What still waits.** The same shard with an old disk in place of the empty one, or stopped during an election. No rule can open it. Its three disks are a log with
entries that a later term skips, that later term, and a shorter log. `ForeignDirectoryTest.stopsIfLaterTermOfCopySkipsBookingOfOneReplica` builds the same three from one
foreign directory and a follower that was down, and there the skipped entry is an acknowledged booking. The random faults apply the repair only to such disks.

**Tests.** `MigrationTest.opensVersion1ShardWithDeposedLeaderAndLostDisk` and `repairOfVersion1ShardKeepsVoteOfDeposedLeader`.
`opensVersion1ShardWithDeposedLeaderAndOldDisk` and `opensVersion1ShardThatWasStoppedDuringElection` are expected to fail.

**Cost.** A lost disk together with a foreign directory of an earlier release, which is a damaged majority of three, can overwrite bookings whose commit was not recorded.
