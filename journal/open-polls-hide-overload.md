# Open long polls defeated the limit of other routes

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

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

## Polls that connect in or after an overload

A model tester connected 500 pollers just after a 5 s overload of another route. They were shed for 50 to over 90 s.

**Cause.** They kept the limit in use, so it did not expire, and it grew only as they completed.

**Fix.** The gate lifts a limit that holds back asynchronous requests over 250 ms old, once no other route has been shed for 250 ms. Their route must have had no part in the limit:
when that was found, it held at most a tenth of the workers or had completed nothing. The limit returns as soon as another route is delayed, or a detector finds contention.

| rule | polls shed, of 20 seeds | critical checkouts answered beside slow work, mean of 288 runs | runs below half |
|---|--:|--:|--:|
| Before | 6,151 to 26,205 | 90% | 4 |
| Lift for good, after 1 s | 2 to 38 | 77% | 54 |
| Return on a delay, and 250 ms (kept) | 2 in one seed | 91% | 6 |

Polls that connect during the overload are still shed after it in 2 of 20 seeds, against 5 before. Without the return on a detector's finding none was, but 6% of a second overload's requests timed out.

**Tests.** `LongWaitRoutesTest.pollsThatConnectAfterAnOverloadAreNotShed` and `pollsThatConnectDuringAnOverloadAreNotShedAfterIt`, and `limitThatWasLiftedForPollsReturnsWithTheOverload`. The tester's script sheds none.

**Cost.** The table's last column. Polls that have not moved to the second queue still share the limit while the overload lasts
(`pollsThatHaveJustConnectedDoNotDefeatTheLimitOfAnotherRoute`, expected to fail). Their growing number looks like the backlog of slow work, and moving that starved a critical route, as above.

## One slow request restored a lifted limit

Found by a model tester, in the fix above. One request of a healthy route took 2.5 s while the limit was lifted. It fell from 10,000 to 8, and 290 polls/s were still shed 56 s later.

**Cause.** That request raised its route's mean enough to count as a delay. The polls held the workers when the limit returned, so they counted as its cause, and it was not lifted again.

**Fix.** A delay restores the limit only if 4 of the route's last 16 requests were slow themselves. The checkouts' figures in the table above are unchanged.

**Test.** `LongWaitRoutesTest.outliersOfAnotherRouteDoNotRestoreALiftedLimit`.

**Cost.** The limit returns up to three slow requests later.

**Still open.** A real slowdown or a second overload has the same effect, unless the polls have moved to the second queue (`briefSlowdownOfAnotherRouteDoesNotRestoreALiftedLimitPermanently`, expected to fail).
Three attempts did not count the polls as the cause of a restored limit. Slow work looks the same, so they starved the checkouts:

| rule | runs below half, of the first 252 |
|---|--:|
| The polls count as the cause (kept) | 1 |
| They never do | 123 |
| They never do, and a delayed route prevents a lift | 45 |
| The same, but they do at a second return within 10 s | 7 |

A fourth attempt lifted a restored limit again after 10 s if no other route was delayed, and doubled that time at each return. Polls were then shed 14 s after the slowdown in 7 of 36 seeds, against 30.
But each lift lets slow work build a backlog. In 108 overloads of 12 to 30 reports/s after a lift, 84% of the checkouts were answered, against 92%, and 5 runs were below half, against none. It was not kept.

## Three kinds of polls never moved

A model tester ran 500 polls beside a healthy route whose first requests were fast, or whose latency is exponential. In a third route's overload, 3,648 to 11,430 polls were shed, and thousands of requests timed out.
The tester suspected the other two cases from the code.

| case | cause | fix | seeds that fail, of 20 |
|---|---|---|--:|
| A route of variable latency | It counted as delayed against its lowest mean ever | `DelayDetector` averages 16 requests, and its baseline rises within about 30 s | 19 or 20, now 0 |
| Broadcasts | The count dips, so it was never steady | A dip of over five standard deviations inside the window is ignored | 20, now 0 |
| Exponential waits | The shortest end first, so the route looked fast and lost its baseline | It must look fast for 8 s | 15, now 0 |

Ignoring every dip let slow work pass for steady: 19 of 60 such overloads got no limit, against 6 before and now.

**Tests.** `LongWaitRoutesTest.routeOfVariableLatencyDoesNotKeepPollsInTheMainQueue`, `broadcastPollsDoNotDefeatTheLimitOfAnotherRoute` and `pollsOfWhichSomeEndAtOnceDoNotDefeatTheLimitOfAnotherRoute`.

**Cost.** A route that has become fast stays in the second queue for 8 s longer.

## Open: a slight overload of slow work

Found by a model in simulation. When the reports above rise from 7 to 9 requests/s for a capacity of 8, under half of the checkouts are answered in 29 of 36 seeds.
The second queue was suspected, but without it that happens in 29 as well. The backlog grows by one request a second, so the checkouts time out before a detector has evidence.
The repair would be a limit without evidence, which [harmed healthy services](late-detection.md#slowdowns). `slightOverloadOfASlowRouteDoesNotStarveACriticalRouteOfItsPool` is expected to fail.

A second attempt set a provisional limit once a critical route was repeatedly delayed while background work held most workers. With 36 seeds of that test, 97% of the checkouts were answered, against 67%.
But it also acts on unrelated routes. After a slowdown of 1 s in a critical route, healthy reports on another resource were shed in 15 of 36 seeds (1,402 of 25,717 requests), against none. It was not kept.
