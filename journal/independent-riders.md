# Riders that share no state

## Problem

The riders of one generator shared failure detectors, ejections, two retry budgets and a queue of deferred retries. Separate
apps cannot, so the controls were credited with work that nobody would do in production, and the servers never met
unbounded retries. deferred-resends.md describes that design. A test now removes two thirds of the riders, and requires that
the others send the same attempts at the same times.

## Options

A rider knows only its own failures and its remaining time. Exponential backoff from a few milliseconds would spend three
retries in the first 100 ms of an outage, so it was not built. The rules in docs/rider-api.md spread them over the timeout.

Simulated, one run each, against the servers of 0.2.0. *Random* is 50 incidents of `search` from seed 500, with varied chains.
*Outage* cuts the gateways off for 4.9 s during a threefold surge, with a timeout of 7.2 s.

| rules | random: lost requests, bookings | outage: lost requests, bookings | outage: late failures |
|---|---|---|---|
| Shared state (0.2.0) | 220,444, 4,455 | 156,860, 11,352 | |
| **Last retry with 5% to 20% of the timeout left** | 259,500, 4,469 | 21,470, 6,712 | 0 |
| 10% to 30% | 268,065, 4,467 | 36,530, 4,554 | 0 |
| Later hedges after 80% of the time left, not 50% | 259,498, 4,468 | 21,470, 6,712 | 0 |
| A retry carries the request's remaining time, not a whole timeout | 259,477, 4,448 | 18,555, 8,609 | 10 |

The guess was that the true deadline would help, since the servers could drop work that comes too late. It saved reads, cost
bookings, and turned late answers into late refusals, so each attempt still carries a whole timeout.

With the redesigned servers the outage loses no read, but 7,272 bookings, whose last retry meets a store queue of about 1 s. Leaving 15% to
30% of the timeout loses 3,694, and the true deadline 9,419. The range was not fitted to that one incident.

A refused connection uses no retry, as in any client that tries each address of a name. Otherwise a request could spend all of
its attempts on stopped gateways.

## What independence costs

Nobody learns that a gateway is paused or broken. Its share of the requests each wait for a hedge or fail once, for as long
as the fault lasts, and arrive at the other gateways as retries. A shed is no longer rerouted from one overloaded gateway.
