# Overloads that the gate detects late

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model in simulation. `LateDetectionTest` shows each. [Rare misses](cache-hits-hide-misses.md) are fixed.

## Slowdowns

Without a known knee, evidence takes one to three slow service times, and the requests admitted meanwhile take seconds to drain. The figures are shares of the capacity, over 16 seeds.

| rule | tenfold, exponential | 24-fold at 30% load | healthy services that lose over 0.1% |
|---|--:|--:|--:|
| 0.2.0, which started at a limit of 20 | 0.75 | 0.64 | |
| Rank test at e^-14 | 0.67 | 0.53 | 1 of 7,500 |
| At e^-10 (kept) | 0.76 | 0.55 | 0 of 3,000 |
| At e^-6, from 12 pending requests | 0.83 | 0.56 | 0 of 300 |
| A provisional limit once a request is ten service times old | 0.86 | 0.82 | 8 of 300, up to 45% |

The second case stays open. Only the last rule repairs it, by acting before there is evidence.

## Cases that look healthy

Until a request ends, the gate sees only arrivals and ages. Each of these has a healthy twin with the same ones, which may lose at most 0.1%. So no gate can pass both.

| open case | healthy twin |
|---|---|
| No shed in a stall's first second | Latency steps from 25 ms to 950 ms at any concurrency. A request must then be judged on 50 ms of difference |
| None for 30 s without deadlines | Latency steps to 15 s |
| No limit for a route whose first 30 requests hang | Calls of 10 s from the start, as in `HealthyServiceTest.startsEveryRequestAtOnce` |
| `LookAsideCache` sheds no load before any has ended (`MeasuredBacklogTest`) | A cold cache on a source that takes 2 s |
| Closed-loop clients without think time get no limit | 100 clients of a service that always takes 250 ms. Only an experiment tells them apart, and it halves the twin's throughput |

## A steep ramp with little spare time

Verification delays requests past their deadlines (`LimitVerifierTest.shedsNothingInARampThatLeavesLittleSpareTime`). A failed attempt started each waiter just before its spare time ran out.
The loss in a ramp from 20 to 400 ms with a 450 ms timeout fell only from 118 to 86 requests, since the mean service time lags. And real overloads lost their evidence: the two slowdowns above fell to 0.50 and 0.25.

## A stall that takes every thread

At 1,000 requests/s, a stalled route takes 200 threads in 200 ms, and another route then gets 35% of its answers (`SharedThreadsTest.stallAtAHighRateSparesARouteThatNeedsNoConnection`).
A failed attempt kept the last tenth of the threads from a route as soon as it was twice as slow as its peak. That gave all answers. But a pause of 250 ms looks the same until it ends, and lost 62 requests
that are otherwise answered in time.
