# A fresh chain shed bookings in its first second

Found by a model tester. At 120 requests/s on three cores of a busy host, the first second of load on `marisol up` had 9 to 28 sheds in each of six runs, all at the shard's leader.

**Cause.** A leader whose loop lags sheds a booking if its pending commits would take 30% of the remaining time, at the measured rate of commits. Class loading makes the loop lag and the
first commit slow. That one sample was then taken for the time of each pending commit, although they share the next sync: 29 of them after a first commit of 200 ms were predicted to take 4.1 s.

**Fix.** `CommitLatencyEstimator` predicts no queue until the leader has finished 64 commits. Three runs on real processes had no shed, against 18, 7 and 8 in the runs between them without the fix.

**Test.** `CommitLatencyEstimatorTest.slowFirstCommitDoesNotPredictTheRateOfCommits` failed before.

**Cost.** A new leader that is out of CPU limits its queue only by the deadlines for its first 64 commits. A higher first load can outlast those commits, and was not measured.
