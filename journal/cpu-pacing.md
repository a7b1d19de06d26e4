# A loop paces itself under its share of the CPU

## Problem

The stored incidents 8100225 and 8100269 had begun to end `degraded`. In 8100225, ten booking nodes have a quota of 0.047 cores and use all of it when healthy. Their requests
need under a tenth of that; the rest is wake-ups, pings and feed polls. A delay of 40 ms made riders retry, and the nodes were then stopped for 64 ms at a time, which is nearly
half of the timeout. Gateways pinged and hedged, riders retried, and the nodes never left that state.

The law that it violates is the second: goodput must not fall because more load is offered. The [stall backoff](wake-ups-used-the-cpu-quota.md) was meant to prevent this. But it acted
only after three stalls, its cycle of at most 15 ms bore no relation to the CPU that the node had, and it switched itself off after long stalls. The commit that tipped these two incidents was not looked for,
since both sit so close to their quota that any change of timing can. 8100269 recovered again under the next arrival streams, with no change of the controls.

The same cause lay behind about half of the incidents that broke `shed_latency`.

## Design

`CpuBudget` is a token bucket of the loop thread's CPU time, and the loop sleeps while it is empty. So the cycle settles where wake-ups and work together fit: `cycle = wake-up cost / (share − request utilization)`.
The share is 95% of the declared quota. If the loop stalls three times all the same, the share is 90% of what it got between the last two stalls, and then grows again.
`EventLoopQueue` sizes its slices so that one cycle uses the share of 15 ms. This replaces `StallBackoff` and the fixed slice of a throttled loop.

Figures are simulated, one run each, with a recovery window of 4 s, before the edge cache joined `on`. Single incidents near their limit swing widely between variants.

## Incidents with little CPU

58 stored incidents from 8100000 to 8100299 with a quota or a `cpu_limit` fault, and mostly a low load.

| variant | lost above the bound | late failures | break `shed_latency` | not recovered |
|---|--:|--:|--:|--:|
| The stall backoff | 131,417 | 215,155 | 32 | 3 |
| A bucket with a learned share only | 110,573 | 170,581 | 29 | 2 |
| **And the declared quota** | 104,693 | 160,923 | 27 | 0 |
| The same, with cycles of at most 15 ms instead of 30 | 112,028 | 166,591 | 28 | 2 |
| The same, with at most 60 ms | 104,893 | 166,241 | 29 | 1 |
| The same, also sleeping while work waits | 111,338 | 163,483 | 26 | 1 |

Seed 8100225 went from 10,801 lost and `degraded` to 793 and `recovered`.

## Overloads

28 small chains whose gateways or booking nodes get up to 2.5 times what their CPU can serve, over h2c. About half have a declared quota.

| variant | lost above the bound | late failures | break `shed_latency` |
|---|--:|--:|--:|
| The stall backoff | 455,112 | 634,428 | 17 |
| The bucket alone | 386,513 | 461,756 | 18 |
| And long sleeps count as lag, so that the queue admits | 473,088 | 579,079 | 16 |
| And a declared quota also delays waiting work, with slices of 0.15 ms | 455,795 | 186,877 | 10 |
| The same with slices of 0.5 ms | 369,901 | 410,659 | 14 |
| Slices sized for a cycle of 7 ms | 530,350 | 222,654 | 11 |
| Of 10 ms | 447,189 | 168,341 | 9 |
| **Of 15 ms** | 374,267 | 112,304 | 9 |

With the [resends](overdue-requests.md), a cycle of 15 ms gave 378,027 and 131,233, and one of 20 ms 361,917 and 182,367.

## What failed

- **A learned share that also delays waiting work.** It lost 604,140 against 491,887 in the overloads, since it stays too low after the limit ends. Letting it double each second while work waits still lost 5% more.
  So an undeclared limit still stalls an overloaded node, and its refusals are still late.
- **Learning from two stalls.** No gain, and more late failures in the overloads: 242,565 against 131,233.
- **Counting every sleep over 5 ms as lag.** Nodes that only batch their wake-ups then queued their requests: 26 incidents broke `shed_latency`, against 22 with 15 ms.
- **Pacing the replication loop.** `store-cpu` lost 13,658 requests against 14,667, which is within its noise. Not kept.
- **The first guess** was that a shorter slice is always safer. A slice costs several system calls whatever its length, so 0.15 ms wasted up to half of a small quota.

## On real processes

One gateway with `cpu: 0.1` got 1,000 requests/s over h2c, and twenty times that for 4 s. Refusing alone then takes most of its quota. The builds alternated on three cores of a busy host, and each figure is one run.

| build | lost of about 80,000 | lost bookings | late failures |
|---|--:|--:|--:|
| The stall backoff | 61,895; 69,275; 63,543 | 0; 0; 0 | 22,549; 27,670; 13,056 |
| Pacing, where a learned share of over half the quota also delayed waiting work | 73,534; 78,514 (invalid) | 32; 45 | 31,655; 26,717 |
| **Pacing, where waiting work gets the whole quota** | 68,800 | 14 | 39,258 |

In the second row the process used 0.08 cores, and answered no read for seconds: the compiler had lowered the learned share to about what the refusals need. The simulation had not shown that.
Two more runs of the last row on shared cores were invalid, and lost 65,924 and 93,168.

**So the simulated gain in overloads is not confirmed.** In this one case pacing is no better than the backoff, and may be worse. A milder overload, and nodes that are only near their quota, were not run on real processes.

## New incidents

The stored incidents 8101000 to 8101299, which nothing was tuned on, against the results of 0.4.0. The build also has the [resends](overdue-requests.md), the edge cache, cheaper HTTP/1.1 and new arrival streams,
so the gain is that of all of them. It was measured before the change of the last row above, and before the CPU costs were calibrated again.

| per incident | 0.4.0 | now | with uncooperative riders (157) |
|---|--:|--:|--:|
| Lost above the bound of 0.4.0 | 1,957 | 1,128 | 3,050 to 1,854 |
| Lost bookings | 55.4 | 44.0 | 93.4 to 70.4 |
| Late failures | 1,517 | 687 | 2,248 to 1,262 |
| Incidents that break `shed_latency` | 48 | 29 | 26 to 15 |

Of the 151 with no CPU limit, 4 break it, against 15. Of two sets of 100 small chains that are 65% to 85% busy and get one mild fault, 3 and 2 lose more than with controls off, by at most 67 requests.

## What the simulation leaves out

A real thread's CPU clock omits the compiler's and the collector's threads. The simulation charges compilation to the loop, so a simulated loop sees it at once, and a real one only through its stalls.
The process's own CPU clock would be the better signal, but the JDK gives it only in steps of 10 ms, which is 200 ms of wall time at 0.05 cores. That was not measured again here.

## Collections that passed for a quota

Three collections within a second made a loop learn a limit, and shed for up to 8 s. The collector's pauses no longer count as stalls. See [million-requests.md](million-requests.md#the-first-seconds-with-controls-on).

## A backlog that passed for a clock offset

With pacing, a rescue after 145 s of collapse recovered two seconds sooner, and then broke `amplification`. `TransitEstimator` takes the least transit time of the last minute as the offset between two clocks.
A socket backlog that stood for longer was learned as that offset, so the node took expired requests for fresh ones, and refreshed their keys at 4,000 a second.
No window now ends while the loop lags. The test is `TransitEstimatorTest.doesNotLearnTheStandingBacklogOfALaggingLoop`.

## Still open

The next calibration made seed 8100225 `degraded` again. [throttled-callers-probe-less.md](throttled-callers-probe-less.md) has the fix.

Below about 0.03 cores, the pings and feed polls of a booking node fill its share by themselves, and compilation halves the rest. Seeds 8100041, 8100079 and 8100088 lose as much as before.

In `store-cpu`, the first stall of the replicas looks like a pause of the shard, in which waiting saves bookings. The leader then gets 25 ms of CPU a second while it compiles, of which its samples take 7.
It commits almost nothing, and what was sent to it fails late. Only refusing every unanswered booking at about 42 ms would pass.
