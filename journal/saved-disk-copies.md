# Each `up` doubled the data on disk

Found by a model tester. On a disk that was 45% full, the second or third `up` hung or failed.

**Cause.** For `--disk old`, every start copied each replica to `data/NAME.saved`, and nothing removed the copies.

**Fix.** The runner keeps each file open and remembers its length, which is enough for files that are only appended to
or replaced. `up` deletes the copies of earlier releases where the replica itself has files.

**Test.** `DirectoriesIT.leavesNoCopyOfTheData`, `NodeDisksTest`.

**Cost.** The space of a file that existed at the start is freed only when `up` ends.
