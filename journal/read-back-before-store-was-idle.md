# The read-back began before the store was idle

Found by a model tester. After a 4,000-fold slowdown, `staleness` failed in 4 of 6 seeds with a seat "sold, which nobody had booked".

**Cause.** The drain waited for queues, but not for requests that held a worker. A booking was read back as absent, and then committed.

**Fix.** Nodes report `IN_SERVICE`, and the drain waits until it is 0.

**Test.** `ReportedResultTest.readsBackOnlyAfterBookingsInServiceHaveFinished`.

**Cost.** One more gauge in each sample. A query that outlasts the drain's timeout of over 3 minutes makes the run exit 3.
