# The known issues and their tests

**Problem.** The [known issues](../docs/known-issues.md) had 2,200 words, mixed bugs with limits of the design, and said only that "most" have a test. Nobody could tell whether a line was still true.

**Rule.** A bug has a line and a test with `@ExpectedToFail`, which fails the build once the bug is gone. A limit of the design has no test, and is stated on one page. 20 tests were added, each checked to fail at the assertion that it states.

## What the check found

| line | finding |
|---|---|
| A long export has its later queries shed | No longer true: `HiddenShedTest.exportThatOutlastsItsTimeoutIsCompleteOnAnIdleServer` passes. Deleted |
| A slight overload starves a critical route | Its test passes, so the line looked obsolete. It still fails with 2 of 36 seeds, against 29 for the earlier gate. One of those seeds became its test, and it was then fixed |
| Separate pools share a limit | Its test passes too. With service times of 100 and 194 ms, the slow route gets 5 of 72 answers/s in three of three seeds. Kept |
| A resumed gateway refuses after up to 180 ms | Worse than stated: 251 ms after a 3 s pause at 3,000 requests/s, and 346 ms after 5 s at 4,000 |
| A stall beside a stale route | The old machine's stall does it in 36 of 36 simulations, and the follower's in none. The latter was seen only on real processes |
| Refusals of 53 and 54 ms in `two-overloaded-tiers` and `short-timeout` | No longer true. `IncidentsTest` now requires both to pass with CPU costs |
| One in 400 healthy services is limited | 3 of 700 new seeds. With the 8 of 2,400 before, about one in 300 |

## Tests by issue

| issue | tests that are expected to fail |
|---|---|
| A plain copy | `MismatchedFilesTest` |
| A silent or killed replica of three | `StoppedReplicaTest` |
| A death during a move | `ReplacementTest` |
| Five replicas | `CutLinkOfFiveTest`, `StaleRouteOfFiveTest` |
| Shards of earlier releases | `MigrationTest` |
| A later expiry | `RelapseTest` |
| A narrow range | `SweepTest` |
| Renewing a token | `ServiceSessionTest` |
| The advertised capacity | `AdvertisedCapacityTest` |
| Old event logs | `ValidityTest` |
| The least possible loss | `LeastLossTest` |
| Eviction by frequency | `SteadyStartTest` |
| The heap of a simulation | `SimulationMemoryIT` |
| Small forms | `MachineSizingTest` |
| `shed_latency` under CPU limits, packet faults, slow links, queues, heavy tails, steep slowdowns and after a pause; `amplification` after a backlog | `BrokenPromisesTest`, `RandomIncidentsTest` |
| A gateway that resumes during a partition | `OutagePatternsTest`, through `KnownCpuFailure` |
| Connections without a reply | `ConnectionAdmissionTest`, `ConnectionAdmissionTimingTest`, `ConnectionReserveTest` |
| A gateway that is out of CPU | `ConnectionLimitsTest`, `CpuShortageTest` |
| Bots | `ClientControlsTest` |
| Replicas out of CPU, `on` against `off`, short outages, riders, refills behind bookings | `AvoidableLossTest`, `RandomIncidentsTest` |
| Queued bookings | `QueuedBookingLimitTest` |
| Slow answers at the start of an overload | `WorkerStageTest` |
| A start in an overload | `StartInOverloadTest` |
| Healthy services | `HealthyServiceTest` |
| Slowdowns, stalls and closed-loop clients | `LateDetectionTest`, `SharedThreadsTest` |
| Undeclared asynchronous work | `LongPollsTest` |
| Separate pools | `SeparatePoolsTest` |
| A lowered `limit.max`, nested permits and fixed limits | `WorkerGateTest`, `TaskTreeTest`, `HiddenShedTest` |
| Slow gRPC loads | `InterceptorsTest` |
| `invalidate`; a cache's sheds | `ClockSkewTest`, `MeasuredBacklogTest`, `HealthyLoadTest` |
| A client's resend | `FailoverRequestFactoryTest` |
| `OBSERVE_ONLY` | `ObserveOnlyTest`, `SharedThreadsTest` |

## Bugs without a test

| issue | why |
|---|---|
| The loss of a zone | Seen on real processes. Nine small simulations of a zone's partition or pause all kept `shed_latency` |
| `thousand-nodes`; the first second at a million requests/s | They need 32 cores and real processes |
| Steal time; a busy host; an h2c client that resends at once | They depend on the host's scheduler, or on real sockets under a CPU quota |
| A simulation that recovers near a CPU limit | The one recorded case is of nodes that have since been replaced |
| A host lost just after an admission; the pause of `up`'s load | They need several real runners, and the first a loss between a commit and the next report |
| A slow check of hundreds of faults | It would be a limit on wall time, and take minutes |
| `amplification` in transit, or under five requests/s | Two simulations at 2 and 4 bookings/s with a failing store kept the bound. A batch in transit was not tried |
