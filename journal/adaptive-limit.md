# A concurrency limit that needs no size

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

## Problem

The gate needed a worker count. Four times too large cost 60% of the goodput where throughput falls with concurrency,
and the right size lost 60% when a dependency became five times slower. Netflix's limiters need no size, but each fails
somewhere: they compare latency with a baseline, and latency rises for both of those causes.

## Options

| option | result |
|---|---|
| Latency gradient (Gradient2, Vegas) | Measured as the rivals in `docs/library-benchmarks.md` |
| Fit throughput against concurrency from ordinary traffic | Not built: high concurrency is seen only while the service is slow, so the fit confuses cause and effect |
| **Change the limit and compare throughput** | Chosen. It needs no baseline, and costs nothing until requests queue |

## Steps

Simulated with the tests' `SimulatedService`: 10 s at 70% load from a cold gate, then 20 s at twice the capacity. Means of
16 seeds (30 in the first row), goodput as a share of the capacity. Changes in one row were not measured apart.

| change | gain |
|---|---|
| First version: double or halve, sequential test | Pool 1.00, heavy tail 1.01, retrograde 0.98, latency shift 0.99. But the retrograde service shed 19% at 70% load, and reached 0.45 with 30 routes; a slow pool of two reached 0.64 |
| First step 1.44; keep a lower limit that ends the queue; measure every backlogged route; exceed the limit only beside a route that is over its share | Retrograde sheds 5.2%; with 30 routes 0.98 |
| Above 500 ms of latency, try downward first and decide after one batch; longer upward steps under noise | Slow pool 0.78 to 0.98. A heavy-tailed pool of 60 sheds 1.2% instead of 7.1% while the limit grows |
| Below 100 ms of latency, lower the limit only for a gain; count a route that sheds as backlogged | Pool 1.001 to 1.009, mixed routes 1.15 to 1.28. Prompted by a real CPU-bound run that lost 12% at 70% load, where a fixed 16 lost none |
| With several routes, a batch lasts 3/4 of the slowest one's service time | Mixed routes 1.28 to 1.57 |
| Halve first if throughput fell as the gate filled; undo a decrease that showed no gain | Retrograde sheds 0.9% instead of 4.8%. Latency shift falls from 0.985 to 0.973, and mixed routes to 1.44 |
| Then measure one baseline batch, not two | Retrograde 0.56%. Latency shift 0.964 |
| Do not halve if requests that started at low concurrency were as slow | Latency shift back to 0.985 |
| Do not skip the first round of a saturation | Retrograde 0.37%, heavy-tailed pool of 60 0.24%, slow pool 0.965 to 0.984 |
| Accept an undecided decrease whose estimated gain is large; step down by up to 1.44 under noise, and lengthen the step only after a clear result | Prompted by real runs of the mixed routes, which stayed at a limit of 20 and answered 771 to 843 a second, against 1,180 for a fixed 16. Now about 1,300. Simulated, 1.47 to 1.67. With steps of up to 2 the limit overshot to 6, and one heavy-tailed run shed 4% afterwards |

Mixed routes exceed 1 because the cheap route is served in full and the expensive one is shed.

Rejected: batches of 100 ms instead of 40 ms (a pool of 200 sheds 5.4% instead of 2.8% while the limit grows); trials of
24 batches instead of 12 (no change); one baseline batch always (latency shift 0.968 instead of 0.973).

## Sheds at 70% load

Two of 21 real runs shed over 0.5% at 70% load. Means of a few seeds had hidden it: of 100 simulated runs, 17 of the mixed
routes, 7 of the retrograde service and 3 of the heavy-tailed one lost as much. Every shed was `queue_delay`. When a pool
is full for 100 ms, the controller extrapolates the stall, as it must in the chain, where a refusal has to be prompt. A
gate makes no such promise, so `BurstAllowance` predicts from the last seconds' throughput until a request has in fact waited long.

| oldest and predicted wait, as shares of the timeout | runs over 0.5% | goodput of the slow pool |
|---|--:|--:|
| No allowance | 27 of 300 | 1.01 |
| **1/4 and 1/4** | 0 | 1.01 |
| 1/4 and 1/2 | 0 | 0.96 |
| 1/2 and 1/2 | 0 | 0.90 |

## A limit that only rose

One of six real runs of the mixed routes then answered 161/s instead of 1,300. A repeat showed that bursts at 70% load had
taken the limit to 79. There, throughput hardly depends on the limit, and noise hid every gain of lowering it. Loads other
than the benchmark's showed more: at 1.05 times the capacity, a pool of ten reached a limit of 258. An increase that ended
the queue was kept, but an increase also ends the queue by moving it into the service. Simulated, each on top of the last:

| change | gain |
|---|---|
| Keep such an increase only if throughput rose or latency is under 100 ms (replaced below) | Mean limit of the pool at 1.05: 128 to 29. Mixed routes: 394 to 370 |
| Never shed for queue delay while a worker is free. The controller predicted a wait at any concurrency that it had not seen | A service at 600 ms of a 1 s timeout needs a limit of 240 and reaches 312; it had stayed near 20 |
| Above 100 ms of latency, take longer downward steps and accept an undecided one that shows no loss | Mixed routes from a limit of 120: median 833 to 1,008/s, worst of 100 runs 115 to 511 |
| Start no increase unless a request was shed or the last second's mean demand reached the limit | With the row above: runs in which bursts took the limit past 50 fell from 6 of 1,000 to 0, and the worst goodput rose from 153 to 901/s |
| Do not halve below the concurrency that preceded the saturation | Heavy-tailed runs that shed over 14 requests at 70% load: 15 of 400 to 4 |
| An increase that ends the queue stays on trial until the next saturation | Mixed routes at 1.05, without deadlines: 505 to 719/s of 734, and the highest limit 1,536 to 58 |
| Confirm it after 30 s without saturation | A second slowdown 40 s later sheds about 160 requests instead of 1,200. One within 30 s still pays that |

Rejected: a veto on increases that raise the geometric mean latency (no gain, and the worst run of the heavy-tailed pool of
60 fell from 0.96 to 0.81); going downward after an undone increase (the slow pool fell to a limit of 1 to 3); leaving an
increase on trial only above 100 ms of latency (520/s: the first two doublings do the harm).

## The CPU-bound service

It answered 324/s against Vegas's 368. About half of that gap was the benchmark's: its fixed iteration count took 4.7 to
5.3 ms from run to run, and Vegas itself gave 315 to 365. With the work sized in CPU time, six simultaneous runs of each gave:

| variant | goodput/s | JIT compilers, in CPU seconds of the overload's 40 |
|---|--:|--:|
| Vegas | 362 | 0.8 |
| Adaptive | 341 | 1.8 |
| With an empty 429 | 343 | 1.9 |
| Without route matching | 338 | 2.0 |
| Without the server queue timer | 340 | 1.8 |
| Without all three | 333 | 1.8 |
| The same, with a fixed limit of 4 | 345 | 1.5 |

So the earlier guesses were wrong. A cheaper shed gains nothing, and every computed answer arrived in time. Nor do fewer
threads help much: with 20 ms as the harmless latency the limit fell to about 8, and four runs gave 333/s against 348 for two
unchanged ones. The first overload takes branches that Tomcat and the gate have not taken before. Compiling them again
accounts for 2.5 points of the 6. The rest is probably the slower code that runs meanwhile, and a wake-up per queued
request; those were not measured apart. Vegas already sheds at 70% load, so it compiles its refusals before the measured period.
In an overload of 80 s, two pairs of runs gave 354 against 364 and 324 against 333, or 97%. The second pair ran while the
host was slow, and lost 2.4% and 13% at 70% load.

The published runs, on noisier machines, gave 326 against 356, and 347 for a fixed limit of 16. That last gap is not
explained; the estimator's trials and its own compilation are the candidates.

The benchmark's warm-up was not extended to sheds, since a real service's first overload is cold too.

## What still fails

- 30 routes on two 80 ms connections reach about 0.4 in the first 20 s. Each route sees one completion a second, too few
  for its controller to predict a wait. One route on the same pool reaches 1.0.
- The retrograde service must collapse once before the limit learns its peak. The queue usually absorbs that.
- Mixed routes with deadlines, started in an overload at a limit of 120, stay above 100 in 12 of 20 runs: 794/s, not 1,340.
- Under a heavy tail, a trial can still take the limit into the hundreds: the worst of 200 runs has 0.91 of the capacity. After
  an overload, the worst simulated runs shed 2 to 3% for the next 10 s.
- In observe-only mode no trial has an effect, so the limit cannot find the capacity.

## 0.3.0: no limit without evidence

Everything above describes the estimator of 0.2.0, which started at 20. On services with no bottleneck at all it lost 63% of
bursts of 150 calls, 8% of 2 s calls and 81% of long polls (`benchmarks/run`, three seeds each). A higher start was no fix: with
200, a database slowdown took every server thread, and an unrelated route lost 17%.

The gate now starts without a limit. `ContentionDetector` uses the natural fluctuation of concurrency as its experiment, and
`AdaptiveLimit` then runs trials with the same comparison of pairs. Simulated with `SimulatedService`, 16 seeds, twice the capacity
for 20 s; goodput as a share of the capacity. Each row is on top of the last.

| change | result |
|---|---|
| Pairs, or a regression of latency on concurrency | Not built. One step of latency fits both, since it raises concurrency. Triples need two steps |
| Triples; a new limit after every round, without a baseline | Pool of 200: 0.16. Sudden fivefold slowdown of a pool: 0.06, never detected, because the windows held only running requests. Mixed routes 1.23, slow pool of two 0.91 |
| Windows end before the running requests and move with completions; trials against a held baseline; all routes also tested together | 1.00, 0.94, 1.82, 0.99. Retrograde with 30 routes: 0.88 to 1.01 |
| A burst of one route counts at most twice in that joint test | Healthy random services that shed over 0.1%: 12 of 1,500 to 0. Counting it once left too few samples for a cold retrograde service with 30 routes: 4 answers/s instead of 420 |
| A trial's margin is a share of the mean latency, not of each sample | Heavy-tailed pool of 60: 0.93 to 0.97. Mixed routes fell to 1.63 |
| The slowest limited route sets the threshold | Mixed routes 1.81 |
| An increase needs a gain, also at low latency | Limit of a pool of ten: 28 to 18. Prompted by real CPU-bound runs, which answered 236 to 297/s against 334 to 345 |

That last row did not help those runs. A trace showed that the detector never fired: the scheduler delays a few threads for long and most not at
all. A route of hits and misses has the same shape, and lost a third of its requests after an overload. Block means caught the first in one
real run, but not the second, and the heavy-tailed pool of 60 fell to 0.10, since a block is rarely complete. The slowest of each eight
requests catches the second (1.02) but not the first. So fast requests that use up the server's threads also start the search: 313 and 311/s in
two real runs, against 261 to 287 without that and 328 for 0.2.0 on the same cores.

On virtual threads, recovery takes 4 to 7 s where it took none, for a reason that was not found. Ending the server queue's overload at each short
wait did not help.

Of the three final pairs of runs, other tenants spoiled two: the cores waited 198 to 1,123 s for the host, against 104 and 116 s in the pair that
`docs/library-benchmarks.md` shows. In those two, the CPU-bound service answered 118 and 227/s (0.2.0: 79 and 208), and the first lost 7.7% of the healthy
bursts (0.2.0: 50%). The healthy rows of that page are from bb9e5cb, before the slowest of each eight requests was tested.

Rejected: lowering the limit only after a shed (tried twice; mixed routes 1.87 to 1.75, and no fewer sheds at 70% load); a margin
from the slowest route's mean (0.94).

**Wrong guess.** The mixed routes' sheds at 70% load looked like a limit that was too low. They stayed at a limit of 30. The cause is
the short queue after a change of the service time, which the chain needs: 0.08% with it and 0.015% without. A route that shares its workers
is now exempt from that rule.

**The price.** A sudden slowdown of a full pool looks like a slower dependency until three generations of requests have completed, and
what arrived meanwhile queues inside the pool. Over 20 s, a fivefold slowdown has a goodput of 0.95 against 1.01 before, a tenfold one 0.47
against 0.83, and one of 24 times 0.05 against 0.16. The same slowdowns without a bottleneck shed 0%, 0% and 0% against 0%, 4% and 34%.
A full stall gives no evidence at all, so the server's last tenth of threads is kept from the route that holds the rest. That spares
other routes (`SharedThreadsTest`), but not at rates that take every thread within 350 ms.

## Sudden slowdowns, stalls and a lock convoy

A trace showed that the triples fired 1.7 s into a tenfold slowdown, with 400 requests in the pool. `SlowdownDetector` adds a rank test
of the first slow completions against the requests that started after them. Goodput as a share of the capacity over 20 s, simulated, 16 seeds:

| service, slowdown | 0.2.0 | triples alone | with the rank test |
|---|--:|--:|--:|
| Pool of ten, 5 times | 0.99 | 0.91 | 0.93 |
| Pool of ten, 10 times | 0.82 | 0.46 | 0.88 |
| Pool of ten, 24 times | 0.68 | 0.04 | 0.24 |
| Pool of 200, 10 times | 0.69 | 0.21 | 0.77 |
| Exponential, 10 times | 0.78 | 0.37 | 0.72 |
| Heavy-tailed, 10 times | 0.84 | 0.60 | 0.73 |

None of 3,000 random healthy services shed over 0.1%. A healthy one at 280/s that slows fourfold, and fourfold again a second later,
sheds 723 to 917 requests in five of eight seeds, with or without the rank test. That is not fixed.

**Stalls.** 0.2.0 shed 40% in a stall's first second. A healthy slowdown to 900 ms looks the same for 900 ms, so that test cannot return.
A stall is now refused once 24 consecutive requests have outlasted the timeout, except for one probe a second.

**Virtual threads.** A thread dump in the overload showed 480 threads blocked on the gate's monitor. Each handoff waits in the scheduler's queue.
With `RetryingLock`, the same seed recovered in 0 s instead of 4, and answered 332/s instead of 296: one run each, on a busy machine. That run also had
a detector without streams and `StrictMath`, which took a simulated request from 23 to 8 µs. The two were not measured apart.

**CPU-bound.** Trials had raised the limit to 262, above the thread count, where a full server no longer restarted the search. Restarting it there
gained nothing by itself (269 to 273/s). With the cheaper detector and the lock it answered 341/s, against 348 for a fixed 16. One run each, on a busy machine.
The published run gave 306.

## Two slowdowns, and the knee

All figures are simulated with `SimulatedService`: 10 s at 70% load, then 20 s; 16 seeds; goodput as a share of the capacity.

**Two slowdowns.** A triple is safe against one change of speed. But a window of 1,536 requests can hold three plateaus, and then every triple rises.
A window of over six service times now needs further evidence.

| windows that count | sheds after two fourfold slowdowns | four shared cores at twice the capacity |
|---|--:|--:|
| All | 525 | 0.99 |
| Up to six service times | 0 | 0.20 |
| Also longer ones, if `KneeEstimator` has weak evidence | 0 | 0.99; after only 5 s of traffic, 2 of 32 runs stay at 0.14 |
| Also those whose first two thirds are steady | 0 | 0.99; 1 of 32 |

`HealthyService` now changes its speed up to four times, ten service times apart. With all windows, 16 of 800 services shed over 0.1%, and now 1.
Of 2,000 new seeds, 2 do, and lose 8% and 88%.

**The 24-fold slowdown** had two causes. No request completes for 600 ms, while 170 enter a pool that then needs 10 s for them. A healthy
slowdown looks the same for that long, so only earlier evidence can help. Normal traffic has it: whenever an eleventh request meets a pool of
ten, it is slower than its neighbors. `KneeEstimator` collects that, and the limit falls to the knee as soon as the route slows.

The second cause showed with a limit of 20 from the start, which still gave 0.06. Latencies were 600 or 1,200 ms, so the median of a sign
test did not move with the limit. Trials now also compare the share of requests that run past their timeout.

| pool of ten, slowdown | 0.2.0 | before | without the knee | without the late share | both |
|---|--:|--:|--:|--:|--:|
| 5 times | 0.99 | 0.93 | 0.93 | 0.98 | 0.98 |
| 10 times | 0.82 | 0.88 | 0.86 | 0.98 | 0.98 |
| 24 times | 0.68 | 0.23 | 0.24 | 0.46 | 0.73 |

The rank test's first limit now comes from the start of the slowdown. In a tenfold one, that took the exponential service from 0.71 to 0.74 and the
heavy-tailed one from 0.74 to 0.80, and the pool of 200 from 0.77 to 0.72.

| rejected | result |
|---|---|
| Pair a request with the next whose concurrency differs by three | No knee within 5 s. The extremes of eight requests found it in 9 to 14 of 16 runs |
| Restart the search when the service time triples | Mixed routes fell from 1.87 to 1.17. For slow routes only, the 24-fold slowdown had 0.70 against 0.74 |
| Require concurrency to rise by half within a triple | Failures on steep ramps fell from 27 to 22, and hits and misses at 1.03 times the capacity from 0.97 to 0.78 |
| Veto a window whose neighbors have equal latencies | Not built: shared cores look like that too |
| Limit any route whose requests are mostly late | Not built: it would shed after a healthy dependency recovers |

**Plumbing.** The library's sort replaced a counting sort. A simulated request took 4.6 to 11.5 µs with it and 4.0 to 9.4 without, on a busy machine: about 2 µs, and within the
spread of repeated runs. `StrictMath` is back, and most calls of `pow` are skipped.

**What still fails.**

- A steep ramp is a growing queue to any passive test. Of 1,000 services, a third with ramps of up to twentyfold in ten service times, 27 of the latter shed. A ramp from 25 to 400 ms
  at 280/s sheds 5% over 10 s, and nothing over 30 s.
- The knee needs traffic that reaches it. The 24-fold slowdown gives 0.60 after 5 s of traffic, and 0.53 against 0.63 at 30% load. Noise hides the
  exponential service's knee: 0.74 against 0.79 in a tenfold slowdown.
- A gate that starts in an overload has no evidence yet. At twice the capacity, the retrograde service reaches 0.80, and the shared cores 0.14; 0.2.0 had 0.96 and 1.00.
  At 1.03 times, the shared cores fell from 0.99 to 0.92 with the shorter windows, and to 0.42 in one of eight runs. This model has no server threads, whose end starts the search.
- The real CPU-bound service answered 297/s against 338 for 0.2.0, in the one pair of three that other tenants left alone. Three pairs on a busy machine gave 295 to 309 against 308 to 312.
  In a trace, no detector fired: the search began only when the threads ran out, a second into the overload, and the next second admitted 171 requests. That is about 2 of the 12 points. The limit then
  stayed at 17 to 35 on two cores. The rest is not explained.
It stays because the verification below removes most of that harm.

## Verify a limit before shedding under it

**Cause.** Every healthy service that shed had a false positive of a detector: a ramp, two changes of speed in one window, or chance. A passive test cannot
exclude those, since a ramp and a growing queue give the same latencies. The gate then shed at once, and its trials needed tens of service times to raise
the limit again. Of 377 ramps with a false positive, 376 shed. Earlier work made the detectors stricter. This change makes a false positive cheap.

A new limit is now provisional. Once it is reached, `LimitVerifier` halves the concurrency and compares the requests that start then with those just
before. Meanwhile `GateQueue` defers what it would shed. If latency falls, the deferred requests are shed. If not, the limit is withdrawn and they start.

The table is from seeds that were first run after the last change: 2,000 random ramps, 6,000 of `HealthyService` from 9,000,000, and 16 of `SimulatedService`
from 9,000. A ramp's loss includes requests that the gate's delay made late.

| gate | ramps that lose over 0.1% | their mean loss, over all 2,000 | healthy services that shed over 0.1% |
|---|--:|--:|--:|
| 0.2.0 | 1,372 | 18% | |
| Before `BacklogDetector` | 327 | 5.7% | |
| With it | 376 | 7.7% | 9; worst 68% |
| Verification, without deferral | 353 | 1.1% | |
| **Verification and deferral** | 19; worst 40%, then 4.4% | 0.03% | 2; 20% and 9% |
| The same without `BacklogDetector` | 13 | 0.04% | |

A ramp from 25 to 400 ms at 280/s over 1, 3 and 10 s shed 55%, 46% and 3.5%, and now 0.1%, 0 and 0.

**The price.** The 31 simulated overloads and slowdowns lose at most 0.013 of the capacity. A pool of 200 that slows eightfold over 3 s falls from 0.86 to 0.81
(0.2.0: 0.61). In a tenfold slowdown of the heavy-tailed pool, the mean stays at 0.78, but the worst seed falls from 0.61 to 0.31. The first sheds of an overload
come a few service times later, and their requests hold server threads until then, though never the last tenth.

Steps, on the seeds used for development:

| change | result |
|---|---|
| Judge the limit by the first downward trial; start the oldest deferred request | Rejected. Ramps 166 to 64 of 1,000, but the pool of 200 in a tenfold slowdown fell from 0.73 to 0.14 |
| Compare with the requests before the limit, at half their concurrency; start the newest; skip the experiment if the knee is known | Ramps 12; that pool 0.75 |
| Refute only if the mean latency agrees, instead of the slowest of each eight | Hits and misses at twice the capacity: 0.92 to 0.99 |
| An experiment that times out after 30 s refutes the limit of a slow service that meets its deadlines | Healthy services: 9 to 1 of 6,000 |
| Confirm from an elasticity of 0.2, not 0.5 | An exponential pool that slows gradually was refuted, and fell to 0.1 or less in 3 of 128 runs. Worst of 96 now: 0.55 |
| Keep the detectors' histories after a refutation | Shared cores, 90 s into a tenfold slowdown: worst of 128 seeds 0.00 to 0.90. Ramps 19 to 22 of 2,000 |
| The rank test needs one slow request that overlaps the pending ones | Repairs two bursty healthy services of 6,000, at no cost. Requiring it of every slow request cost 0.02 in noisy slowdowns |
| Compare only with requests from the oldest running one on; stop when all pairs have ended | Rejected: no gain |
| Start the experiment 16 requests above the limit | Rejected: the retrograde service shed up to 0.4% at 70% load |
| Skip the experiment on weak evidence of a knee | Rejected: ramps 19 to 34 of 2,000 |

A first validation had 3 failures in 10,000 healthy services, against 18 before. Two were a bug: a limit that a completion had set was not verified until the next start.

**What still fails.**

- The experiment delays requests, which a tight deadline does not allow, and under a heavy tail it can confirm a wrong limit. Both remaining healthy services
  are lognormal, with 15 or 17 routes and about 1,000 requests at once.
- A steep ramp of constant latencies once skipped the experiment, probably through a false knee.
- A cold start of the retrograde service at twice the capacity gives 0.82, against 0.96 in 0.2.0. At five times it still answers nothing after 60 s, against 0.99,
  with or without the verification. Its latency grows with the cube of the concurrency, and the model has no thread limit.
- The 24-fold slowdown at 30% load gives 0.53 against 0.64.
- With nine hits to each miss on one route, at twice the capacity, goodput is 1.81: about the hits alone. This was not traced.
- In observe-only mode the experiment does not change the real concurrency. The count of sheds is rough, and was before: 29% at twice a pool's capacity (before: 8%),
  and 5% for the mixed routes at 80% load (11%).

**Real runs** of 1dc0952, alternating with 0.2.0 for seeds 1 to 3, are in `docs/library-benchmarks.md`. Two benchmarks ran at once, each with two cores for the server and
one for the client. No row's mean is over 3% below 0.2.0. Three single pairs are over 5% below: CPU-bound 323 against 349 (then 327 against 340, and 356 against 339), virtual threads
343 against 362, and the pool 369 against 399. They were not traced. No real run separates `BacklogDetector` from the verification. The three healthy rows ran once each.
