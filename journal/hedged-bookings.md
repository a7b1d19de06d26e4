# Hedged bookings kept a shard full

Found by a model tester. With costly bookings at 75% of the advertised capacity, an emptied cache never refilled. With no fault at all, bookings were lost.

A hedged booking is critical, so the falling limit of hedges did not apply to it. Hedges held the queue at a quarter of the timeout, which was above
the limit of fills, and long enough to cause the next hedges. Now every repeated booking has that limit.

That alone left 33 of the 262 bookings lost without a fault: where a service takes a third of the timeout, a quarter of the timeout is all that a first
attempt may wait. So a hedge's quarter is now taken after the time reserved for its service, and none is lost.

The tests are `hedgedBookingsLeaveRoomForARefill` and `hedgedBookingsDisplaceNoFirstAttempt` in `ControlFeedbackTest`.

Cost: a shard cannot tell a booking's retry from its hedge, so retries are shed sooner too. [Random incidents](booking-cost-estimate.md#cost) lose no more.

## The limit of hedges falls to zero

A change in the timing of the gateways' surveys made `hedgedBookingsDisplaceNoFirstAttempt` lose one booking. Its seed had hidden a defect: on seeds 1 to 6, 0.4.0 loses 0, 3, 0, 0, 1 and 0.
While hedges were being shed, their limit stopped falling at a quarter, so some still queued ahead of first attempts.

| the limit falls to | bookings lost over seeds 1 to 8, with CPU costs | at zero costs |
|---|--:|--:|
| A quarter | 6 | 7 |
| Zero | 1 | 3 |

A hedge that finds an idle worker or an empty queue is still admitted.

On the stored incidents 8100200 to 8100319, the change alone moved the mean loss from 5,424.7 to 5,421.8 requests, and from 61.8 to 61.5 bookings.
With and without it, 8100225 and 8100269 are `degraded` and break `recovery`, where the recorded results have no such break. Both have HTTP/1.1 riders. The first loses 17,358 requests against 1,619. The cause is not traced.

That was traced later: see [cpu-pacing.md](cpu-pacing.md).

## A hedge joins its booking

The limit of hedges could not end this, since a hedge that finds an idle worker takes it for a whole service. Where a service takes longer than the hedge delay, every booking is hedged, and the test lost 1 to 6 bookings in 11 of 40 seeds.
A leader already let the attempts of one request share a commit. With `coalescing`, any equal booking now shares the reply of one that has got a worker, and a rider's repeat gets 200 as it would have.

A first form also joined a booking that was still queued. Hedges then waited in an overload instead of being shed at once, and 2 of 12 seeds in each of two overloads had late failures, against none.
