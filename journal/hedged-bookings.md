# Hedged bookings kept a shard full

Found by a model tester. With costly bookings at 75% of the advertised capacity, an emptied cache never refilled. With no fault at all, bookings were lost.

A hedged booking is critical, so the falling limit of hedges did not apply to it. Hedges held the queue at a quarter of the timeout, which was above
the limit of fills, and long enough to cause the next hedges. Now every repeated booking has that limit.

That alone left 33 of the 262 bookings lost without a fault: where a service takes a third of the timeout, a quarter of the timeout is all that a first
attempt may wait. So a hedge's quarter is now taken after the time reserved for its service, and none is lost.

The tests are `hedgedBookingsLeaveRoomForARefill` and `hedgedBookingsDisplaceNoFirstAttempt` in `ControlFeedbackTest`.

Cost: a shard cannot tell a booking's retry from its hedge, so retries are shed sooner too. [Random incidents](booking-cost-estimate.md#cost) lose no more.
