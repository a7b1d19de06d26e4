# A second pause released held bookings ahead of their resets

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Found by a model tester. 400 bookings were held after a pause of 1.3 s. In a second pause their client sent over 64 KiB of reads and then reset them. In three rounds, 1,200 of 1,200 were saved.

**Cause.** A regression of [the wait for a later request](expired-backlog-after-pause.md). The second backlog's first request released them, since they waited only for the first pause's `PING`.

**Fix.** A booking of a long pause is released only while every `PING` is acknowledged. The tester's script then had 0 of 1,200 saved.

**Test.** `ConnectionLimitsTest.dropsHeldBookingThatWasResetInTheBacklogOfASecondPause`.

**Cost.** A gateway that keeps lagging refuses them after 1 s, and the connection's next bookings wait behind them.
