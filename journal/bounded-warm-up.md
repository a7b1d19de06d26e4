# A warm-up with a time limit

## Problem

On 24 hosts, the warm-up of `national-release` took 15.2 s with controls on and 75.2 s with controls off, of which 35 s waited for one host with steal time.
That of `million-requests` took 16 to 28 s and 23 to 49 s. The aim was 10 and 15 s. [warm-up.md](warm-up.md) has the earlier design.

## Method

A script read each thread's CPU time from `/proc` at the end of every pass, and the JVMs logged their compilations. It ran a *slice*: one gateway, booking node and replica, two cache nodes and four generators
at 125,000 requests/s, on 5 cores of a busy machine. Whole runs were on another machine with 32 EPYC vCPUs, with the fault at 8 or 10 s and a short recovery window.

## What the time was for

Of the slice's 32 s with controls off, 11.5 were the ramp, 6 the collapse, and **8 the collapse's backlog**. Expiring the queues once did not end it: the sockets and the retries of the gateways' 65,536 pool slots filled the booking node's queue again.
Each pass also waited for its last attempt, and any host could repeat a step for 60 s.

The work that must be done is C2's. Each JVM has one C2 thread, and its seconds of CPU in a run are:

| | gateway | generator | booking node | replica | cache node |
|---|--:|--:|--:|--:|--:|
| Default inlining | 7 to 9 | 5 to 7 | 4 to 5.5 | 6 | 2 to 4 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 3 to 4 | 2.5 to 3 | 2 to 2.5 | 3 | 1 |

With the defaults that is about 300 s for the 54 JVMs of `million-requests`, so **9 s of all 32 cores**, beside 50 s of C1 and the load itself. With the options below it is about 180 s.
A host of `national-release` has cores to spare, and its limit is the gateway's one C2 thread: about 5 s until its request path is compiled.
The load needs to be no higher than a tenth to reach the compile thresholds, and the methods that run once a poll reach them only after 5 to 10 s at any rate.

C2's profile is flat: register allocation has 35%, optimization 31% and parsing 13%. Its time follows the amount of inlined code, and half goes to a few dozen methods that each inline most of the request path.

## Changes

| change | gain | cost |
|---|---|---|
| **Repeats share a budget** of 2 s for each process per core, or 1 s from 100,000 requests/s on. Passes at those rates are longer instead | The bound. With less inlining too, the slice's ramp of 11.5 s became 7.3 | Cold methods still compile in the first measured seconds, on 2 to 4 cores of 32 |
| **A pass waits 200 ms for its open attempts.** The next one starts beside them. A repeat needs one barrier, not three | Up to a rider's timeout for each pass. Not timed alone | |
| **The collapse lasts 3 s** with a rider timeout of 750 ms, not 5 or 11 s with the real one | 2 or 8 s. The same paths run | The heaps grow further in the measured collapse, and with journeys so do the generators' tables |
| **The collapse ends by failing every request** at the gateways and booking nodes until the chain is idle | The 8 s of backlog | About 1 s of waiting for samples |
| The step whose riders time out lasts 1 s, not 3, and the last one at the full rate 1.5 s | 3.5 s with controls on | |
| **Less inlining,** except in gateways | Half of C2's time, above | Loops of booking nodes, cache nodes and generators cost 0 to 6% more, side by side in two runs. Replicas were not compared |

Controls get the same kinds of step as before, in the same order, and less of the one with timeouts. A collapse is still for controls off alone.

A budget by size is wrong for a machine that is much slower than it looks. Four hosts in network namespaces on the same four cores skipped over half of the full rate's arrivals when their budget ended, and collapsed in the measured period.
So that step may go on for 15 s more while one host skips over 35% of the *whole chain's* arrivals. With three or more equal load hosts, none can do that.
That setup still collapsed in the one run since, and it also did in one run of two with the old warm-up. So only a unit test shows this rule at work.

## What failed

| attempt | result |
|---|---|
| A collapse at 30% of the rate, for 2 s | Fine on the slice, whose one gateway loop was short of CPU. With two loops no socket filled, so Netty's write queue was first loaded in the measured collapse, which discarded the generators' compiled event loop. Three whole runs were invalid, with lags of 292, 256 and 784 ms. How much of that was due to the second loop is not known; see below |
| Failing requests for a fixed 200 ms | Enough after that small collapse. After the full one, a backlog survived in two runs of three, and the warm-up took 26 and 28 s |
| Less inlining in gateways | Their C2 time fell from 8.7 to 3.8 s, but a cached read cost 1.88, 1.78 and 2.05 µs against 1.47, 1.50 and 1.86 (`benchmarks/gateway-cost`, medians). That loop limits the chain. On the slice the difference was 0 to 4%, since system calls dominate there |
| `InlineSmallCode=1000` alone; 500 without type profiles; `MaxInlineLevel=6`; C2's thresholds × 3 | C2 took 41, 34, 38 and 38 s on the slice, against 53 to 55 with the defaults and 20 with the chosen pair. One run each |
| Reporting skipped arrivals with a pass's confirmation | Once passes no longer waited, an overloaded pass reported late and looked healthy. The count is now in every progress report |

Method profiles in JDK 25's AOT cache were not tried. They make C2 start sooner, but it is busy from the first or second second on, and they do not reduce its work.

## Two loops for each gateway of `million-requests`

I first blamed the invalid runs on the warm-up alone. The gateways' default had meanwhile become two loops, and a collapse saturates every loop. The old warm-up had lags of 73, 53 and 47 ms with one loop, and of 952, 567 and 235 ms with two,
the first two of them with steal time. The scenario has 8 gateways in order to [bound that CPU](million-requests.md#the-scenario), and so it now states one loop.

## Results

`million-requests` with the fault at 10 s, in turn with the earlier code on the quiet machine. The collapse then lasted 2.5 s, with a rider timeout of 200 ms.

| | before | after |
|---|--:|--:|
| Warm-up, controls off | 28.1, 25.8, 24.2 s | 14.3, 14.5, 14.2 s |
| Warm-up, controls on | 19.2, 18.5, 18.9 s | 9.9, 9.7, 9.9 s |
| On: lost requests | 13, 0, 0 | 0, 0, 0 |
| On: p99 of the first second | 28, 27, 27 ms | 28, 27, 28 ms |
| On: nodes' cores in the fourth second, and in the tenth | 8.7, 7.6, 8.0; 8.1, 6.8, 7.1 | 11.7, 10.0, 11.4; 7.7, 7.6, 7.7 |
| Off: the generators' longest lag | 99, 65, 83 ms | 79, 88, **265** ms |

**The third run was invalid.** Its lag came as the open attempts peaked, and affected 60,000 requests, about a second of one generator. A timeout of 200 ms grows the tables of open attempts to a fifth of their real size, and I guess that their doubling was the cause.
The collapse now has 750 ms and lasts 3 s. That was run only on the slice: lags of 48, 48 and 42 ms, and a fourth run that 44% of steal time made invalid before its fault.

`cache-restart` at scale 0.4 on 11 nodes and 5 busy cores warmed up in 9.4, 8.9 and 6.8 s with controls on, against 13.2, 10.3 and 9.3 s. No run lost a request, and the first seconds' p99 was 17 to 19 ms in all.

On 24 hosts, `national-release` warmed up in 10.0 s with controls on and 13.1 s with controls off. That is one run, from before the collapse's drain and the smaller budget.

## What is left

- `million-requests` is within twice the 5.6 s that its C2 work takes on 32 cores with controls on, and 2.5 times with controls off.
- The last step takes 1 s and the drain after it 0.7 s, in which little is compiled. The step restores what the controls have measured of the store, and the drain waits for a sample of each node.
- Generators have no class archive, and take about 3 s of CPU each to start.

`WarmUpPlanTest` checks the bounds, and `WarmUpTest` the end of a pass and of the collapse.
