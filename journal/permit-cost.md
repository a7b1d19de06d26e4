# The cost of a permit

## Problem

Acquire, start and release should be at least twice as fast as Netflix concurrency-limits, on 1 and 16
threads. On this machine (32 virtual AMD EPYC cores, JDK 17) an uncontended atomic costs 7 ns and a clock
read 30 ns. Netflix takes about 110 ns, so two clock reads alone miss the target.

## Options

`PermitBenchmark`, in requests per microsecond over all threads. These were short runs on a shared machine.

| design | 1 thread | 16 threads |
|---|---|---|
| Netflix AIMD, over the same runs | 8.7–9.9 | 5.3–6.8 |
| One shared word, six atomics, 1 permit in 61 timed | 6.4 | 6.0 |
| A slot per thread, three atomics; decisions sum the slots whenever a timed permit waits | 30.7 | 14.6 |
| The same, summing only once 8 timed permits wait | 32.7 | 31.9 |

**Wrong guess.** Sampling the clock was expected to be enough. It was not: six atomics cost more than a
clock read, and four of them hit one cache line that all threads write. That first run also had no
pre-touched heap, and a repeat on one thread ranged from 4.5 to 13.9.

In the slot design one compare-and-set both moves the permit's state and updates the count, and the slot's
generation is the admitted counter. Summing the slots for a decision pulls every thread's cache line away
from it, which halved the rate on 16 threads.

Replacing the estimator's monitor by a try-lock that skips a contended sample moved the timed path from 7.0
to 8.0 on one thread, and not at all on 16.

## Choice

Slots only while the mean service time is under 10 µs. Above that every permit is timed and counted exactly,
because a slowdown must show in its first sample, and 130 ns is about 1% of such a request at most. The
sampling is a countdown, not random, so a simulation stays deterministic.

Untimed permits leave the time of the last progress stale, which read as a stall after an idle period and
would shed a healthy burst. They now mark it unknown, and the next reader stamps it.

## Result

The machine alone, three forks, mean and range.

| benchmark | 1 thread | 16 threads |
|---|---|---|
| `marisol` | 32.5 (30.5–35.0) | 29.3 (27.9–30.9) |
| `marisolWithDeadline` | 14.5 (14.0–15.1) | 27.5 (25.1–30.4) |
| `marisolTimed` | 7.6 (7.1–8.0) | 3.0 (2.8–3.3) |
| `netflixAimd` | 8.7 (8.4–9.3) | 4.7 (2.7–5.9) |
| `netflixWindowedGradient2` | 9.7 (9.6–9.8) | 5.3 (4.2–6.0) |

On equal terms, with no deadline, that is 3.3 and 5.5 times the faster Netflix limiter. With a deadline it is
1.5 times on one thread. The timed path, which any request longer than 10 µs takes, is slower than Netflix:
0.8 and 0.6 times. Its ceiling is 3 million requests/s for one controller.

## Removed

The slots helped only requests shorter than 10 µs, which is to say the benchmark. They and the packed counters were
deleted with it; 65aa3aa has both. One lock now guards the counts and the estimator.
