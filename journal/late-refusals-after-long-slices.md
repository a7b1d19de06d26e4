# Long slices make h2c refusals late (open)

**Symptom.** Found by a model tester. With 250,000 to 600,000 cached reads/s on one core, 2.6% of the 503s took over 50 ms, against 0.2% in 0.3.0.

**Cause.** `EventLoopQueue.MIN_TASKS_PER_READ`, a part of the fix in [many-http2-connections.md](many-http2-connections.md). Suspects were
disabled one at a time in a running gateway, in alternating samples of 3 s, with 200 connections and 400,000 or 600,000 reads/s on a shared machine.

| variant | samples | with late refusals | largest late share | thousands of answers/s |
|---|--:|--:|--:|--:|
| Unchanged | 14 | 13 | 10.2% | 96-169 |
| Without `ReadScheduler` | 7 | 7 | 3.0% | 111-151 |
| Without the minimum task count | 7 | 0 | 0% | 52-126 |
| Slices of at most 2 ms | 7 | 4 | 3.5% | 86-178 |
| Slices of at most 1 ms | 3 | 1 | 7.4% | 72-188 |
| 8 tasks per read | 3 | 1 | 0.001% | 94-184 |
| 4 tasks per read | 3 | 1 | 0.04% | 82-178 |

At 16 connections no regression showed: 0.3.0 had 3% to 6% late refusals, and this build 0% to 7%. Disabling `SystemClock`'s wall clock
reading gave 0% to 1%, and disabling all suspects 0% to 10%.

**Failed attempt.** Limiting a slice to 0.5 ms per 32 socket reads left 1.9% of the refusals late at 200 to 400 connections, and was not kept.

**Left to try.** 8 tasks per read has too few samples, and none at 600,000 reads/s. In one run at 0.2 cores and 2,000 connections it answered
3,392 reads/s, against 2,671 with 16. The minimum could also apply only while a round of turns takes over 50 ms, when refusals are late anyway.

**Test.** `EventLoopQueueTest.keepsASliceShortWithAFewHundredSockets` is expected to fail. It shows the long slice, not a refusal's latency.
