# Expired bookings on a connection that was opened during a pause

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Found by a model tester, after the [fix for older connections](expired-backlog-after-pause.md). An h2c client that connected to a paused gateway had 300 of 300 expired
bookings saved, 3 s after it sent them.

The iteration that has the pause as its lag only accepts the socket. The next one reads it, with no lag. A connection's first read now has the lag of its accept, if it
follows at once. The test is `Http2ServerSessionTest.datesTheBacklogOfAConnectionThatWasOpenedDuringAStall`.

Cost: on such a connection, all but the newest request count as being as old as the pause.
