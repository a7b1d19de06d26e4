# The held bookings of a long pause timed out

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Found by a model tester. A client sent 400 bookings with a 2 s timeout in a gateway's pause of 1.3 s, and waited for the replies. All got 503 after their timeout, 1 s after the resume.

**Cause.** A regression of [the wait for a later request](expired-backlog-after-pause.md). It held any unexpired booking for 1 s, and such a client sends no later request.

**Fix.** Only a booking with over 2 s left is held, so 1 s remains for its retry. The tester's script then had its refusals within 23 ms, and 1,200 of 1,200 repeats were booked in time, against 0.

**Test.** `ConnectionLimitsTest.refusesAtOnceABookingOfALongPauseWhoseTimeoutTheHoldWouldUse`.

**Cost.** Bookings with less time left are refused together, so their retries can be refused late.

**Still open.** With more time left and no later request, the refusal still takes 1 s. Refusing at once was tried first, and gave up to 670 late failures among the retries. Until a request or a reset
arrives, the gateway cannot tell a waiting client from one whose queue is still in transit. `repliesPromptlyToBookingsOfALongPauseThatNoLaterRequestFollows` is expected to fail.
