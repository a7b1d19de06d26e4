# Hedges kept HTTP/1.1 gateways out of CPU after the trigger

**Symptom.** Found by `marisol search`, seed 8100243. At a third of the advertised capacity, goodput stayed at 70% to 82% after a surge.

**Cause.** A saturated gateway's latency is its number of busy connections over its throughput. Past the hedge delay, each request takes two of them.
`ConnectionAdmission` reopened the listener after one short iteration, and accepted about 84 connections a second, which replaced those that timed out.

**Fix.** The listener stays closed until the loop has kept up for four times the limit on the accept wait, at most 200 ms. A late timer counts as lag.

Simulated, on 16 random HTTP/1.1 chains with 8% to 40% spare CPU and timeouts of 100 to 400 ms, and two scenarios of the tests. Each row after the second includes the
[stall backoff](wake-ups-used-the-cpu-quota.md). The six that are left were unhealthy before the trigger.

| rule | lost requests | not recovered |
|---|--:|--:|
| Before | 927,547 | 13 |
| The stall backoff alone | 731,653 | 10 |
| Shedding marked retries while the loop lags, as a model tester proposed | 789,720 | 9 |
| Never closing the listener (with two h2c scenarios more) | 780,160 | 14 |
| **The fix** | 244,530 | 6 |
| The fix without the timer's lateness (with the same two more) | 702,990 | 9 |
| The fix, and closing every 16th retry's connection | 250,577 | 6 |

On 16 other such chains the loss fell from 657,145 to 185,390, and on 30 random HTTP/1.1 overloads from 301,560 to 266,970. Seed 8100243 loses 4,296 and recovers.

**Tests.** `BrokenPromisesTest.http1HedgesStopOverloadingGatewaysAfterTheTrigger`, and
`CpuShortageTest.http1GatewaysAcceptNoConnectionUntilTheirHedgesHaveEnded`, which the backoff alone does not pass.

**Cost.** New connections are refused for longer. With a timeout under about 500 ms and marked retries, that can last for some seconds of the backoff.

**On real processes.** Two gateways at 0.17 cores got 2,400 HTTP/1.1 requests/s with a 160 ms timeout, and three times that for 2 s. Goodput was 100% from 1 s after the surge, except for one second at 82%. The run
was invalid, since a generator fell behind by 219 ms as the surge ended. With both gateways at 0.03 cores for 10 s and 2,100 requests/s, h2c riders got 38% to 67% of their reads and every booking. HTTP/1.1 riders, which need
0.1 cores for each gateway, got nothing until the limit ended, and everything 1 s later. Those two runs shared one core with their generator, and were invalid too.

## A third of the needed CPU

A simulation of that run serves 4% to 5% of the requests from its second to its fifth second, and 22% in its tenth. The quota allows about 30%.

**Cause.** The JVM compiles the code of its first overload within the same quota, which halves it for about 5 s. Without that charge the simulation serves 19% to 28% throughout.
No attempt on the HTTP side helped. Each figure is the loss of about 21,000 requests, with one seed.

| attempt | lost at 0.03 cores | at 0.06 cores |
|---|--:|--:|
| None | 17,005 | 10,090 |
| A throttled gateway closes its listener at the first late accept | 16,817 | 10,120 |
| It allows an eighth of the accept wait | 16,730 | 9,911 |
| Both | 16,634 | 9,638 |
| HTTP/1.1 requests pass through the loop's queue | 17,253 | 10,673 |
| A connection is closed after an answer that took 250 ms | 18,821 | |
| The same after 500 ms | 18,242 | |

All were reverted. Overloading the HTTP/1.1 path during the warm-up was not tried. `CpuShortageTest.http1GatewaysWithAThirdOfTheirCpuKeepServingRiders` is expected to fail.
