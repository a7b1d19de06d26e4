# A concurrency limit that needs no size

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

## What still fails

- 30 routes on two 80 ms connections reach about 0.4 in the first 20 s. Each route sees one completion a second, too few
  for its controller to predict a wait. One route on the same pool reaches 1.0.
- The retrograde service must collapse once before the limit learns its peak. That costs about 20 requests.
- In observe-only mode no trial has an effect, so the limit cannot find the capacity.
- The real CPU-bound service answered 324/s against Vegas's 368/s. The machine was noisy, and an earlier pair of runs gave 402
  against 364. Untested causes: 20 runnable threads on two cores, which the limit keeps as harmless, and a shed that costs
  more than Vegas's empty 429.
