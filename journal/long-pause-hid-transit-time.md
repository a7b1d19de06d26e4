# After a long pause, a node executed requests that had expired

Found by a model tester. With `deadlines` and without `failover`, a booking node that was paused for 100 s saved 527 of about 4,900 expired bookings, up to 51 s late.

**Cause.** `TransitEstimator` takes the least difference between receive and send time in two windows of 30 s as the clock offset. The windows advanced on the sender's clock, so a backlog that spanned both made the pause
part of the offset.

**Fix.** A window ends only when it has passed on both clocks. With a pause of 70 s, the tester's script saved 0 of 3,327 expired bookings, against 360 of 3,298 in the tester's run with three replicas.

**Test.** `TransitEstimatorTest.datesEveryFrameOfTheBacklogOfAPause`.

**Cost.** None is known. A lasting change of the offset is still learned within 60 s.
