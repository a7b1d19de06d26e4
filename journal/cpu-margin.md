# Every simulation pays for CPU, and a pass has a margin

## Problem

Without a CPU limit, computation was free. A model tester paused the booking tier of a chain with two gateways for 3 s, at 58,500 requests/s and with controls off.
Real gateways ran out of their one core and stayed collapsed. The simulation recovered at once, so the safe load of `sweep` was too high.
With `gateway.cpu: 1000`, which only turned the [existing model](cpu-limits.md) on, the simulation collapsed too. So the model was adequate, and the fault was its switch.

## A chain that is scaled down

`sweep` simulates a fifth of the load on the same nodes, which would then have five times the spare CPU.

| option | why not |
|---|---|
| Give each node a quota of 0.2 cores | Wake-ups and polls do not shrink with the load. They take 0.15 cores of a gateway at 3,000 requests/s, so it would be nearly full when healthy. A quota also adds stalls that the real node does not have. Not built |
| Multiply every cost by five | The same error. Not built |
| **Multiply only the costs of each request** | Chosen, as the key `cpu_scale`. The frames of one read, the accepts of one poll and the accept queue shrink by the same factor, and the compiler is that of the full rate |

It is a scenario key so that a cell's file repeats its run. `run --scale 0.2 --simulate` does not set it, because it predicts the real run of the same command.

## The margin

| option | why not |
|---|---|
| Always charge 1.25 times the costs | No extra run, but every published loss would be that of a slower machine, and an expected collapse would pass more easily. Not built |
| Always run twice | Doubles the cost of the runs in which CPU plays no part |
| **Repeat a run in which a node used 70% of its CPU in some 250 ms** | Chosen |

The repeat's verdict is an event of the first run's log, and the checker applies it. So `marisol check` agrees with the command, and a run that is interrupted during the
repeat has an unfinished log. A separate file would have left a directory that passes. The log is still open when the runner decides on a repeat, so it cannot ask the checker for the first verdict.
It skips the dearer repeat only after 8 final seconds under 50% goodput.

## Which costs to ship

The first costs were from an AMD EPYC. The guess was that a 2.1 GHz Xeon would be slower throughout, so that one factor would do. One calibration on a busy host showed otherwise:

| µs | EPYC | Xeon | shipped |
|---|--:|--:|--:|
| A wake-up | 123 | 51 | 122 |
| A read at a gateway | 15.7 | 15.8 | 16.9 |
| A read at a booking node, with one call | 8.0 | 13.3 | 13.2 |
| A request's extra cost over HTTP/1.1 | 39 | 19 | 39 |
| Predicted over measured on the Xeon: least, first decile, median | 0.44, 0.75, 1.18 | 0.57, 0.75, 1.01 | 0.64, 0.90, 1.23 |

| option | why not |
|---|---|
| The Xeon's costs | They understate a lightly loaded node of the EPYC by more than the margin. The CPU limits of the stored incidents and of the tests would become milder |
| Time a short benchmark before each simulation | The same seed would no longer give the same record, and no one factor relates these two machines. Not built |
| Read the last calibration from the home directory | A result would depend on a file that nothing names. Not built |
| **Fit to the higher use of the two in each workload, and take a file from `MARISOL_CPU_COSTS`** | Chosen |

The fit used `CostFit` on the Xeon's `observations.json`, with each `cores` raised to what the EPYC's costs predict. The EPYC's own measurements were not kept.
Five more chain tests failed with these costs. Three set a CPU limit that was chosen for the earlier costs, and two lost 3 requests instead of 0 and 51 bookings instead of at most 40.
The chain's tests now keep the earlier costs, so those five results are open weaknesses of the controls on a slower processor, and no test shows them.
`collapsesWithTheCpuAtWhichRealProcessesCollapsed`, which was expected to fail, passes.

## Against real processes

The chain of the problem above, with controls off. Loads are before its scale of 1.3. Each cell is one run.

| requests/s | real, on 8 cores | simulated at full size | simulated at a fifth, with `cpu_scale` |
|--:|---|---|---|
| 5,500 | recovered | | |
| 6,600 and 8,500 | collapsed | | |
| 10,000 and 10,312 | recovered (10,312) | recovered (10,000) | recovered (10,000) |
| 11,468 | collapsed | | |
| 12,600 and 12,625 | collapsed | at 0% goodput to its end | collapsed |
| 17,250, 26,500 and 45,000 | collapsed | | collapsed at 16,000 and 20,000 |

Neither side is monotonic: both collapse at 8,500 and recover near 10,000. The likely reason is that booking nodes get the C2 compiler from 9,230 requests/s on. The real bisection found only the upper boundary.

**A miss.** A sweep at a tenth of the size gives a safe load of 6,600 requests/s, with one seed and with three. Real processes collapsed at that load, in one run on a very busy host, and recovered at 5,500. So the safe load is up to 20% too high.
In that collapse the booking nodes used 0.87 cores each, about 19 µs for an attempt, where the costs say 13.2 and the margin 16.5. The calibration's large batches and seed 9300058 below show a gap of the same size.
With `answer` raised by 5.8 µs, the sweep gives 4,950, and is `marginal` up to about 6,100, which fits both real runs. That is fitted to this one chain, and would have outdated the agreement and the stored results, so it is not shipped.
The repair is a [cost that grows with the backlog](backlog-cost.md).

The first sweep found no hidden capacity, even at 39 requests/s. Simulated sockets hold an unbounded backlog, which may be why. Real processes were not run there.

Of [60 new incidents](../docs/simulation.md#agreement-with-real-processes), 57 agree. The first 48 had only one real collapse at a CPU limit, so 12 more were drawn from that group before any of the group was simulated. Those hold the one false pass, seed 9300058.
There a booking node with 0.47 cores gets a paused gateway's backlog at once. The simulation recovers with 1.25 times the costs and collapses with 1.56 times. The calibration shows the same gap: a booking node that works in large batches uses
0.279 cores, and the costs predict 0.191. The likely cause is the collector, which copies a backlog and is not modelled. That was not tested, and the costs were not changed to fit this seed.

## The stored incidents

They are complete scenarios from the generator of 0.4.0, in one gzip file of 187 KB. Seeds 8100002, 8100005 and 8100017 lost the same 149, 2,820 and 106,058 requests as published, at the earlier costs.
A zip with one entry each was not built, since it compresses each alone.

With CPU charged everywhere, the same controls lose 4,521 requests per incident above the bound instead of 2,750. Incidents with HTTP/1.1 riders and no CPU limit hold 1,954 of that: their connections were not simulated before, and
the generator gave them up to 22,500 requests/s for one gateway. Five of those are invalid, at 17,000 or more, and four stay degraded. The other 11 invalid incidents all have a TTL of an hour, which suggests the relapse rule. Their reasons were not kept.

## What it costs

With start-up, `cache-restart` with controls on took 7% and 11% more CPU than with free computation, at scales 0.02 and 0.2, in one run each on a busy host.

A collapse that is bound by CPU was far dearer than its measured period: its backlog drained at the speed of a core, timed out again at every tier, and was retried. `gateway-cpu` ended at 46 s and drained until 109 s.
Work is now free after the last measured request. The losses are identical, and two collapses took 17.0 CPU seconds instead of 26.3, and 23.2 instead of 29.3, with start-up.

## What the tests had hidden

These chain tests passed only while nodes took no time and did not poll in batches. Real nodes do both.

| test | with CPU | now |
|---|---|---|
| `nodeThatReturnsDuringPartitionRefusesPromptly`, both pauses | A resumed gateway refuses 1,473 requests after up to 265 ms; a booking node one after 53 ms | `KnownCpuFailure` |
| `two-overloaded-tiers` and `short-timeout` at scale 0.2 | One refusal each of 53 and 54 ms | `KnownCpuFailure` |
| `hedgedBookingsDisplaceNoFirstAttempt` | 2 bookings are shed | `KnownCpuFailure` |
| `bookingsOfAShardThatIsDown...` | 66 late refusals of reads, and 21 with zero costs | Expected to fail, and bounded at a tenth of the count before its fix |
| `bookingsThatStayQueuedAfterASurge...` | 15 late refusals, and 14 with zero costs | Expected to fail |

`KnownCpuFailure` still requires the old assertion at costs of zero. `readsThatASlowStoreLinkMakesStaleAreRefusedInTime`, which was expected to fail, now passes with no change of the controls.

## The recalibration

Waiting requests became flat and reused, and reads are served from bytes, so the costs were measured again. Only the EPYC was at hand, and its host was busy.

- **It took over 6 minutes and kept nothing when interrupted.** Rules for verdicts had prolonged the workloads: two ran for 200 s to collect 20 bookings, and five for 55 s to cover a TTL. It now takes about 5 minutes on 9 cores, and saves each workload.
- **The host matters more than the fit.** Two calibrations differed by a factor of 0.89 to 1.47 per measurement, between the first and last decile. The first ran its three heaviest workloads at once, and one gateway used 0.71 cores where the second measured 0.42.
  They are now far apart in the list. The shipped costs are fitted to the geometric mean of both. The higher of the two was not tried, since each is already about 1.6 times what a gateway used in a quieter minute.
- **The fit gave a ping 1 ms**, and 0.44 ms on the mean, because only idle workloads show pings and the host had inflated those. With five times the weight on the previous costs it is 33 µs, and the deciles of the error move from 0.81 and 1.23 to 0.76 and 1.23.
- **The factor for C2 rose from 0.46 to 0.76**, probably because the shorter warm-up leaves compilation in the window. That made the early refusal dearer, which no workload shows, and `gateway-cpu` with controls on needed longer than its test's 8 s to recover.
  Its cost is now 0.54 µs, which keeps the 0.4 µs with C2 that was measured directly.

| µs, with C1 | before | now |
|---|--:|--:|
| A forwarded read at a gateway | 16.9 | 11.2 |
| A read at a booking node, with one call | 13.2 | 7.0 |
| A request that waits | 6.7 | 3.1 |
| A request's extra cost over HTTP/1.1 | 39 | 26 |
| A wake-up | 122 | 145 |

The three chains of [backlog-cost.md](backlog-cost.md#safe-loads-against-real-processes) now have safe loads of 8,110, 4,430 and 4,520 requests/s, and real processes recovered at each, in one run.
The costs are on the safe side for a light load: with the first calibration, the gateway of `TippingPointTest` collapsed at 0.16 cores, and real ones recovered at 0.12.

Tests that compare with real runs of the earlier nodes keep the costs of those nodes. The chain's tests keep those of 0.4.0. Their CPU limits were chosen for those costs, so lower ones would make their overloads milder.

One of them had used the shipped costs: `CpuShortageTest.nodesAtTheirQuotaRecoverFromRetriesBehindASlowLink`. The new costs are higher for a nearly idle node, so its quotas are full before the fault, and all three
seeds stay degraded with controls on. It now keeps the costs that it was written with. With those, its first seed is also degraded at 1.25 times the costs, so that weakness of the controls is open, and no test shows it.

## A calibration on an idle machine

One `calibrate` on 32 idle EPYC vCPUs, without steal, took 98 s.

| µs, with C1 | shipped | idle machine | ratio |
|---|--:|--:|--:|
| A wake-up; a cold one | 145; 349 | 103; 235 | 1.4; 1.5 |
| A socket call | 13.1 | 7.4 | 1.8 |
| A rider's request and its answer | 7.6 | 7.2 | 1.1 |
| A call, a request and an answer | 5.2 | 3.2 | 1.6 |
| A request that waits | 3.1 | 1.9 | 1.6 |
| The extra cost of HTTP/1.1; a connection | 26; 89 | 16; 84 | 1.6; 1.1 |
| A store's read; booking; sync | 3.0; 11.9; 484 | 3.1; 11.6; 440 | 1.0; 1.0; 1.1 |
| A stop by a quota | 1,079 | 1,501 | 0.7 |
| The factor for C2 | 0.76 | 0.46 | 1.6 |

So the shipped costs overstate an idle machine by about 1.5 times, and by 2.4 in nodes with C2. The factor for C2 is back at its value of the earlier calibrations, which suggests that 0.76 was the busy host's doing.
They were left as they are: they err toward a collapse, and seeded tests depend on them.

## The costs, agreement and speed before the release of 0.5.0

The shipped costs are fitted to the geometric mean of two calibrations, on a virtual AMD EPYC with JDK 25 and a busy host. They give 76% to 123% of a tier's use in
eight of ten measurements, and 58% at least. In a quieter minute the same machine used about 40% less.

Random incidents ran once on real processes and once simulated. No cost was fitted to them.

| chain and costs | incidents | real collapses | same verdict | only the simulation fails | only real processes fail |
|---|--:|--:|--:|--:|--:|
| [The current ones](../benchmarks/simulation-agreement-recalibrated.csv) | 13 | 3 | 13 | 0 | 0 |
| [0.4.0's, without the cost of waiting requests](../benchmarks/simulation-agreement.csv), on a 2.1 GHz Xeon | 60 | 10 | 57 | 2 | **1** |

All three collapses of the first row are the store's, and its other ten incidents lost 32,175 requests on real processes and 35,387 simulated.
The false pass is a booking node with a CPU limit, so confirm a result near a CPU limit on real processes.

```sh
for mode in real simulated; do benchmarks/simulation-agreement $mode runs/agreement 9400001 9400022; done    # the 13 are among these
benchmarks/simulation-agreement report runs/agreement
```

`./marisol run cache-restart --simulate` takes 52 CPU seconds with controls on, and 213 with controls off, which includes the repeat and fits `-Xmx2g`.
That is one run each on the same machine. 0.4.0, which charged no CPU, took 75 and 332 s beside it.

`marisol sweep cache-restart` took about 2,400 CPU seconds on that machine. An incident of `marisol search` at 45,000 requests/s took about 40 s of one core, as the mean of 8.

## The two errors, measured again

These are single runs on four cores of a busy host.

**The false pass.** Seed 9300058 no longer shows it: real processes now recover too, in 2 of 2 runs, and lose about 18,000 requests against a simulated 22,192. The likely reason is that waiting requests have become cheaper since.
Twelve new incidents with a CPU limit (every fourth seed from 9500002) have the same verdict both ways. But none of them collapses, so they say little about the boundary, and the error is not shown to be gone. No input is left for a test.

**The safe load that was too low.** The chain was rebuilt from its description: two gateways of 0.2 cores, and a booking tier that pauses for 4 s.

| | cores of both gateways before the pause | 2,700/s | 4,000/s | 6,000/s | 9,000/s |
|---|--:|---|---|---|---|
| Real processes | 0.26 to 0.30 | | recovered | | recovered |
| The shipped costs | 0.39 to 0.40 | recovered | collapsed | collapsed | collapsed |
| Those divided by 1.6, with 0.46 for C2 | 0.24 to 0.28 | recovered | recovered | degraded | invalid by the margin |

So an error of 1.5 times in the costs becomes a far larger one in the load. Most of a gateway's use does not grow with the rate, and the shipped costs leave almost nothing of its quota for a backlog at any rate.
The lower costs match the healthy use, and still collapse too early. They were not shipped: they would close only part of this gap, and move every verdict near a CPU limit toward a pass, which is the worse error.
`marisol calibrate` gives a user the costs of their own machine. `SafeLoadErrorTest` is expected to fail.
