# A replica wrote into another chain's directory

Found by a model tester. A running chain's directory was deleted and a new chain started at its path. The old replicas overwrote the new
`raft.log` files, and 3 million bookings did not reopen.

**Cause.** `FileStorage` locked a file once, and then resolved every name through the path. The next snapshot replaced whatever was there.

**Fix.** It keeps the file key of its open lock file, which no other file can get meanwhile. It compares that with the key at the path before
and after opening a file, before a rename or deletion, and after each sync. A mismatch is a failed write, so the replica acknowledges
nothing more and reports why. `SecureDirectoryStream` was not used: macOS has none, and the replica would go on acknowledging into deleted files.

**Test.** `FileStorageTest.neverUsesAnotherDirectoryAtItsPath`.

**Cost.** One `stat` per sync, not measured.
