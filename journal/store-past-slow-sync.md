# A past slow sync delayed the next election

Found by a model tester. Five seconds after one follower's 8 s sync had ended, a paused leader was replaced only after 17 s.

**Cause.** Timeouts are extended by twice the last sync, and an idle replica whose last sync was slow never synced again. A leader that
could not receive kept its term for as long. For the same reason, slow disks never recorded an idle log's commit index.

**Fix.** When the leader or the quorum would have timed out on a fast disk, an idle replica times one new sync, and that decides the extension.
A slow disk records the commit index after one idle second. Letting the extension expire was rejected on paper: it would cause
elections on disks that are still slow.

**Tests.** `StoreSlownessTest.pastSlowSyncOfFollowerDoesNotDelayElection`, `pastSlowSyncDoesNotKeepLeaderThatCannotReceive` and `slowDisksRecordCommitOfIdleLog`.

**Cost.** On a slow disk, a booking after an idle second may wait for one more sync. Not measured.
