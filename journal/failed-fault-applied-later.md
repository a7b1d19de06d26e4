# A failed fault was applied when its host returned

Found by a model tester. `fault --disk empty` exited 3 while the target's host was frozen, and erased the disk when the
host resumed. With a second erasure in between, 50 of 50 bookings were lost.

**Cause.** The request waited in the host's socket, and was executed at any age.

**Fix.** Hosts now poll each other's reports instead of pushing them, so a report's age is known. A host applies a fault
only if a report that it asked for afterwards, at most 2 s ago, says that the sender still waits. The sender withdraws a
fault 2 s before it reports a silent host. A command's own request expires after 10 s on the cluster's clock.

**Test.** `LiveCommandsIT.failedFaultIsNotAppliedWhenItsHostReturns` and `refusesFaultThatItsSenderNoLongerAwaits`.

**Cost.** The messages between the hosts of `up` changed; all hosts need the same build, as before. A command takes up
to 2 s longer for each of its two rounds of reports if a host has just failed.
