# Deferred resends: probe with a budget, and keep one for the end

## Problem

An outage that is shorter than the rider's timeout should lose nothing. A pause of the booking tier for 2.3 s, with a
timeout of 3.1 s, lost 31,690 requests and 1,308 bookings. Riders used up their attempts during the outage. A gateway
without credit answered `shed`, which forbids a resend for 1 s. Afterwards the store's budget denied the rest
(amplification-bound.md).

## Options

The figures are sums over the 385 incidents of `search --vary all --seed 7000000 --incidents 2004` that lost a request, broke
a promise or had over 500 exempt late failures. They were used for tuning. Much of their loss is whole tiers that are
away for far longer than the timeout.

| design | lost requests | bookings |
|---|---|---|
| Before | 4,176,357 | 75,865 |
| A: new budgets, resends on timers | 4,052,900 | 68,473 |
| A, but a gateway without credit always answers `shed` | 4,095,621 | 68,374 |
| A, but resent bookings share the reads' budgets | 4,037,996 | 71,902 |
| A, but a rerouted shed counts toward ejection | 4,076,643 | 68,442 |
| A, but the last resend comes at 50% to 90% of the time left | 4,062,893 | 68,904 |
| A, but it is not sent early once failures have ended | 4,063,153 | 68,755 |
| A, but no credit is reserved for late calls | 4,047,609 | 68,405 |
| B: early resends share a budget, and an answer refunds two | 3,972,257 | 69,311 |
| B, refunding one (kept) | 3,929,079 | 69,298 |
| B, waiting 15% to 30% of the time left instead of 5% to 10% (kept) | 3,963,049 | 69,369 |
| B, with three times the budget | 4,010,699 | 68,819 |
| B, with more resends after the final one | 3,950,966 | 69,315 |
| C: B with both kept changes, the final resend 5% to 20% before the timeout | 3,928,058 | 69,006 |
| C, 5% to 10% | 3,889,711 | 69,428 |

Reads use the shorter margin and bookings the longer. Resends after the final one would gain 0.5%, but let a total outage
quadruple the load on the gateways, so reads get none. Pacing costs about 1% of the bookings that timers lose.

A few incidents with timeouts over 10 s lose more than before, one of them 6,846 against 333. Their final resends come after the
run's arrivals have ended, when no request earns credit for a query.

## Late failures

| change | gain |
|---|---|
| End the calls to a booking node that stays silent beside healthy siblings | 13 late failures to 0, with errors on every tier and a partition |
| Reserve half of the credit for late calls | Ended the last late failure when a slow leader with errors is deposed |
| No retry when every link is slow, and earlier ejection of a slow booking node | 49 to 43 of 1,140 further incidents fail a check |
| Send no marked call into a silent booking tier | 246,223 to 195,062 exempt late failures |

Without retries a failing node was never ejected, since only an answered retry counted against it: 3,941 lost behind links of
25 ms. Such a refusal now counts directly, and 20 are lost.

**Failing attempts in the rider**, once all gateways had been silent for one timeout, halved the exempt late failures, from
489,868 to 246,644. Both tables were measured with it. It was removed: the checker took those attempts for prompt refusals, so
gateways that hang would pass, and it saved only 1,700 requests.

## The hold time

The hold is two thirds of the timeout, and of at most 1 s. That cap is there because of the promise: refusals must be prompt
from 1 s after a fault, and a held call may end in a refusal. The loss hardly depends on it.

| longest hold | lost requests | bookings | late failures | exempt |
|---|---|---|---|---|
| 333 ms | 3,878,450 | 69,421 | 718 | 117,956 |
| **667 ms** | 3,885,929 | 69,209 | 535 | 195,062 |
| 2 s | 3,898,865 | 70,250 | 187,577 | 251,543 |

The shorter hold broke the promise in one more incident, and relies on riders that resend.
