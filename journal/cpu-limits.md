# CPU limits, real and simulated

The model is now always on, with other costs and a margin: see [cpu-margin.md](cpu-margin.md).

**Problem.** The controls were tuned where CPU was free. A simulated node never ran out of it, and a real run that did
was `invalid`, so nothing showed that a gateway with controls on stays collapsed once refusals fill its core.

Figures are from 32-vCPU AMD EPYC virtual machines with JDK 25, often with other work on them.

## Limiting a real process

| option | why not |
|---|---|
| A control group | Needs root or a delegated hierarchy |
| Pinning to a core with busy loops | Fills the host, and gives only the shares 1/n. A process with two runnable threads gets two shares |
| The event loop sleeps off the process's debt | The compiler and the collector run on, so the process exceeds its limit, and the loop then pays in one long stall. Not built |
| A fixed duty cycle of SIGSTOP | Delays a process that is far under its limit. Not built |
| **A token bucket outside, with SIGSTOP while it is empty** | Chosen |

`/proc/PID/stat` counts in 10 ms, which is 200 ms of wall time at 0.05 cores, and `schedstat` needs one file per thread. So the
runner reads the process's CPU clock through JNA. That clock lags by up to one kernel tick; the next stop repays the excess.

A stop is dear: every thread of the JVM wakes to stop and again to continue, for about 0.8 ms in all. The first guess was
0.2 ms. It is charged to the process, so that the limit holds, and it is why a slice is at least 3 ms.

The check was one gateway at 60,000 requests/s for 6 s without retries, three times each way, alternating:

| gateway | cores used | requests read per second | lost | recovery |
|---|---|---|---|---|
| `cpu: 0.25` | 0.253, 0.253, 0.250 | 31,300, 30,200, 24,700 | 354, 356, 381 thousand | 3.1, 2.4, 4.0 s |
| On one core with three busy loops | 0.359, 0.300, 0.362 | 31,700, 30,000, 29,200 | 349, 377, 363 thousand | 3.0, 5.0, 2.0 s |

The pinned process used more because its compiler thread had a share of its own.

## The simulated model

A cost per request alone cannot work: at 3,000 requests/s a gateway spends 0.2 cores, nearly all on wake-ups, and at 50,000 it
spends 0.4. So a loop with a CPU model iterates as the real one does, on the same schedule, and `LoopPacer` computes
lag and busy time for both. Batching under saturation then emerges.

The model is on only in a scenario with a limit. Elsewhere a request's latency would have gone from 0.3 to 3 ms, and every
seeded result would have changed, for incidents in which CPU plays no part.

`calibrate` takes counts of work from the simulation and CPU from real processes, so real nodes need no instrumentation.
Of the 84 figures of the shipped calibration (21 workloads, 4 tiers), half are fitted to within 11%, nine in ten to within 37%, and the worst
is off by 77%. Three calibrations gave 123 to 136 µs for a wake-up and 706 to 815 for a stop. A fourth, in the first minutes of a fresh virtual
machine, gave 4,074 for a stop; each figure has since been the median of three intervals. No workload shows the early refusal, which keeps
the 0.4 µs that was measured for it directly.

## Agreement with real runs

Incidents were drawn at random: 1 or 2 nodes a tier, 1,500 to 16,000 requests/s, one tier limited to 1.05 to 1.6 times its
healthy use (to 2 times in set A), HTTP/1.1 in a quarter, controls on or off, and a surge, pause or lower limit of 1 to 5 s.
Each ran once on real processes. Of sets A and B, 10 real runs were invalid, 9 of them because a generator fell behind, 8 of those with HTTP/1.1.

| model, each row adding to the last | verdicts that agree, of 70 |
|---|--:|
| First calibration (34 of 36 in set A, 25 of 34 in set B) | 59 |
| A node pays for compilation at its first overload; requests on open HTTP/1.1 connections pass new ones | 60 |
| Abandoned connections are cheap; 32 accepts a poll; a calibration with large batches | 62 |
| An accept queue of 4,096; pings priced apart from feed polls | 65 |

The model was fitted to those 70. On set C, 40 new incidents that ran after its last change and with the redesigned controls, **36 agree**: all 22
with controls on, and 14 of 18 with controls off. Real processes collapsed in 9 and degraded in 1. All four misses are limited gateways
that recovered only in the simulation.

- The model collapsed under HTTP/1.1 where real gateways recovered. The guess was that connections are cheaper in batches, but they cost 76 µs
  there against 90. It was the kernel: it drops connections beyond its queue, at no cost to the gateway, so those that are accepted are still fresh.
- Compilation was measured beside the model, from per-second CPU samples of one run each: after a restart 0.3 s with C1 and 3.5 s with C2,
  and in a node whose sibling fails 0.08 and 0.65 s. `calibrate` does not fit these four.
- A renamed reply was charged as a ping for a while. Unknown messages now count as rider work.
- The collector is not modelled. A gateway's backlog survives young collections, which may be why the remaining misses are optimistic; that was not tested.

With the controls of 0.2.0, `gateway-cpu` (30 s window) lost 1,077,495 requests simulated and stayed collapsed. Real processes lost 923,952 and
ended degraded. With controls off both collapsed, and lost 986,925 and 1,013,656.

## How close a simulation can come

`TippingPointTest` has a small chain whose gateway meets a surge with controls off. Each cell is one run for each seed, the real ones on two cores of a shared host.

| gateway's cores | simulated | real |
|--:|---|---|
| 0.14, 0.17 | collapsed (seed 1) | collapsed (seed 1) |
| 0.19 | collapsed (seeds 1 to 3) | not run |
| 0.2 | recovered (seeds 1 to 3) | collapsed (seed 1), recovered (seeds 2 and 3) |
| 0.25 | recovered (seed 1) | recovered (seed 1) |

So the miss reproduces, within 5% of the simulation's own tipping point. The costs are not too low: with a limit of 0.4, the surge took 0.28 to 0.30 cores simulated and 0.27 to 0.28 real.
The real cost is not constant. Before the surge the same load took about 0.20 cores in three runs and 0.16 in a fourth.

**Tried.** A margin of 5% on the limit, which is the row for 0.19. It corrects seed 1, and makes seeds 2 and 3 wrong.

**Not fixed.** No deterministic model can match a verdict that depends on the host's speed in that minute. That probably also explains the real `gateway-cpu` that did not collapse, which
was not rerun. `collapsesWithTheCpuAtWhichRealProcessesCollapsed` is expected to fail.
