# A single replica started empty, and its seats were sold twice

`marisol restore`, in `high-water-marks.md`, replaces the creation of a directory as the way to accept an empty shard.

Found by two model testers. A `restart` after the replica's directory had been moved started it empty, as did a host that returned with a new `--output`.
In both cases 17 of 40 bookings were missing, without a message.

**Cause.** Only the start of `up` checked for a shard without files, and only against its own directory's record.

**Fix.** A restart fails if the whole shard is on this host and has no `raft.log`. A host without a directory for such a shard first waits for the reports of the
other hosts with replicas, and exits 2 if one serves or has files. It creates the directories only afterwards, since creating one is how an operator accepts an empty shard.

**Test.** `DirectoriesIT.refusesToRestartOnlyReplicaWithoutItsFiles`, `refusesNewDirectoryForTheOnlyReplicaOfShardThatHasRun`.

**Cost.** At the first start with `replicas: 1`, a host starts its nodes only once it has heard from the others.

Three hosts with three replicas did the same after a restore of `data/` that lacked one shard. A host that has other shards' files and no directory of a replica now waits
for a host with that shard's files, as it did with a `data-layout.json`. `refusesToStartShardWhoseFilesEveryHostHasLost` covers it.
