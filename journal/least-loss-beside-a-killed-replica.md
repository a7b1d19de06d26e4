# The least possible loss exceeded the real loss

**Found** by a model, in a rerun of the published incidents. In seed 8101916 a replica is killed and another restarts. The run lost 2,664 requests, and
reported a least possible loss of 48,948.

**Cause.** The bound assumed that a restarted replica waits for a majority of the others. That ended when the store began to exclude a killed replica, and the bound was not changed with it.
No release has the error.

**Fix.** `FaultTimeline.findRejoin` does not wait for a replica whose process ended before the restart. That is looser than the store's rule, so it stays a lower bound.

**Test.** `LeastLossTest.restartBesideAKilledReplicaEndsTheOutage`, which failed before the fix. The seed now reports 1,775 for the same loss of 2,664.

**Cost.** The bound omits the outage if a restart follows a kill too soon for the exclusion.
