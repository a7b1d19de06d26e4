# `up` hung on a copy of a running chain

Found by a model tester. A snapshot fell between the copies of each replica's two files. `up` on the copy stayed at "Starting", and printed no cause.

**Cause.** Every replica discarded a log whose snapshot its ledger lacked, and then retried without reporting a conflict.

**Fix.** The replicas report `DirectoryConflict.LOG_LOST`, with which `up` ends. The manual says to stop a chain before a backup. Such a copy still cannot be served.

**Test.** The store's test of that conflict; the original case was rerun on real processes.

**Cost.** None.
