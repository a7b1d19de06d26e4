# Work before a cache's read turned its pacing off

Found by a model tester. A handler spent 25 ms before `get`. After a flush of Redis no load was paced, 23% of the requests were answered after 20 s, and 2,367 of 11,975 took over 1 s.

**Cause.** `RefillLimiter` left the load of a request over `promptShedTime` old for the server to decide. A plain database decides nothing, and queues it.

**Fix.** That exception applies only if `BacklogSource.hasAdmissionControl`, as for a `ReportedBacklog` and the chain's shards. So the chain is unchanged.
The tester's script now answers 85% after 20 s, and no reply takes over 1 s.

**Test.** `RefillLimiterTest.leavesAnOverdueCallOnlyToAServerWithAdmissionControl` failed before.

**Cost.** While such a database has a backlog, a request that was delayed earlier is shed like any other, and so later than `promptShedTime`.

## That fix shed healthy pages

A model tester read 20 to 100 uncached rows for each page, with the database at 25% to 65%. 46 of 431 pages got 429, against none before.

**Cause.** Pacing had only the limit for a lasting overload, which two overlapping pages exceed.

**Fix.** `LoadPacer` lets the loads of requests over 20 ms old exceed it, until the backlog reaches 75% of the timeout or has been over the limit for a whole timeout. Now no page fails, and the cold cache still answers 85% after 20 s.

**Test.** `HealthyLoadTest.overlappingPagesOfDelayedRequestsAreLoaded` failed before.

**Cost.** At the start of that overload, 106 of 11,975 replies take over 1 s. Younger requests still have no allowance, and 17 of 387 such pages were shed. No fix for those was tried
(`overlappingPagesOfPromptRequestsAreLoaded`, expected to fail).
