# Open long polls defeated the limit of other routes

Found by a model tester. Beside 500 idle polls on Jetty, a route at twice its capacity answered 9 to 25 requests/s of 200. On Tomcat the polls were shed instead.

**Cause.** The polls counted as workers. Concurrency then barely rose in relative terms, and the first limit was above the number of polls.

**First fix.** A route most of whose requests are asynchronous and over 2 s old moves to a second queue with its own limit (`LongWaitRoutes`). It returns once it is fast.
Exempting it was rejected, since slow asynchronous work looks the same and would lose its limit.

**Test.** `LongWaitRoutesTest`. On Jetty the route now answers 194 requests/s, and no poll is shed.

**Cost.** Priorities do not hold between the two queues. No route moves while the gate has a limit, under a fixed limit, or with a maximum below the default. Polls need a route of their own.

## Slow work then starved a critical route

Found by a model tester. Background reports of 5 s shared 40 connections with critical checkouts. When the reports rose to twice the capacity, no checkout was answered, against 96% before the first fix.

**Cause.** The whole route moved, and neither priorities nor evidence cross queues.

**Fix.** Only the route's baseline moves: the most requests that were open in 8 s over which their number varied by at most a quarter. The excess stays in the main queue.
The baseline does not change while the gate has a limit, or another route is far slower than it has been. Without the latter, a slowly growing backlog passed for steady.

| rule | checkouts answered, mean of 96 simulated overloads | worst | runs below half |
|---|--:|--:|--:|
| No second queue | 90% | 43% | 2 |
| Baseline | 79% | 0 | 13 |
| Also frozen while another route is slow (kept) | 87% | 21% | 3 |

Those are 12 seeds for each of eight steps and ramps, from between 1 and 7 reports/s to between 9 and 30.

**Test.** `LongWaitRoutesTest.slowAsynchronousRouteDoesNotStarveACriticalRouteOfItsPool`, whose four seeds failed before.

**Cost.** Polls need about 10 s to move. Those above the baseline can be shed in another route's overload: of 4,000 that arrived at random, up to 174 were, against up to 1,545 without a second queue. The baseline of a background route is not shed for a critical one.

## Open: polls that connect after an overload

A model tester connected 500 pollers just after a 5 s overload of another route. They were shed for 50 to over 90 s, with or without the second queue. They keep the limit in use, and it grows only as they complete.
Moving them under a limit would also free the slow work above. No other fix was tried. `LongWaitRoutesTest.pollsThatConnectAfterAnOverloadAreNotShed` is expected to fail, with 20,637 sheds in 60 s.

## Open: a route of variable latency

A model tester ran 500 polls beside a healthy route whose first requests were fast, or whose latency is exponential. In a third route's overload, 3,648 to 11,430 polls were shed, and in two of three cases thousands of requests timed out.
`Partition` keeps the lowest mean latency that it has ever seen, so the healthy route always counts as delayed, and no poll moves to its own queue. That rule keeps slow work from starving a critical route, which was worse. No fix was tried.
