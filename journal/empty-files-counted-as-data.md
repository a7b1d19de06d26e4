# `up` started a shard whose files were all empty

Found by a model tester. Every file of one shard had length 0, as a copy to a full disk leaves them. `up` served, and
22 of 50 seats were sold again.

**Cause.** The check for a shard without files tested only the files' names.

**Fix.** A replica counts only if its `raft.log` has a valid header, on one host and on several. Since a file is
created atomically with its header, an invalid one also shows that the shard has run, even without `data-layout.json`.
A first attempt accepted a valid header in either file, and still lost the bookings if only the logs were empty.

**Test.** `DirectoriesIT.refusesToStartShardWhoseFilesAreEmpty`.

**Cost.** None.
