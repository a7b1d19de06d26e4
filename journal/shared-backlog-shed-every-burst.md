# A cache took separate bursts of a shared backlog for one overload

Found by a model tester on real processes.

**How it showed.** Two caches shared a `MeasuredBacklog`. With one page every 2.5 s and the database at 20%, nine of ten pages got 429.

**Cause.** `LoadPacer` forgot a backlog only when a load of its own cache found headroom. The second cache loaded only during the first one's bursts.

**Fix.** Loads over the limit that are more than 1 s apart start a new burst.

**Test.** `LoadPacerTest` failed before.

**Cost.** A cache with under one load a second is paced only at 75% of the timeout.
