# Wake-ups used up a CPU quota

`CpuBudget` has replaced the backoff of this page: see [cpu-pacing.md](cpu-pacing.md).

**Symptom.** Found by `marisol search`. A node whose requests needed a fraction of its quota was throttled all the time, for 40 to 170 ms at once,
so its refusals were late. A gateway with 60% of the CPU that it needs answered 15% of its requests.

**Causes.**

1. At 1,000 requests/s a gateway's polls take 0.16 cores, and its requests 0.016. It kept that poll rate after each stall.
2. `EventLoopQueue` handed out all its room as slots at once. Decoding them took several stalls, during which nothing was refused and
   the admitted requests expired. A slice of 0.5 ms with its replies also took a whole run between two stalls.

**Fix.** Both parts belong to `admission`, so controls off are unchanged. The only signal is the loop's own delay.

- `StallBackoff`: after three stalls of 15 ms, each within 1 s of the last, a loop polls once per half of the stall, and at least every 15 ms. That halves every 3 s.
- While it is throttled, slices take 0.15 ms. In an overload it then decodes at most 1.5 reads per task of the last slice.
- The backoff's sleep counts as busy in the advertised capacity, and as lag in a leader's assessment. Without the latter, a shard in a surge had 5 to 8 elections.

Simulated once each, with a recovery window of 4 s, on incidents with a CPU limit that nothing was tuned on. "After" also has
[the listener's fix](hedges-kept-http1-gateways-overloaded.md), [the leader's](throttled-leader-kept-its-role.md) and other fixes of that day.

| incidents | lost requests | lost bookings | late failures | incidents with one |
|---|--:|--:|--:|--:|
| 75 of `docs/broken-promises.csv`, under 15,000 requests/s | 295,485 to 230,665 | 6,404 to 5,010 | 696,905 to 598,248 | 71 to 55 |
| 110 of `search --vary all --scale 1` from seed 8300000, likewise | 136,559 to 130,878 | 5,394 to 5,300 | 289,370 to 277,612 | 25 to 26 |
| 40 random h2c overloads of a gateway or booking tier | 1,256,820 to 1,091,628 | 1,705 to 1,214 | 2,130,912 to 1,319,788 | 34 to 25 |

On 73 other incidents of the CSV, used for tuning, the backoff alone took the loss from 287,877 to 246,550 and the late failures from 374,348 to 264,347.

| what failed | result |
|---|---|
| Backoff in the replication loop too | No change: 248,208 lost against 248,077 |
| Reserving twice the iteration time for the answer | More loss in a surge: 25,226 against 20,021 |
| Short slices in every loop | An unthrottled real gateway answered 129,000 to 151,000 reads/s, against 76,000 to 206,000 with a median of 188,000 |
| Slots for a tenth of the room per slice | More loss on 43 overloads: 348,562 against 340,052 |

**Tests.** `CpuShortageTest`, `LoopPacerTest`, `AvoidableLossTest.gatewaysWithOverHalfOfTheCpuThatTheyNeedServeAThirdOfTheLoad` (now 50%).

**Cost.** For up to 9 s after the last stall, each pass through that node takes up to 15 ms more, the advertised capacity is about the present load, and a leader
runs no trials. A busy host or a long overload can start the backoff too. Single incidents near their limit lose more: one of the 225 went from 26,454 to 58,187.

**Regressions**, found by model testers.

- One stall renewed the backoff. So a 40 ms stop every 5 s kept a slow leader in its role, which lost 8,863 bookings against 49, and held the advertised capacity at the present load.
  Now only two stalls within 1 s renew it: `LoopPacerTest.isolatedStallsDoNotProlongTheBackoff`. The cut-off shard below then has 478 late failures.
- A leader that slowed tenfold during its backoff still kept its role for 9 s, and lost 3,302 bookings. It now runs trials if its requests fail or its services take over a tick, and loses 428:
  `CpuShortageTest.faultyLeaderIsReplacedWhileItPollsLessOften`. Running them throughout the backoff lost 51 there, but their CPU took a busy shard from 29 lost to 2,113.
- A booking tier at 0.02 cores for three times 1 s had no late failure, and then 1,215 to 1,709. Without the backoff it had 0 to 74, but the cut-off shard has 13,989 again. A half-life of 1 s
  gave 1,288 to 1,983. The next section has the fix.

## Sleeping that cannot help

The sleep alone caused that regression. At so low a quota no cycle fits, and a loop that was still sleeping when the limit returned began with a backlog of 220 to 310 requests, against 36 to 134.
Riders hedged, and the backlog was refused late. Now a stall of over 100 ms within 30 ms of the last suspends the sleep for 3 s. Slices and slots stay paced.
Tests: `briefShortageOfCpuInTheBookingTierCausesNoLateFailure` and `LoopPacerTest.stopsSleepingIfLongStallsFollowEachOtherAtOnce`.

| variant | late failures in six seeds | elsewhere |
|---|---|---|
| Before | 1,215 to 1,779 | |
| No backoff | 0 to 96 | |
| Sleeps of all nodes aligned to the wall clock | 757 to 1,745 | |
| A cycle of 40 ms after a long stall | 407 to 1,855 | |
| Old retries are exempt from their limit | 1,161 to 1,992 | |
| Any long stall ends the backoff | 0 to 96 | One incident went from 82 lost to 2,966 |
| Two close ones suspend all of it | 0 to 28 | Gateways with 60% of their CPU answered 27%, against 50% |
| **Two close ones suspend the sleep** | 0 to 232 | Those gateways answer 43% |

On the 73 tuning incidents the loss went from 237,407 to 236,730, and the late failures from 239,938 to 239,683. On 100 new ones of `search --vary all --scale 1`, from seed 9710000 and under 10,000 requests/s,
it went from 68,250 to 68,243, and from 68,054 to 74,806. One incident, a booking tier at 0.024 cores for 4 s, has 6,081 of that rise; three other seeds of it have 30,740 before and 32,042 after.

Two other figures that were taken for its regressions do not depend on the backoff. With and without it, six seeds of the throttled store have the same 62 to 460 late failures,
and replicas that are all out of CPU lose the same 3,250 to 3,760 requests, within 11.

## Still open

| test of `BrokenPromisesTest` | late failures | why not 0 |
|---|--:|---|
| `retriesForACutOffShardAreRefusedInTimeByBusyGateways` | 13,173 to 344 | The backoff decays until the loop stalls again, for 51 ms at 0.075 cores. A half-life of 10 s and a cycle of 20 ms left 382 |
| `h2cSurgeBeyondAGatewaysCpuIsRefusedInTime` | 38,829 to 5,514 | A stall takes about 40 ms, and what arrives in it takes two runs to read. The quota is unknown until the first stall |
| `throttledStoreCausesNoLateFailure` | 131 to 460 | See below. The fixes of this page alone left it at 131 |
| `http1GatewayOutOfCpuRepliesToEveryRequest` | 26,432 to 26,939 | No fix is possible. The gateway has 40 ms of CPU a second. Reading and answering 1,500 requests on open connections takes 70 ms, and accepting them 115 ms more |

A store with 0.012 cores spends 10.4 of its 12 ms a second on its ten samples, so it answers almost nothing. Its callers cannot tell that from a pause, after which
their calls would be answered, and `cpu_limit` has no exemption. A model tester's trial refused every call that was unanswered at 40 ms: it multiplied the loss by 5.6.

`replicasOutOfCpuKeepCommittingBookings` still loses nearly every booking. At 0.02 cores, with each charge doubled for compilation, a follower has 10 ms a second, and
spends 8.5 on its stalls and samples. The backoff in both loops lost 2,387 bookings against 2,370, and moving the leadership at every stall 2,299.
Cheaper samples and longer Raft timeouts were not tried.
