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
but their late failures rise from 236,312 to 250,154.

A model tester found a larger cost: two gateways with 0.08 cores each, at 16,000 requests/s for 6 s, in five seeds. Only a share without a time limit undoes it. The limit stays, since it saves more requests above than it costs here.

| the share counts for | lost | late failures |
|---|--:|--:|
| The build before these changes | 303,774 | 64,269 |
| As long as it lasts (one seed stays `degraded`) | 309,747 | 85,387 |
| 1 s | 325,494 | 205,807 |
| 500 ms | 323,360 | 274,803 |
| 200 ms | 340,484 | 344,992 |

**Real processes.** One gateway got 30,000 requests/s, and 0.05 cores for 2 s. In three alternating pairs on a busy host, the old build lost 70,130, 79,398 and 167,362 requests, and the new one 68,548, 61,810 and 69,894.
The old one needed 1, 3 and 5 s to return to 100%, and the new one 1 s each time. The tester's own setup was not repeated.

## Still open: a second of stalls

On 24 virtual machines, a host that stalled for most of a second made its two gateways shed about 40,000 requests, which they could have answered in time. Riders resent them, but the refusals were late, and broke `shed_latency`.

Two changes were built against that, in commit eebc588f. The wait is predicted from CPU time and the share of stalls in the last second, and a learned share counts only after 1 s of stalls. Simulated, one run each:

| change | sheds in 5 runs, each with 4 episodes of 60% to 90% stolen | lost in 6 runs under a lasting undeclared limit | their late failures |
|---|--:|--:|--:|
| None | 194,255 | 625,174 | 88,542 |
| The prediction | 138,800 | 638,888 | 196,895 |
| Both | 80,038 | 1,072,366 | 1,410,839 |

For its first second, an episode looks exactly like a lasting limit, and a loop that admits everything then needs its small share for requests that have expired. Neither change ended the sheds, so both were reverted.
`CpuShortageTest.gatewayRefusesNothingDuringStallsWhoseBacklogItCanDrainInTime` is expected to fail.

**Tests.** `CpuShortageTest.gatewayStopsRefusingOnceItsShortageHasEnded` and `CpuBudgetTest.stopsReportingALearnedShareSoonAfterItsLastStall`.
