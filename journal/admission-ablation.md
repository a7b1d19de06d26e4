# What each rule of admission is worth

## Problem

`ShedPolicy` has seven episodes, and the controller and the gateway have a dozen more rules. Each was added for one incident. The aim was to delete those that change nothing elsewhere.

## Method

Only 22 of the 700 stored incidents from 8100300 on overload a tier's workers without also running out of CPU, which is too few. So 150 small chains were drawn for the purpose: 600 to 4,000 requests/s, 0.5% to 20% bookings,
timeouts of 0.2 to 8 s, and half with uncooperative riders. The store has a capacity, and each upper tier may have one. Each gets a surge, release or slowdown, and up to two more faults.
No rule was tuned on them, and their generator is not kept. The 82 that lost anything were simulated once without each rule, with the edge cache, [pacing](cpu-pacing.md) and [resends](overdue-requests.md).

With every rule they lose 120,401 requests above the bound and 7,196 bookings. They have 1,251 late failures, and 22 break `shed_latency`.

| without | requests | bookings | late failures | incidents that break it |
|---|--:|--:|--:|--:|
| 20 ms while the next tier refuses or slows | −13,738 | +444 | +55,523 | +7 |
| Only its "slows" | −8,161 | +7 | +1,194 | 0 |
| The same for bookings, while it refuses those | +497 | +3 | +413 | 0 |
| The same for a booking's retries | +108 | −1 | +1 | 0 |
| The falling limit of reads | −8,212 | +270 | +1,125 | +6 |
| Every falling limit above the store | −4,843 | +13 | +1,073 | +6 |
| The falling limit of bookings, and the next row | +329 | −488 | +68 | +2 |
| No refresh after a shed booking | −76 | +5 | −6 | 0 |
| No read waits after it has crowded out a booking | −252 | +76 | −2 | +1 |
| Bookings count only bookings | −1,010 | +302 | −65 | 0 |
| The falling limit of hedges | +1,766 | +77 | −3 | +1 |
| The whole limit of hedges | +2,834 | +161 | +13 | 0 |
| A retry's quarter of the timeout | +2,527 | +12 | +29 | +1 |
| The promotion of refused reads' retries | +4,475 | +91 | −8 | −1 |
| The base limit after a change of the service time | −761 | −16 | +156 | +2 |
| The margin for the error of the prediction | −212 | −53 | +38 | +3 |
| The normal limit for requests over 20 ms old | −1,226 | +5 | +16 | +1 |
| The first waiter's exception | −294 | +3 | +20 | −3 |
| A cache node's 60 ms | +267 | 0 | +2,498 | 0 |
| `QueuedBookingLimit` | +6 | −14 | +12 | 0 |
| The riders' retry budget | +17 | +5 | 0 | 0 |
| Resends of overdue requests | −21 | −23 | −89 | 0 |
| The end of resends after waits in vain | +108 | 0 | −24 | 0 |

Differences of a few hundred requests, or of one or two incidents, are noise: any change redraws the incidents that are near a limit.

## Result

**No rule was deleted.** Several change nothing here, and each of those is what keeps some constructed incident within its limit.

| rule | what needs it |
|---|---|
| 20 ms for a booking's retries | Deleted together with the next, `overloadOfTheStoreBehindQueuesOfUpperTiersIsRefusedInTime` had 171 late failures |
| The riders' retry budget | In the same build, `resendsAtTheEndOfASurgeStayWithinTheBoundOnStoreAttempts` failed |
| No read waits after it has crowded out a booking | `short-timeout` at scale 0.2 loses 327 and 316 bookings without it, against 154 and 149 |
| No refresh after a shed booking, the first waiter's exception, `QueuedBookingLimit` | Each has a test of its own. They were not deleted on trial |
| Resends | They gain where nodes stall, not here; see their page |

The first two were not deleted one at a time, so either may be needless.

**A wrong guess.** After 59 of the 82 incidents, the cache node's 60 ms had changed nothing and was deleted. The last 23 held all of its effect.

**Queues that stay long** save 4% to 7% of the loss, and nearly double the late failures. With the promise at stake they were not adopted.

## Repeated bookings first

After an outage of 4.9 s with a timeout of 7.2 s, in a surge, 5,777 bookings are answered after their riders' deadline. A rider's last retry has about a second left, but carries a whole timeout, and waits 1.4 s behind first attempts.
Letting a repeated booking pass the bookings that arrived up to a quarter of the timeout before it took that to 2,421. It was tried on that one incident only, so it was not adopted. The rest needs riders to send the time that their request has left,
and a queue in the order of deadlines.
