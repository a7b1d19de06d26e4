# A learned CPU share outlived its shortage

A model tester's real gateway was short of CPU for a few seconds. For 3 s after that it shed up to half of its requests, while it was 18% to 29% busy.

**Cause.** A loop that stalls for most of the time [learns a share of the CPU](cpu-pacing.md), and that share needs 5 to 7 s to grow back. Meanwhile the loop slept to stay within it, decoded only 1.5 times the requests of its last slice,
and took its own refusals as evidence of an overload. That breaks the first control law: shed only on evidence of saturation.

**Fix.** Admission sees a learned share only for 200 ms after a stall, which is two periods of a control group. A loop that is overloaded under a real quota stalls in each period, so it keeps the share. The loop still spaces its polls.

Simulated lost requests of one gateway under an undeclared limit, one run each:

| the share counts for | 4 runs with a limit of 3 s | 6 with a limit of 12 s | late failures of those 6 |
|---|--:|--:|--:|
| As long as it lasts | 1,336,998 | 842,017 | 129,112 |
| 1 s | 809,355 | 770,422 | 129,161 |
| 500 ms | 720,007 | 689,828 | 130,332 |
| 250 ms | 698,219 | 637,842 | 129,350 |
| 150 ms | 692,466 | 625,819 | 130,897 |
| Never | 706,234 | 725,850 | 480,489 |

It also helps under a lasting quota, where the learned share is often too low. A gateway with 0.12 cores for 14,000 requests/s loses 13,161 in place of 122,438.

**Cost.** The first stall after 200 ms without one finds a loop that decodes without a bound, so some refusals are late: 3,398 against 1,312 in one run.
The 110 stored incidents with a CPU limit lose 193,278 requests against 192,920, with the [falling limits](standing-loop-queue.md) and the other changes of that hour. Five of them now keep `shed_latency`, and none newly breaks it,
but their late failures rise from 236,312 to 250,154. The fix was not run against the tester's real processes.

**Tests.** `CpuShortageTest.gatewayStopsRefusingOnceItsShortageHasEnded` and `CpuBudgetTest.stopsReportingALearnedShareSoonAfterItsLastStall`.
