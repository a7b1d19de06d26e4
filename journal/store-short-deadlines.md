# Bookings with short timeouts stayed refused

Found by a model tester. After 2 s of 17 ms syncs, all 2,039 bookings with an 18 ms timeout got 503, for the 65 s observed.

**Cause.** The leader refuses a booking whose predicted commit misses its deadline, but probed for a new prediction only above 25 ms.

**Fix.** Any refused booking starts a probe if the prediction is over 25 ms old and no commit is pending.

**Test.** `StoreSlownessTest.admitsShortDeadlinesAgainAfterOneSlowCommit`.

**Cost.** At most 40 more empty entries a second while bookings are refused. Not measured.
