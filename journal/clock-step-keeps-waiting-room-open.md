# A clock that was set back kept the waiting room open

Found by a model tester. The wall clock was set back by 300 s after a surge. A minute later, at an idle chain, 635 of 1,382 people still waited; now 0 of 1,433.

**Cause.** A ticket from the future was never old enough for a token, and each of its polls kept the room open.

**Fix.** Such a ticket counts as arriving now. **Cost.** The clients that waited at the step lose their order among themselves.

**Test.** `WaitingRoomTest.ticketFromBeforeTheClockWasSetBackIsAdmitted` failed before.
