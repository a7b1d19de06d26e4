# Long slices make h2c refusals late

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

**Fix.** 4 tasks per read. At 200 connections and 500,000 reads/s on a busy host, in alternating samples of 3 s, 0.9% to 9.4% of the refusals were late with 16,
and 0% to 3.1% with 4. Six samples of the final build had 27% (the first), 1.4%, 0.9% and three times 0%.

**Cost.** 59,000 to 81,000 answers a second in those alternating samples, against 81,000 to 101,000.

**Test.** `EventLoopQueueTest.refusesInTimeWithAFewHundredSockets`, whose slowest refusal takes 86 ms with 16. It replaces a test that allowed a slice only 1 ms, and so no
minimum at all. With short slices that left a real gateway 34,000 to 54,000 answers a second, against 77,000 to 107,000.
