# A later term of a foreign directory replaced acknowledged bookings

Found by a model tester, on real processes. With one follower down, a shard acknowledged a booking and stopped. One directory was then
replaced by that of a copy that had run by itself, or of another 0.2.0 chain. The booking was gone, and its seat was sold again.

## Cause

The gate called two histories contradictory only if one lacked a *recorded* commit of the other. The commit index reaches the disk after
the acknowledgement: 0.1 s later on a fast disk, never on an idle slow disk, and never in format version 1.

## Options

| option | result |
|---|---|
| Write the commit index on slow disks and at a clean stop | Leaves the window after a kill |
| Acknowledge once a majority has synced the commit index | Rejected on paper. Every booking pays a second round trip and sync, and old directories gain nothing |
| Wait whenever a minority's later term lacks another replica's entries | A deposed leader and one lost disk would stop a shard. Used only for the terms of earlier releases |
| **Mark the first term after a cold start** | Chosen. It adds no write and no message |

A copy always begins with a cold start, in which every replica is in its gate at once. The shard then resumes from its longest log, and no
earlier leader is alive to extend that log. So no replica of the same shard holds entries that the next term skips, while the copy's
original does as soon as it appends one. Replicas inherit the term of the last cold start through their gates, and the leader stores the
mark in the sign of its term id. The ids of earlier releases are zero or negative, which reads as marked. The format stays at version 2.

A marked term that skips entries makes the shard wait, unless a majority, or a replica that has passed its gate, has a later term than those entries.
So does a log whose 256 listed terms no longer reach back to them. The first version exempted only recovered replicas. One `FOREIGN` seed in 5,000
then hung without a message, because the later term was on a replica that still waited for a lost entry. `HistoryComparisonTest` covers that.

## Cost

No latency. A probe reply has four more bytes. In two correct states the shard now waits for the operator, since they equal a fork:

- A replica is restored from a backup with uncommitted entries that every disk had lost before a cold start, while another has lagged ever since.
- Directories of an earlier release hold a deposed leader, and only a minority has the later term. The `FOREIGN` schedule, which stops a third of
  its seeds amid faults and migrates them, got there in 15 of 1,000 seeds with three replicas and 8 of 600 with five, always with a damaged disk.
  It now applies the repair that the message names, after the migration only, and still checks every acknowledged booking. An exception for empty disks [lost bookings](store-upgrade-waits.md).

## What cannot be detected

A gate sees only the disks. Each remaining row of `docs/store.md` has a twin with the same bytes, in which the shard must serve.

| row | twin |
|---|---|
| No other replica holds data | The other chain, restored from its one surviving directory |
| A majority is from one other chain | That chain, with one foreign directory, which it must survive |
| The copy only added bookings | A cold start while one disk accepts no write. The others acknowledge bookings, and one of them is restored from a backup. Those bookings must survive the loss of that one disk |
| The directory shows no commit | The shard's first leader, which wrote one entry and was cut off |
| A version 1 log ends in an earlier term than a majority's | A deposed leader, as at any upgrade after a partition |
| The only replica has an old directory | The same shard, stopped when the backup was taken |

## Tests

`ForeignDirectoryTest.stopsIfLaterTermOfCopySkipsBookingOfOneReplica` and `stopsIfTwoCopiesOfFiveSkipBookingOfOneReplica` copy the disks at
the instant of the acknowledgement. All seven cases fail without the fix. `opensWithDeposedLeaderAndOldDisk` keeps the twin available.
