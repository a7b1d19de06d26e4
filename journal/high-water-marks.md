# High-water marks outside the data

**Problem.** Replicas compare their directories only with each other. So a majority from another chain was served, and an old directory of a single replica counted as a restored
backup. Both sold seats twice without a message. Several checks had been added for missing files, each with its own manual override, but none could see files that were merely old.

## What a mark holds

| option | result |
|---|---|
| A chain id that `up` draws and writes into each file | Rejected on paper. New hosts would need a coordinator, and files of earlier releases have no room for it |
| The log's position | Rejected on paper. A copy with every booking but an earlier term would be refused, although it has lost nothing |
| **The id of the shard's first term, the booking count and the ledger's hash** | Chosen. Raft already agrees on that id, and the hash covers directories of every release without a migration |

## Where it is checked

| option | result |
|---|---|
| In the runner, by reading the files before a start | Rejected on paper. It reads a ledger of up to 2 GiB twice, sees only one host's replicas, and misses a `restart` |
| In each replica as it loads | Rejected on paper. A follower may rightly be behind the mark, so it could only check the id |
| **In a replica that has just been elected** | Chosen. A leader has applied every committed booking, so one comparison covers old, empty, foreign and forked directories, for any replica count |

The price is that the wrong directories elect a leader, and so gain a term, before they are refused. The shard's own directory beside a foreign majority stays unchanged, but reports itself as the foreign one,
so `up` leaves that advice out.

## Several hosts

A host that returns from an image of its whole disk brings old marks too, so every host keeps the marks of all shards. The first design merged the stored marks of all hosts at all times.
One host with the file of a copy that had run by itself would then have raised everyone's mark past the real ledger, and stopped the shard at its next restart. Now a host takes stored marks only while it starts.
Afterwards it takes only what running replicas have reported.

## The explicit restore

An option of `up` would stay in a service file and disable the check for good. Deleting the file would not work with several hosts, which would send the marks again.
`marisol restore` is a separate command, and writes a time that voids earlier marks on every host. It also replaces the earlier override for a shard without files,
which was to delete `data-layout.json` and create a directory.

## Marks that are exact after a crash

Replicas first reported their marks every 100 ms, and `up` saved them every 200 ms. After a crash the mark was 64 bookings behind in one run, and directories that lacked only those were served.
A clean stop needed its own protocol ([a fixed wait had no effect](outside-check-of-saved-bookings.md)).

| option | result |
|---|---|
| Sync the mark before each acknowledgement | Rejected on paper. It adds a third sync to each commit, in series |
| Write it to the pipe before each acknowledgement | Rejected on paper. What is in the pipe is lost with `up` |
| A memory-mapped file | Rejected on paper. A user who copies over it, or a full disk, kills the replica with SIGBUS |
| **Each replica overwrites a 32-byte file before it publishes a batch's results** | Chosen. The page cache outlives every process. `up` reads these files at a start, before it launches a replica, and every 200 ms |

That deleted the mark event, the command that asked for it, and the protocol of the stop. The file is opened for each write, so deleting it does not end the marks silently.
`up` deletes the files once the JSON file has their marks, so that afterwards they hold only what this start has observed. A power loss of the leader's host still loses the last 0.2 to 0.5 s.

The sync was later tried, by opening the file with `DSYNC`. In three alternating runs of 2,000 sequential bookings on three replicas, the median rose from 2.17, 1.94 and 2.40 ms to 2.72, 3.13 and 2.66 ms,
and the write blocks the replication loop for as long as the disk takes. It was left out. It helps only if a power loss is followed by putting back, for a majority, a copy from the last half second before it.
Syncing a mark beside the log's own sync would cost no time, but that mark would include bookings that may never commit, and so refuse a healthy shard.

## A host with the marks of a copy

A host whose directory had run by itself kept its higher marks after its data was moved away. Its replica caught up, and when it was elected it neither served nor gave up its role.
Now a replica that lacks its mark refuses to be measured, which also keeps `failover` from choosing it, and a refused leader transfers to a follower that answers.
Handing over blindly was rejected: if all directories are old, the terms would rise without end, and after 256 of them the shard's id is gone.
After 2 s beside a serving leader, the replica reports the mismatch.

A host that started still adopted those marks, so a rolling restart would have left no replica that may lead.

| option | result |
|---|---|
| Adopt a reported mark in place of a stored one, whenever there is one | Rejected on paper. A host that was cut off reports an old mark, and old directories would then be served |
| The starting host ignores stored marks of shards with a leader | Rejected on paper. It may hear only the host with the wrong marks |
| **Once a shard has had a leader, a host shares only what running replicas have reported** | Chosen. By then a stored mark can no longer keep wrong directories from serving |

The first version failed its test. It used only the reports of the host's own replicas, and the replica under a wrong mark makes none. A host without any report for a shard still shares the stored mark, which shows that it is of another chain.
When the whole chain starts, a higher mark may be the right one, so it is still adopted, and the shard waits for the operator.

The checks for missing files remain, since a directory of an earlier release has no marks until its first start,
and they refuse before anything is written.

**Tests.** `HighWaterMarksIT`, `ChainMarksTest`, `MarkGuardTest`.
