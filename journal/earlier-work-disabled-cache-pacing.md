# Work before a cache's read turned its pacing off

Found by a model tester. A handler spent 25 ms before `get`. After a flush of Redis no load was paced, 23% of the requests were answered after 20 s, and 2,367 of 11,975 took over 1 s.

**Cause.** `RefillLimiter` left the load of a request over `promptShedTime` old for the server to decide. A plain database decides nothing, and queues it.

**Fix.** That exception applies only if `BacklogSource.hasAdmissionControl`, as for a `ReportedBacklog` and the chain's shards. So the chain is unchanged.
The tester's script now answers 85% after 20 s, and no reply takes over 1 s.

**Test.** `RefillLimiterTest.leavesAnOverdueCallOnlyToAServerWithAdmissionControl` failed before.

**Cost.** While such a database has a backlog, a request that was delayed earlier is shed like any other, and so later than `promptShedTime`.
