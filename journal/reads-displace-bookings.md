# Reads displaced bookings in an overload

Found by a model tester. A shard of 1,000 queries/s that was offered 1,300 bookings and 600 rare reads a second served all reads and 400 bookings.

Each kind had its own overload. That of bookings lowered their limit to 143 ms. Reads never reached their burst limit, so they kept it. An overload of
bookings now counts as one of reads too. `ControlFeedbackTest.bookingsGetTheShardInALastingOverload` lost 15,492 bookings before, where 5,840 cannot be served.

A second cause shows when a query takes 600 ms of a 1 s timeout. The margin for a queued request then left no limit at all, so priority decided nothing.
A booking may now always wait for a third of its slack, like a first waiter. In the tester's scenario 1,726 bookings are lost instead of 3,978, and
36,289 requests instead of 35,519. Half of the slack lost 1,202, but timed out admitted work in
`WorkerStageTest.answersEverythingAdmittedByAServiceThatStaysVerySlow`: workers that finish together make a short queue's wait unpredictable.
