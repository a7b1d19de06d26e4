# A standing queue kept gateways overloaded

## Problem

A model tester ran `national-release` at 1,650,000 requests/s, and lost a zone and then one more machine. The chain lost 9.3% of its requests and ended `degraded`.
Its simulation ended at 71% goodput. Fourteen gateways should have been 86% busy, but all were at 100%, with twice the attempts.

## Cause

The first guess was that refusing the riders' resends took the CPU. It was wrong: that was a quarter of the excess. These are the simulated gateways of the busiest cell, in the CPU time of one real request:

| time | queue | attempts per answer | CPU per answer |
|---|--:|--:|--:|
| Before the second loss | 0 | 1.0 | 7.1 µs |
| 2 s after it | 660 ms | 2.3 | 10.4 µs |
| 30 s after it | 675 ms | 3.3 | 10.8 µs |

A loop's queue always had the limit for a burst, 70% of the timeout. [A request that waits costs more](backlog-cost.md), here 3.1 µs, so a full queue took a third of the capacity. A cell at 101% of its capacity
then shed a third of its load. Its riders also hedged every read, since the queue outlasted their hedge delay. Those attempts filled the neighbours' queues to the 250 ms of a retry, which took their spare capacity, and they followed.

## Design

1. **The limits fall while a queue does not drain**, to a tenth within 2.25 s (`StandingQueueTracker`). The standing queue is then 63 ms, and costs 4%.
2. **Retries lose their room first.** Their limit falls with any queue, to 25 ms. That of first attempts falls only while the queue is too long for a retry. Where the length is the limit, retries get half of it.
   So a neighbour gives only its spare capacity.
3. **A rider resends two `local` sheds,** one to each adjacent cell. The second goes out about 0.45 s later.
4. **The default loop count has slack** for a lost zone and a machine; see [gateway-event-loops.md](gateway-event-loops.md#slack-for-lost-gateways).

## Results

All are simulated with the shipped costs and one loop a gateway, one run each. The costs were not changed. Each row adds one change.
The zone is killed at 3 s and the further gateways at 9 s. Lost requests, as a share of the run:

| change | the tester's: cells 0 and 2 keep three gateways | the adjacent cells 0 and 1 do | one cell keeps two | three cells keep three | the first, with uncooperative riders |
|---|--:|--:|--:|--:|--:|
| None | 25.7% | 25.4% | 23.6% | 32.6% | 13.0% |
| Falling limits | 0.62% | 1.74% | 1.36% | 5.5% | 8.5% |
| [Attempts in three zones](zone-loss.md), and other changes of that hour | 0.14% | 2.32% | 0.61% | 3.2% | 10.9% |
| The second resend | | 0.03% | 0.13% | 1.15% | |

With all changes, the tester's whole scenario loses 0.07% with one loop, and nothing with the default of two. The run with one loop recovers, but is reported as invalid:
with 1.25 times the CPU costs, its fourteen gateways are past their capacity, and it ends `degraded`.
Uncooperative riders repeat a shed at the same gateway, so only the further loop helps them. Two gateways of a cell then get 2.25 times their healthy load, and the third 1.5 times.

### More load

Two gateways that can answer 7,330 simulated requests/s, each of which stands for 36.67. Answers per second in the last 7 s of a 12 s surge, as a share of that capacity:

| offered | cooperative: before | now | roofline | uncooperative: before | now | roofline |
|---|--:|--:|--:|--:|--:|--:|
| 0.8 and 0.93 | All | All | All | All | All | All |
| 1.03 | 68% | 96% | 100% | 65% | 88% | 99% |
| 1.2 | 66% | 93% | 98% | 62% | 82% | 94% |
| 1.5 | 64% | 89% | 94% | 55% | 73% | 85% |
| 2 | 60% | 84% | 87% | 47% | 61% | 70% |
| 3 | 51% | 71% | 74% | 27% | 33% | 40% |

The roofline is the CPU that the refusals leave, at 5.9% of an answer each: two for a lost request of a cooperative rider, and four otherwise. **So goodput still falls with the load.** Only not reading would prevent that, and it would break `shed_latency`.
With cooperative riders, the rest of the gap is the standing queue's 4%. The first 3 s of a first overload are worse, since the simulation charges 650 ms of compilation to the loop.

### An answer and a refusal on real processes

`perf` sampled a gateway's loop for 3 s at 63,000 answers/s, and again at 64,000 answers and 172,000 refusals a second. It is one run on a busy host.

| | measured | roofline |
|---|--:|--:|
| An answer; about half are edge hits | 3.8 µs | 0.7 µs [for a hit](gateway-request-path.md#roofline) |
| A refusal | 0.24 µs | 0.26 µs: HPACK 100 ns, half of an answer's bytes in the kernel 130, frames 30 |

The refusal is at its estimated roofline, and the profile of an answer is flat, with no method over 7%. An edge hit was measured at 1.4 to 2 µs, which is six to eight refusals. So answering hits in place of refusing them was not built.

Three alternating pairs of real runs could not confirm the gain in goodput. Two loops shared a core with two busy processes, at up to about 2.5 times their capacity, while the host's speed varied twofold. At the highest load, the old build answered
104,000, 55,000 and 120,000 requests/s, and the new one 85,000 and 131,000; its third run was invalid. The time in the gateway fell from 82 to 361 ms to between 60 and 77 ms. A real queue was already bounded by its length, which the simulation does not scale.

`benchmarks/gateway-load.sh`, changed to take a retry count, gave one gateway a core and only edge hits. Its closed loop answered about 500,000 a second. Thousands of timely answers per second, in alternating runs of 5 s on a busy host:

| load | before | now, with all other changes of that day | the same without the falling limits |
|---|--:|--:|--:|
| 1.5 times the closed loop | 627, 643, 728 | 1,162, 474, 628 | |
| The same with three immediate retries | 296, 539, 38 | 463, 389, 395 | |
| 3 times | 808, 1,101, 1,123 | 326, 339, 581 | |
| 1,400,000 a second | 389, 640, 1,312, 1,033 | 620, 530, 755, 943 | 770, 597, 773, 583 |

The third row suggests a loss at the highest loads. The last shows that the falling limits do not cause it, and that one build varies threefold. It was not traced; the shorter warm-up is a suspect, since the compiler shares the gateway's core here.
At 3 times with retries, over 5 million attempts a second, both builds collapse: they answered 90,000 and 4,000 a second, and in the other four runs the load program's buffer overflowed.

## Costs

- A surge of 1 to 2 s, which a long queue nearly absorbs, loses 8% to 11% more: 4,080 against 3,668, and 7,840 against 7,040.
- Where all of four gateways are overloaded, the second resend loses 3% more at 1.2 times the capacity, and 5% more at twice it. A third resend would add the same again, and gained little under stalls.
- 110 stored incidents with a CPU limit lose 193,908 requests with the falling limits alone, against 192,920.

## What failed

| attempt | result |
|---|---|
| The full limit as soon as the queue is empty | At 3 times the capacity, the queue filled, went stale and emptied every 2 s: 19% of the capacity, against 33% |
| One limit factor for retries and first attempts | Hedges behind a slow link kept a queue standing, and the burst at the end of the delay was refused: 712 lost against 0. `AvoidableLossTest` caught it |
| A floor of 0.16, or a fall over 5 s | No difference beyond the spread of five cases with stalls |
| Predicting the wait from the thread's CPU time and a mean share of stalls (commit 0e65c64b) | With 35% to 50% stolen and loops near their limit, it lost 71,536 requests against 67,214, with 87% more late failures |

## Tests

`GatewayOverloadTest`, and in `EventLoopQueueTest` the two on a queue that does not drain and on the room of retries.
