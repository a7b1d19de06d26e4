# A send time of another clock let reset bookings execute

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Found by a model tester. One connection carried send times of 20 clocks, 100 s apart, as behind a proxy. After pauses of 3 s, 162 of 746 bookings that the client had reset were saved.

**Cause.** `BacklogHold` took any send time past the pause's end as proof that a request followed the pause, even one in the future.

**Fix.** A send time that is over 1 s in the future counts as none. The tester's script then had 0 of 746 saved.

**Test.** `ConnectionLimitsTest.dropsResetBookingOfALongPauseDespiteASendTimeOfAnotherClock`. Two older tests used a time 89 s in the future for a later request, and now use their own clock.

**Cost.** Such a connection's bookings are refused until 1 s after the acknowledgement, like those without a send time.

**Still open.** A late request of the pause, from a clock that leads by about the pause's length, has the same bytes and arrival time as a later request. Only ignoring all send times would
rule that out, which refuses the bookings that follow a pause. `dropsResetBookingOfALongPauseDespiteASendTimeOfANearbyClock` is expected to fail.
