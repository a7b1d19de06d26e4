# A few requests with a long timeout steered their route's limit

Found by a model tester. A route of 750 ms was overloaded twofold, with a 1 s timeout. One further request a second took 1 ms and stated 10 s. Goodput fell from 1,183 to between 130 and 177 per 30 s.

**Cause.** Such requests outwait the others, so they are never shed. A simulated trace showed three effects:

- One of them was the fastest probe during the stall. The drain's concurrency is throughput times the shortest latency, so the route resumed at a limit of 5 and not 30.
- At that limit they were a sixth of the samples. A lower limit raised their share and so lowered the mean cost, just as the end of a queue does. The limit stayed at 4 or 5.
- The route's timeout was that of its last request, so the headroom and the number of probes jumped.

**Fix.** A route keeps its usual timeout through up to three requests in a row whose timeout differs by more than twofold. Those with a longer one are left out of the limit's rounds and of the drain. At least a quarter of the requests therefore count, and the limit cannot freeze.

Simulated goodput as a share of the capacity, as the mean and the worst of 12 seeds:

| pool; the further request | before | a majority vote with a lead of up to 16 | **three in a row** |
|---|--:|--:|--:|
| 30; none | 0.95, 0.93 | The same | The same |
| 30; 1 ms | 0.49, 0.09 | 0.93, 0.68 | 0.88, 0.68 |
| 30; 750 ms | 0.86, 0.54 | 0.92, 0.68 | 0.92, 0.68 |
| 10; 1 ms | 0.61, 0.44 | 0.91, 0.84 | 0.87, 0.76 |
| 10; 750 ms | 0.73, 0.62 | 0.86, 0.79 | 0.86, 0.80 |

The vote was better here, but one service of `HealthyServiceTest`, whose 15 routes change their timeouts, lost 13%. On 800 other seeds the two variants failed on the same three.
The tester's script on a real service then gave 1,133 answers, in one run.

**What remains.** In the seed with 0.68, the long timeout made the others' answers of 1.3 s count as timely, by the [rule against short timeouts](one-client-decides-for-another.md). The breaker closed early, and the limit took many rounds to fall.

**Test.** `FailureBreakerTest.fastRequestsWithALongTimeoutMakeNoOtherLate`, which was expected to fail, and now also checks the goodput.
