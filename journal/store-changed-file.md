# A deleted ledger kept a chain from reopening

Found by a model tester. A running follower's `bookings.log` was deleted. The next `up` failed with "format version 0".

**Cause.** An append created the file again without its header. If the file was already open, appends went to the deleted file.

**Fix.** `FileStorage` keeps the key and size of each file that it has written, and checks them at each sync. On a mismatch the replica
rewrites the file from memory before it acknowledges. The same holds for `raft.log`.

**Test.** `DataDirectoryTest.rewritesFileThatIsDeletedOrShortenedWhileInUse`.

**Cost.** Two more `stat` calls per sync, not measured.
