# Cache hits hid the queue of a route's misses

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester: critical misses lost 3% to 13% among normal hits and misses, varying from run to run. With three or more hits per miss, the misses timed out.

**Cause.** A simulation of that service, over 40 seeds, lost 8% of the critical requests with one hit per miss, and 44% with two. Traces showed two causes.
Each run of hits restarted the mean service time at 0.3 ms, so the predicted wait was noise. And hits voted against contention in each sign test, so the limit rose to 130 for a pool of 8.

**Fix.** A completion *bypassed the bottleneck* if most running requests of its route are 20 times older. It is no service time sample. Where a quarter of the completions do so, the limit
ignores them too, and `BacklogDetector` expects growth only for the others. The verifier pairs a request again if its partner was a hit.

| attempt | critical loss at one hit per miss | misses that time out at nine hits per miss, as a share of all requests |
|---|--:|--:|
| Before | 8.1% | 9% |
| No restart of the mean on a noisy fall | 34% | 9% |
| Ignore what is 20 times faster than 3 of the last 64 completions | 1.4% | 9% |
| Compare with the running requests | 0.1% | 9% |
| Also scale the expected growth | 0.3% | 2.5% |
| Also pair again (kept) | 0.3% | 0 |

Ignoring every bypass left a retrograde service collapsed: under a new limit, all requests are 20 times faster than the stuck ones. So the share is frozen while a limit is provisional.

**Tests.** `RoutePriorityTest.adaptiveGateDoesNotShedCriticalMissesAmongHitsAndMisses` and `LateDetectionTest.rareMissesDoNotTimeOutInAnOverload`.

On the real server, three runs lost no critical request, one of them at two hits per miss.

**Cost.** Hits share the queue, so they are shed with the misses. At nine hits per miss and twice the capacity, 51% of requests are answered, half of the misses among them. Before, 91% were, and almost no miss.
Over 96 seeds, before the last adjustments, a heavy-tailed service keeps 0.91 of its capacity in a fivefold slowdown (0.93), and sheds 0.10% at 80% load after an overload (0.07%).

The median must be exact. With the 64th oldest request in its place, two of 3,000 healthy services with a heavy tail lost 1% and 1.5%; their seeds are pinned in `HealthyServiceTest`.
