# A request that is too old to refuse is sent again

## Problem

A request that has waited 50 ms keeps `shed_latency` only if it is answered. Yet a gateway passed on whatever refusal came back, however late: after a queue whose next tier had just begun to fail,
after a stalled booking node, or for a read that its own wait had made stale. Often the cause was over a moment later.

A blanket refusal at 42 ms had multiplied the lost bookings by 12. This goes the other way: it refuses nothing more, and tries again for what is late anyway.

All figures are simulated. "Late" is the number of late failures.

## The budget

91 incidents, most with little CPU, on top of [pacing](cpu-pacing.md). The first form sent every late refusal again, below the edge cache.

| a resend is | lost above the bound | lost bookings | late | break `shed_latency` |
|---|--:|--:|--:|--:|
| Not made | 518,970 | 2,999 | 248,709 | 37 |
| Free | 558,675 | 2,957 | 452,726 | 35 |
| Paid from the gateway's budget, and the request is refused without credit | 517,876 | 2,835 | 258,580 | 35 |
| **Paid from that budget, and the request waits for credit** | 517,414 | 2,826 | 208,253 | 35 |

Part of the last row's gain is no better service: an uncooperative rider whose attempt is held makes no further attempts that could fail late.

## Where a resend does harm

The first guess was that a late refusal cannot get worse. It can: a refusal that a slow link or a crash explains keeps the promise, and the same refusal a second later does not. Each of these failed a test.

| case | late, without and with resends | rule |
|---|--:|---|
| Fresh reads joined a held call in the gateway's coalescer | 0 and 5 | Each rider's request is resent by itself, above the edge cache |
| Slow links to the booking tier while the store is paused | 0 and 185 | No resend if the round trip explains the delay, unless some call was answered promptly in the last second. Stalls inflate the round trip too |
| A slow cache tier, and a store that sheds | 0 and 185 to 491 | A shed first attempt is resent only with over 2 s of use left, which a read has only if `max_staleness` is over 3.3 s |
| Bookings in flight at a restarted node, in an overload | 0 and 163 to 207 | The same for every booking |
| A leader out of CPU, at 1,000 bookings/s | It lost 13, 0, 54 and 7 requests in four seeds, and then 49, 0, 83 and 79 | The same. Resends took the credit that the riders' retries needed |
| 400 ms on the store's links | 0 and 80 to 189 | Once most resent requests have waited in vain, none is resent until late refusals pause for 1 s |

One immediate resend for bookings with a short timeout changed nothing, and was not kept.

The restrictions cost something. With a booking tier at 0.02 cores for twice 1 s, 6 of 12 seeds had no late failure before, all 12 with the first form, and 9 with the final one.

A slow link *behind* the booking tier is still invisible to a gateway. If the store also fails for longer than a read can wait, the first second's refusals are later than they were.

## Two smaller changes

**A node retried until its refusal was just late.** It stopped only after two refusals in a row. Four attempts of 13 ms, or two of 26, then missed the bound.
It now stops when another attempt as long as the last would end after 35 ms. On 81 stored incidents that took the late failures from 171,413 to 168,180, and seeds 8100005, 8100158, 8100166, 8100201 and 8100211
from 710 to 41. It costs 3% more lost bookings, since an uncooperative rider spends its retries at once. Keeping the condition of two refusals gained nothing.

**A gateway in a slow zone kept using the slow booking nodes.** Its own 200 ms widened the span against which a difference counts, so only a fifth of its calls left them, and those bookings needed the whole timeout.
A difference in round trip does not depend on the traffic, so it now counts against the scale. With a third of the machines 200 ms late, that took the late failures from 8 to 0 in four seeds, and the lost bookings from 8 to between 0 and 2.

## Tests

`OverdueResenderTest`. Six tests that were expected to fail pass with this and with pacing: bookings that stay queued after a surge, an overloaded store behind queues, an h2c surge beyond a gateway's CPU,
reads of a shard that is down, the retries of a lost connection, and uniform latency on a busy gateway.
