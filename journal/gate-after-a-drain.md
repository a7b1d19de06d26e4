# The gate's limit after a drain, and routes that only look cheap

Figures are means of 16 seeds in simulation, unless stated.

## A low limit after a drain

In a 24-fold slowdown at 30% load the gate kept 35% of the capacity. A trace showed two halves. The requests that had entered took 10 s to drain, with the breaker open.
The route then resumed at a limit of 5 on a pool of 10, and gained one slot every 2 s, since its latency is near the timeout. [Faster growth](gate-second-design.md) had gained only 3 points.

The drain already shows the capacity: late successes give the throughput, and the last probes the latency. `DrainMeter` multiplies the mean of the first by the minimum of the second, which cannot exceed the concurrency that ran.
Behind an API that answers 504 there are no successes, and nothing changes.

| share of the capacity over 20 s | before | after |
|---|--:|--:|
| A pool of 10, 24-fold, at 30% load | 36% | 53% |
| The same, 48 other seeds | 35% | 52% |
| 16-fold | 62% | 72% |
| A pool of 200, 12-fold | 55% | 78% |
| A pool of 10, 24-fold, at 70% load | 68% | 67% |
| Exponential service times, 24-fold, at 30% load | 31% | 31% |

Table locks, milder slowdowns, and retrograde or CPU-bound services did not change. The first 10 s are still lost.

## A cached route took ten times the limit

The ticket shop's surge lost between 2,937 and 5,971 requests. In a model of it, 2 of 16 seeds lost over 8,000 and the others under 4,200.
As the cache warmed, the mean latency of its route fell under a tenth of the others', so it became *cheap* and needed no slot. Its misses then put 231 requests into a pool of 6, and the API's retries began.

A route is now cheap only if half of the usual latency of its misses is also that low.

| 48 seeds | before | after |
|---|--:|--:|
| Lost in the surge: mean and worst | 4,037; 10,725 | 3,663; 4,938 |
| 2 ms and 200 ms routes, share of the nominal capacity: mean and worst | 187%; 161% | 187%; 149% |

With both changes, a slight overload of a slow background route no longer starves a critical route of its pool in any of 200 seeds, against 3 before. I did not find out which change did that.
The tests are `LateDetectionTest.usesTheWholePoolOnceItsQueueHasDrained` and `CachedRouteSurgeTest`.
